package apiwire

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Advance returns the read that continues after page, which answered read. It
// refuses a page that skips or repeats a position.
func Advance(read *tesselv1.ReadJournalRequest, page *tesselv1.JournalPage) (*tesselv1.ReadJournalRequest, error) {
	next := read.CloneVT()
	next.FromHead, next.FromSnapshot = false, false
	switch {
	case read.FromSnapshot && page.Snapshot != nil:
		next.After, next.AfterHash = page.Snapshot.Position, page.Snapshot.Hash
	case read.FromHead && len(page.Entries) > 0:
		next.After = page.Entries[0].Entry.GetPosition() - 1
	case read.FromHead:
		// A tractor that is offline gives no hash. Its reader holds no entry yet.
		next.After, next.AfterHash, next.AnyHistory = page.Head, page.StartHash, len(page.StartHash) == 0
	}
	for _, linked := range page.Entries {
		if position := linked.Entry.GetPosition(); position != next.After+1 {
			return nil, refusal.New(refusal.Internal, "the journal of %s came with position %d after %d", read.Subject, position, next.After)
		}
		next.After, next.AfterHash = next.After+1, linked.Hash
	}
	if last := len(page.Provisional) - 1; last >= 0 {
		next.ProvisionalAfter, next.ProvisionalHash = page.Provisional[last].Entry.GetPosition(), page.Provisional[last].Hash
	} else if page.Withdrawn || next.ProvisionalAfter <= next.After {
		next.ProvisionalAfter, next.ProvisionalHash = 0, nil
	}
	return next, nil
}
