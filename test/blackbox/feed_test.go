//go:build long && linux

package blackbox

import (
	"context"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// feed is all that one reader of a site's feed got, over many calls.
type feed struct {
	Site    string
	Kinds   []string
	FromNow bool
	late    bool
	Pages   []feedPage
	// Refusal is the code with which its cursor was refused for good.
	Refusal string
}

// feedPage's span starts when its call did.
type feedPage struct {
	span
	Entries  []fed
	CaughtUp bool
	Cursor   string
}

type fed struct {
	link
	Subject  string
	Checksum uint32
}

func fedOf(subject string, e *pb.Entry, hash []byte) fed {
	return fed{link{e.GetPosition(), hex.EncodeToString(hash)}, subject, checksum(e)}
}

func checksum(e *pb.Entry) uint32 {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(e)
	must(err)
	return crc32.ChecksumIEEE(data)
}

func (f *feed) add(when span, page *pb.FeedPage) {
	got := feedPage{span: when, CaughtUp: page.CaughtUp, Cursor: page.Cursor}
	for _, e := range page.Entries {
		if !isBallast(e.Subject) {
			got.Entries = append(got.Entries, fedOf(e.Subject, e.Entry, e.Hash))
		}
	}
	f.Pages = append(f.Pages, got)
}

func (f *feed) cursor() string {
	if len(f.Pages) == 0 {
		return ""
	}
	return f.Pages[len(f.Pages)-1].Cursor
}

// feedReaders are three for each site: one of its whole history, one of a single kind who starts later, and one who is late for the whole.
func (s *system) feedReaders() []actor {
	var all []actor
	for _, at := range s.sites {
		for _, f := range []*feed{{Site: at.name}, {Site: at.name, Kinds: []string{"log"}, FromNow: true}, {Site: at.name, late: true}} {
			s.Feeds = append(s.Feeds, f)
			all = append(all, func(ctx context.Context, rng *rand.Rand) { s.followFeed(ctx, rng, f) })
		}
	}
	return all
}

// followFeed resumes at another server whenever a call ends, and now and then falls far behind.
func (s *system) followFeed(ctx context.Context, rng *rand.Rand, f *feed) {
	if f.FromNow {
		pause(ctx, *duration/5)
	} else if f.late {
		pause(ctx, *duration/2)
	}
	for pause(ctx, time.Duration(pick(rng, 20, 20, 20, 100, 100, 100, 100, 4000))*time.Millisecond) {
		limited, cancel := context.WithTimeout(ctx, between(rng, 50, 3000))
		_ = s.readFeed(limited, s.towards(rng, f.Site), f, &pb.FollowFeedRequest{Limit: pick[uint32](rng, 0, 0, 7, 100), UntilCaughtUp: rng.IntN(2) == 0})
		cancel()
	}
}

// readFeed makes one call. It is nil if that ends by itself, or the cursor is of no more use.
func (s *system) readFeed(ctx context.Context, via *node, f *feed, req *pb.FollowFeedRequest) error {
	req.Site, req.Kinds, req.Cursor, req.FromNow = f.Site, f.Kinds, f.cursor(), f.FromNow && len(f.Pages) == 0
	start := s.now()
	stream, err := via.subjects.FollowFeed(ctx, req)
	for err == nil {
		var page *pb.FeedPage
		if page, err = stream.Recv(); err == nil {
			f.add(s.since(start), page)
		}
	}
	if r := receiptOf(nil, err); r.Status == pb.Status_REFUSED && !retryable(r) {
		f.Refusal = r.Refusal.String()
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *system) drainFeed(f *feed) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return s.readFeed(ctx, s.site(f.Site).anyServer(), f, &pb.FollowFeedRequest{UntilCaughtUp: true})
}
