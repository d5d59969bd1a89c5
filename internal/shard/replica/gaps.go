package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// A shard closes this many gaps at once. Each call for one has gapTime.
	gapsAtOnce = 16
	gapTime    = time.Minute
	// gapRetry is the pause after a round that left a gap open.
	gapRetry = time.Second
	// holdPoll is how often a gap that could close looks whether a hold has ended.
	holdPoll = 10 * time.Millisecond
	// gapItems and gapBytes bound one delivery.
	gapItems = 256
	gapBytes = 256 << 10
)

var errGap = refusal.New(refusal.Unavailable, "its receiver is first sent the earlier messages that it lost in a restore or an abandonment; see tessel loss show")

// finishAtEachRing repeats some work until it reports that none is left, now and after each ring.
func finishAtEachRing(ctx context.Context, bell syncx.Bell, work func(context.Context) bool) {
	for {
		var again <-chan time.Time
		if !work(ctx) {
			again = time.After(gapRetry)
		}
		select {
		case <-ctx.Done():
			return
		case <-bell:
		case <-again:
		}
	}
}

// closeGaps sends restored sites and forced shards, from the senders' journals, what they have lost and this shard no longer keeps. It reports whether no gap is left.
func (c *outboxRelay) closeGaps(ctx context.Context) bool {
	var left atomic.Bool
	var failedSites sync.Map
	var closing sync.WaitGroup
	turns := make(chan struct{}, gapsAtOnce)
	for after := (shard.Queue{}); ctx.Err() == nil; {
		gaps, last, err := c.state.Gaps(after)
		if err != nil {
			left.Store(true)
			break
		}
		for _, gap := range gaps {
			turns <- struct{}{}
			closing.Go(func() {
				err := c.closeGap(ctx, gap)
				if site := shard.SiteOf(gap.Envelope.GetTo()); err != nil {
					failedSites.Store(site, nil)
					c.noteResend(resending{site: site}, fmt.Errorf("%s: %w", gap.Envelope.From, err))
				}
				if err != nil && !left.Swap(true) && ctx.Err() == nil {
					c.Log.Warn("a restored site or a forced shard has yet to be sent messages that it lost", "from", gap.Envelope.From, "to", gap.Envelope.GetTo(), "error", err)
				}
				<-turns
			})
		}
		if after = last; last.From == "" {
			break
		}
	}
	closing.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.resends, func(work resending, _ *outgoing) bool {
		_, failed := failedSites.Load(work.site)
		return !work.search && !failed
	})
	return !left.Load()
}

// closeGap can be cut short and repeated at any point, since the receiver's marks say how far it came.
func (c *outboxRelay) closeGap(ctx context.Context, gap shard.Gap) error {
	e := gap.Envelope
	asked, err := c.deliverNow(ctx, e)
	if err != nil {
		return err
	}
	if asked.Marks == nil {
		return errNoAnswer
	}
	for _, stretch := range gap.Unkept.Stretches {
		if err := c.resend(ctx, gap, stretch, asked.Marks); err != nil {
			return err
		}
	}
	if err := c.resendReturns(ctx, gap, asked.Marks); err != nil {
		return err
	}
	c.lost.forget(e.From, e.GetTo())
	for c.held() && ctx.Err() == nil { // A backup's copy of the receiver may be from before these deliveries.
		syncx.Sleep(ctx, holdPoll)
	}
	return c.recordNow(ctx, &pb.Sending{Site: shard.SiteOf(e.GetTo()), Era: e.ToEra, ToForcings: e.GetToForcings(), From: e.From, To: e.GetTo(), GapClosed: true})
}

func (c *outboxRelay) recordNow(ctx context.Context, s *pb.Sending) error {
	_, err := await(ctx, func(done func(*pb.Result)) {
		if !c.submit(pb.Encode(&pb.Command{Command: &pb.Command_Sending{Sending: s}}), done) {
			done(nil)
		}
	})
	return err
}

// resend delivers the part of a stretch that is past the receiver's marks.
func (c *outboxRelay) resend(ctx context.Context, gap shard.Gap, stretch *pb.Unkept, marks *pb.Marks) error {
	last, after := stretch.Last, stretch.FirstPosition-1
	if !shard.Lacks(marks, last) {
		return nil
	}
	if taken := shard.LastTaken(marks, last); taken != nil {
		after = max(after, taken.Position-1)
	}
	for after < last.Position {
		entries, err := c.entriesAfter(ctx, gap.Envelope.From, after, 0)
		if shard.MetLostHistory(err) {
			var lastLost uint64
			if entries, lastLost, err = c.pastLostEntries(ctx, gap.Envelope.From, after, last.Position); err == nil && entries == nil {
				if !c.lost.passesOver(lostStretch{gap.Envelope.From, gap.Envelope.GetTo(), after + 1, lastLost}) {
					return fmt.Errorf("entries %d to %d have no copy left; see tessel loss show", after+1, lastLost)
				}
				after = lastLost
			}
		}
		if err != nil {
			return err
		}
		var outboxItems []*pb.OutboxItem
		for _, linked := range entries[:min(uint64(len(entries)), last.Position-after)] {
			entry := linked.Entry
			firstSentIn, lostSince := sentAgain(gap, last.FirstSentIn, entry.Time.AsTime().UnixMilli())
			echo := shard.EchoOfMessages(entry, gap.Envelope.FromCuts)
			for i, message := range entry.Messages {
				if message.To == gap.Envelope.GetTo() && (entry.Position < last.Position || uint32(i) <= last.Index) && !gap.Discards.Has(entry.Position, uint32(i)) {
					outboxItems = append(outboxItems, &pb.OutboxItem{
						Position: entry.Position, Index: uint32(i), Content: &pb.OutboxItem_Message{Message: message},
						Era: last.Era, Leaps: last.Leaps, EchoMs: echo.MS, EchoUntilUnixMs: echo.UntilUnixMS,
						FirstSentIn: firstSentIn, LostSinceUnixMs: lostSince,
					})
				}
			}
		}
		if err := c.deliverAll(ctx, gap.Envelope, outboxItems); err != nil {
			return err
		}
		after += uint64(len(entries))
	}
	return nil
}

// resendReturns delivers the replies that a retired sender turned back and the receiver lacks. They come after all that the journal has.
func (c *outboxRelay) resendReturns(ctx context.Context, gap shard.Gap, marks *pb.Marks) error {
	for after := (*pb.OutboxItem)(nil); ; {
		returns, err := c.state.Returns(gap.Envelope, after)
		if err != nil || len(returns) == 0 {
			return err
		}
		after = returns[len(returns)-1]
		returns = slices.DeleteFunc(returns, func(back *pb.OutboxItem) bool { return !shard.Lacks(marks, back) })
		for _, back := range returns {
			back.FirstSentIn, back.LostSinceUnixMs = sentAgain(gap, back.FirstSentIn, back.WrittenUnixMs)
			back.WrittenUnixMs = 0
		}
		if err := c.deliverAll(ctx, gap.Envelope, returns); err != nil {
			return err
		}
	}
}

// sentAgain gives the fields by which a receiver knows that its lost steps may have handled a message.
func sentAgain(gap shard.Gap, era uint64, writtenUnixMS int64) (firstSentIn uint64, lostSinceUnixMS int64) {
	if gap.Envelope.ToEra != 0 {
		era = cmp.Or(era, shard.FirstEra)
	}
	if gap.Unkept.Forcings == gap.Envelope.GetToForcings() {
		return era, 0
	}
	return era, max(writtenUnixMS, 1)
}

// entriesAfter tells a lost segment from one that is away. A limit of 0 is a whole page.
func (c *outboxRelay) entriesAfter(ctx context.Context, subject string, after uint64, limit uint32) ([]*tesselv1.JournalEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, gapTime)
	defer cancel()
	answer, err := c.Ask(ctx, &pb.Query{PassesOverLost: true, Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: subject, After: after, Limit: limit}}})
	entries := answer.GetJournal().GetEntries()
	if err == nil && len(entries) == 0 {
		err = refusal.New(refusal.Internal, "the journal of %s ends at %d", subject, after)
	}
	return entries, err
}

// deliverAll goes on for as long as the receiver takes some.
func (c *outboxRelay) deliverAll(ctx context.Context, envelope *pb.OutboxItems, outboxItems []*pb.OutboxItem) error {
	for len(outboxItems) > 0 {
		front := envelope.CloneVT()
		for bytes := 0; len(front.OutboxItems) < min(len(outboxItems), gapItems) && bytes < gapBytes; {
			next := outboxItems[len(front.OutboxItems)]
			front.OutboxItems, bytes = append(front.OutboxItems, next), bytes+next.SizeVT()
		}
		result, err := c.deliverNow(ctx, front)
		if err != nil {
			return err
		}
		taken := slices.IndexFunc(outboxItems, func(p *pb.OutboxItem) bool {
			return p.Position == result.Delivered.GetPosition() && p.Index == result.Delivered.GetIndex()
		})
		if taken < 0 {
			return errNoAnswer
		}
		outboxItems = outboxItems[taken+1:]
	}
	return nil
}

func (c *outboxRelay) deliverNow(ctx context.Context, outboxItems *pb.OutboxItems) (*pb.Result, error) {
	return await(ctx, func(done func(*pb.Result)) { c.deliverNamed(outboxItems, done) })
}

// await returns the result of a command, if it is accepted in time.
func await(ctx context.Context, submit func(done func(*pb.Result))) (*pb.Result, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	results := make(chan *pb.Result, 1)
	submit(func(result *pb.Result) { results <- result })
	select {
	case result := <-results:
		if result.GetRefusal() != nil {
			return nil, result.Refusal
		}
		if result != nil {
			return result, nil
		}
	case <-ctx.Done():
	case <-time.After(gapTime):
	}
	return nil, errNoAnswer
}
