package edge

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// hearingTime is how long a report waits for its step, or for the disk.
const hearingTime = 2 * time.Second

var (
	_ gateway.Board = backend{}

	errUnheard = refusal.New(refusal.Unavailable, "this tractor has not recorded the report yet; it is safe to repeat")
)

// Hear implements gateway.Board. If the step is rejected, the shard takes the report out of it.
func (b backend) Hear(ctx context.Context, report *tesselv1.Report) (c *tesselv1.Commitment, provisional bool, _ error) {
	l, outside, format := b.ledger, report.GetOutside(), b.ledger.Format()
	first, refused := l.toHear(report, format)
	if refused != nil {
		return nil, false, refused
	} else if first == nil {
		return nil, false, nil
	}
	defer l.beginHearing(report.Commitment)()
	b.host.Hear(l.Subject, report)
	ctx, cancel := context.WithTimeout(ctx, hearingTime)
	defer cancel()
	var recordedBy, run uint64
	if !l.await(ctx, func() bool {
		if recordedBy == 0 && l.holds() {
			if c = l.commitment(report.Commitment); c != nil {
				if heard, refused := commitment.Heard(first, c, outside, format); heard || refused != nil {
					recordedBy, run = l.head, l.run
				}
			}
		}
		provisional = l.saved < recordedBy
		return recordedBy != 0 && l.run == run && l.flushed >= recordedBy
	}) {
		return nil, false, errUnheard
	}
	if !takesOnBoard(c, outside, format) {
		return nil, false, nil // Something else came first.
	}
	return c, provisional, nil
}

// beginHearing has checkpoints keep a commitment until end is called, though it is settled.
func (l *ledger) beginHearing(id string) (end func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hearing = append(l.hearing, id)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		i := slices.Index(l.hearing, id)
		l.hearing = slices.Delete(l.hearing, i, i+1)
	}
}

// takesOnBoard is false for a report that can only be shown, which is left to the site.
func takesOnBoard(c *tesselv1.Commitment, report *tesselv1.OutsideReport, format uint32) bool {
	_, refused := commitment.Heard(c, c, report, format)
	return refused == nil
}

// toHear returns the commitment that a report is on, or nil if the report is not for the host.
func (l *ledger) toHear(report *tesselv1.Report, format uint32) (*tesselv1.Commitment, *tesselv1.Refusal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.holds() || l.diskFull && l.online { // The site's inbox can keep what this disk cannot.
		return nil, nil
	}
	switch c, outside := l.commitment(report.Commitment), report.GetOutside(); {
	case c == nil || !takesOnBoard(c, outside, format):
		return nil, nil
	case outside.State.Settled(): // There is one at most for each commitment, like a call's outcome.
		return c, nil
	default:
		return c, l.refuseIfFull()
	}
}

// commitment returns a copy of the mirror's, or nil.
func (l *ledger) commitment(id string) *tesselv1.Commitment { return l.mirror.Commitment(id).CloneVT() }

// Keep implements gateway.Board.
func (b backend) Keep(ctx context.Context, report *tesselv1.Report) error {
	l, flushed := b.ledger, make(chan *pb.Result, 1)
	if outside := report.GetOutside(); !outside.State.Settled() {
		if max(l.Format(), l.data.Format()) >= commitment.KnowsUptimes { // A tractor that has not held its subject on this disk has only the folder's.
			outside.Undated = l.Undated()
		}
		outside.KeptUnixMs = l.clock.Now().UnixMilli()
	}
	l.mu.Lock()
	refused := l.refuseIfFull()
	if refused == nil {
		l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Report{Report: report}}, func(result *pb.Result) { flushed <- result })
	}
	l.mu.Unlock()
	if refused != nil {
		return refused
	}
	select {
	case result := <-flushed:
		if result.Verdict == pb.Verdict_ACCEPTED {
			return nil
		}
	case <-ctx.Done():
	case <-time.After(hearingTime):
	}
	return errUnheard
}
