package client

import (
	"context"
	"errors"
	"iter"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/apiwire"
	"github.com/tessel-freight/tessel/internal/refusal"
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
		following, cancel := context.WithCancel(ctx)
		defer cancel()
		f := &follower{client: c, ctx: following}
		f.begin(req)
		for {
			page, err := f.nextPage()
			if err != nil {
				if ctx.Err() != nil {
					err = ctx.Err()
				}
				yield(nil, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// follower is one FollowJournal stream to the caller, over as many as it takes.
type follower struct {
	client *Client
	ctx    context.Context
	cursor *tesselv1.ReadJournalRequest
	tour   *tour
	// stream is nil between stays.
	stay   *stay
	stream tesselv1.Subjects_FollowJournalClient
}

func (f *follower) begin(req *tesselv1.ReadJournalRequest) {
	f.cursor = new(tesselv1.ReadJournalRequest)
	proto.Merge(f.cursor, req)
	f.tour = f.client.newTour(f.cursor)
}

func (f *follower) nextPage() (page *tesselv1.JournalPage, err error) {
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

func (f *follower) receive() (_ *tesselv1.JournalPage, err error) {
	if f.stream == nil {
		if f.stream, err = tesselv1.NewSubjectsClient(f.stay.conn).FollowJournal(f.stay.ctx, f.cursor); err != nil {
			return nil, err
		}
	}
	return f.stream.Recv()
}

func (f *follower) accept(page *tesselv1.JournalPage) (*tesselv1.JournalPage, error) {
	next, err := apiwire.Advance(f.cursor, page)
	if err != nil {
		f.drop()
		return nil, err
	}
	f.cursor = next.CloneVT() // The page, and so its hash, becomes the caller's.
	f.tour.to.attempts = 1
	return page, nil
}

func (f *follower) drop() {
	f.stay.leave()
	f.stream = nil
}

// The rest makes a follower a grpc.ClientStream.

func (f *follower) SendMsg(m any) error {
	req, ok := m.(*tesselv1.ReadJournalRequest)
	if !ok || f.cursor != nil {
		return errors.New("FollowJournal takes one ReadJournalRequest")
	}
	f.begin(req)
	return nil
}

func (f *follower) RecvMsg(m any) error {
	page, err := f.nextPage()
	if err == nil {
		proto.Merge(m.(proto.Message), page)
	}
	return err
}

func (f *follower) Context() context.Context   { return f.ctx }
func (*follower) Header() (metadata.MD, error) { return metadata.MD{}, nil }
func (*follower) Trailer() metadata.MD         { return nil }
func (*follower) CloseSend() error             { return nil }
