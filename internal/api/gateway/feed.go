package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/api/cloudevents"
	"github.com/tessel-freight/tessel/internal/api/feed"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const (
	// maxFeeds counts a server's feeds, over both protocols.
	maxFeeds        = 64
	feedBufferBytes = 64 << 10
)

// FollowFeed gives all that a site saves.
func (s *service) FollowFeed(req *tesselv1.FollowFeedRequest, stream tesselv1.Subjects_FollowFeedServer) error {
	return s.feed(stream.Context(), req, stream.Send)
}

func (s *service) feed(ctx context.Context, req *tesselv1.FollowFeedRequest, send func(*tesselv1.FeedPage) error) error {
	at, refused := s.site(cmp.Or(req.Site, s.home.Name))
	if refused != nil {
		return refused
	}
	if !s.feeds.add(0, maxFeeds, 0) {
		return refusal.New(refusal.Overloaded, "the server has %d feeds open, which is its limit", maxFeeds)
	}
	defer s.feeds.remove(0)
	query := func(ctx context.Context, id uint32, q *pb.Query) (*pb.Answer, error) {
		now, refused := s.site(at.Name) // The way into another site is replaced when that is restored.
		if refused != nil {
			return nil, refused
		}
		return shard{now.Backend, id}.query(ctx, q)
	}
	from := feed.Site{Cluster: at.Backend.Routes().GetCluster(), Name: at.Name, Shards: at.Shards, Query: query, Hold: connOf(ctx).hold}
	return from.Follow(ctx, req, send)
}

// pageEncoder puts a page on one line, after a head. What can fail for the page's own sake does so before it is written.
type pageEncoder func(head []byte, page *tesselv1.FeedPage) (io.WriterTo, error)

// headed is a line that is encoded as it is written.
type headed struct {
	head []byte
	rest io.WriterTo
}

func (h headed) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(h.head)
	if err != nil {
		return int64(n), err
	}
	more, err := h.rest.WriteTo(w)
	return int64(n) + more, err
}

func feedFormat(name string) (pageEncoder, error) {
	switch name {
	case "", "pages":
		return func(head []byte, page *tesselv1.FeedPage) (io.WriterTo, error) {
			line, err := apijson.Marshal(page)
			// It is one write, so that all of it is counted while any of it waits.
			return bytes.NewReader(slices.Concat(head, line)), err
		}, nil
	case "cloudevents":
		return func(head []byte, page *tesselv1.FeedPage) (io.WriterTo, error) {
			return headed{head, cloudevents.Batch(page.Entries)}, nil
		}, nil
	}
	return nil, refusal.New(refusal.Invalid, "format must be pages or cloudevents, not %.100q", name)
}

// serveFeed makes each page one server-sent event, so a reader gets its entries and its cursor together or not at all.
func (s *service) serveFeed(w http.ResponseWriter, r *http.Request, _ map[string]string) {
	req, resumed := new(tesselv1.FollowFeedRequest), r.Header.Get("Last-Event-ID")
	encode, err := feedFormat(r.URL.Query().Get("format"))
	if err = cmp.Or(err, readQuery(r, req, "format")); err != nil {
		writeError(w, err)
		return
	}
	// A browser reconnects to the address that it started with, whose cursor is the older.
	req.Cursor = cmp.Or(resumed, req.Cursor)
	startStream(w, "text/event-stream")
	out, started, torn := bufio.NewWriterSize(w, feedBufferBytes), false, false
	err = s.feed(r.Context(), req, func(page *tesselv1.FeedPage) error {
		data, err := encode(fmt.Appendf(nil, "id: %s\ndata: ", page.Cursor), page)
		if err != nil {
			return err
		}
		started, torn = true, true
		if _, err := data.WriteTo(out); err != nil {
			return err
		}
		fmt.Fprint(out, "\n\n")
		torn = false
		return cmp.Or(out.Flush(), http.NewResponseController(w).Flush())
	})
	// A reader drops an event that never ends, with its cursor. A refusal would end it.
	if err == nil || torn {
		return
	}
	if started {
		writeRefusalEvent(w, refusal.From(err))
	} else {
		writeErrorFor(w, r, refusal.From(err))
	}
}
