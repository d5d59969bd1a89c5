package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// followPatience is how long a server may send no page before it counts as cut off from the shard.
const followPatience = 5 * apiwire.FollowHeartbeat / 2

// Follow yields a journal's entries for ever, in order, with no gap or repeat
// whichever servers fail. It ends after one error: ctx's, or a final
// *tesselv1.Refusal. To start from a snapshot, use API().FollowJournal, whose
// first page carries it.
func (c *Client) Follow(ctx context.Context, req *tesselv1.ReadJournalRequest) iter.Seq2[*tesselv1.JournalEntry, error] {
	return func(yield func(*tesselv1.JournalEntry, error) bool) {
		if req.GetFromSnapshot() {
			yield(nil, refusal.New(refusal.Invalid, "Follow has no way to give a snapshot; use API().FollowJournal"))
			return
		}
		c.journalFollower(ctx).pages(req, func(page *tesselv1.JournalPage, err error) bool {
			if err != nil {
				return yield(nil, err)
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return false
				}
			}
			return true
		})
	}
}

func (c *Client) journalFollower(ctx context.Context) *follower[tesselv1.ReadJournalRequest, tesselv1.JournalPage] {
	advance := func(read *tesselv1.ReadJournalRequest, page *tesselv1.JournalPage) (*tesselv1.ReadJournalRequest, error) {
		next, err := apiwire.Advance(read, page)
		return next.CloneVT(), err // The page, and so its hash, becomes the caller's.
	}
	return &follower[tesselv1.ReadJournalRequest, tesselv1.JournalPage]{client: c, ctx: ctx, open: tesselv1.SubjectsClient.FollowJournal, advance: advance}
}

// follower is one stream of pages to the caller, over as many as it takes.
type follower[Request, Page any] struct {
	client *Client
	ctx    context.Context
	open   func(tesselv1.SubjectsClient, context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Page], error)
	// advance returns the request that goes on after a page, or nil if that was the last.
	advance func(*Request, *Page) (*Request, error)

	cursor *Request
	tour   *tour
	// stream is nil between stays.
	stay   *stay
	stream grpc.ServerStreamingClient[Page]
}

func (f *follower[Request, Page]) begin(req *Request) {
	f.cursor = new(Request)
	proto.Merge(any(f.cursor).(proto.Message), any(req).(proto.Message))
	f.tour = f.client.newTour(f.cursor)
}

// pages yields every page, and then the error if there is one.
func (f *follower[Request, Page]) pages(req *Request, yield func(*Page, error) bool) {
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithCancel(f.ctx)
	defer cancel()
	for f.begin(req); f.cursor != nil; {
		page, err := f.nextPage()
		if err != nil {
			yield(nil, cmp.Or(f.ctx.Err(), err))
			return
		}
		if !yield(page, nil) {
			return
		}
	}
}

func (f *follower[Request, Page]) nextPage() (page *Page, err error) {
	for {
		if f.stream == nil {
			if f.stay, err = f.tour.next(f.ctx); err != nil {
				return nil, err
			}
		}
		err = f.stay.within(f.tour.patience(followPatience), func() error {
			page, err = f.receive()
			return err
		})
		if err == nil {
			return f.accept(page)
		}
		f.drop()
		if err := f.tour.failed(f.ctx, err); err != nil {
			return nil, err
		}
	}
}

func (f *follower[Request, Page]) receive() (_ *Page, err error) {
	if f.stream == nil {
		if f.stream, err = f.open(tesselv1.NewSubjectsClient(f.stay.conn), f.stay.ctx, f.cursor); err != nil {
			return nil, err
		}
	}
	return f.stream.Recv()
}

func (f *follower[Request, Page]) accept(page *Page) (*Page, error) {
	next, err := f.advance(f.cursor, page)
	if next == nil {
		f.drop()
	}
	if err != nil {
		return nil, err
	}
	f.cursor, f.tour.to.attempts, f.tour.following = next, 1, true
	return page, nil
}

func (f *follower[Request, Page]) drop() {
	f.stay.leave()
	f.stream = nil
}

// The rest makes a follower a grpc.ClientStream.

func (f *follower[Request, Page]) SendMsg(m any) error {
	req, ok := m.(*Request)
	if !ok || f.tour != nil {
		return errors.New("the call takes one request, of its own type")
	}
	f.begin(req)
	return nil
}

func (f *follower[Request, Page]) RecvMsg(m any) error {
	if f.cursor == nil {
		return io.EOF
	}
	page, err := f.nextPage()
	if err == nil {
		proto.Merge(m.(proto.Message), any(page).(proto.Message))
	}
	return err
}

func (f *follower[Request, Page]) Context() context.Context   { return f.ctx }
func (*follower[Request, Page]) Header() (metadata.MD, error) { return metadata.MD{}, nil }
func (*follower[Request, Page]) Trailer() metadata.MD         { return nil }
func (*follower[Request, Page]) CloseSend() error             { return nil }
