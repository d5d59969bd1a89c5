package edge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/spool"
)

// readJournal answers a reader of the tractor's own subject, waiting up to patience for something new.
func (t *Tractor) readJournal(ctx context.Context, req *tesselv1.ReadJournalRequest, patience time.Duration) (*tesselv1.JournalPage, error) {
	timeUp, until := time.After(patience), time.Now().Add(patience)
	for {
		changed := t.ledger.changed.Next()
		own := t.ledger.ownChain()
		var atSite time.Duration
		if !own.claims {
			// Only the site can have news. With no link the spool answers at once, and the wait is below.
			atSite = max(time.Until(until), 0)
		}
		page, err := t.readPage(ctx, req, own, atSite)
		if err != nil || !time.Now().Before(until) || req.FromHead || page.Withdrawn || page.Snapshot != nil || len(page.Entries)+len(page.Provisional) > 0 {
			return page, err
		}
		select {
		case <-changed:
		case <-timeUp:
			return page, nil
		case <-ctx.Done():
			return page, nil
		}
	}
}

func (t *Tractor) readPage(ctx context.Context, req *tesselv1.ReadJournalRequest, own *ownChain, patience time.Duration) (*tesselv1.JournalPage, error) {
	// A plain read must see all that is saved, which a tractor that is offline cannot promise.
	ask, spoolWillDo := t.ask, req.Provisional || len(req.AfterHash) > 0
	if spoolWillDo {
		ask = t.askOnce
	}
	answer, err := ask(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: req}, Reader: true, WaitMs: uint32(patience.Milliseconds())})
	page := answer.GetJournal()
	if refusal.Is(err, refusal.Offline) && spoolWillDo {
		page, err = own.savedPage(req)
	}
	if err != nil || !req.Provisional {
		return page, err
	}
	if page.Withdrawn, err = t.withdrawn(ctx, req, page, own); err != nil {
		return nil, err
	}
	page.Provisional, err = own.provisionalPage(req, page)
	return page, err
}

// withdrawn reports whether a reader's last provisional entry is neither in the tractor's chain nor saved.
func (t *Tractor) withdrawn(ctx context.Context, req *tesselv1.ReadJournalRequest, page *tesselv1.JournalPage, own *ownChain) (bool, error) {
	// With no hash, the reader only names where to start.
	if len(req.ProvisionalHash) == 0 {
		return false, nil
	}
	// The journal may show the verdict before the tractor has it.
	for _, linked := range page.Entries {
		if linked.Entry.Position == req.ProvisionalAfter {
			return !bytes.Equal(linked.Hash, req.ProvisionalHash), nil
		}
	}
	if req.ProvisionalAfter == 0 || own.has(req.ProvisionalAfter, req.ProvisionalHash) && own.agrees(page) {
		return false, nil
	}
	ask := &tesselv1.ReadJournalRequest{Subject: req.Subject, After: req.ProvisionalAfter, AfterHash: req.ProvisionalHash, Limit: 1}
	// The page may only have left the spool. The site would then refuse a cursor that is yet to be saved, so it is asked about the last entry that is.
	if now := t.ledger.ownChain(); lastOf(page).GetEntry().GetPosition() <= now.saved && now.saved < req.ProvisionalAfter {
		hash := now.hashAt(now.saved)
		switch has := now.has(req.ProvisionalAfter, req.ProvisionalHash); {
		case has && hash != nil:
			ask.After, ask.AfterHash = now.saved, hash
		case t.ledger.ownChain().saved > now.saved:
			return t.withdrawn(ctx, req, page, now)
		}
	}
	_, err := t.ask(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}})
	if refusal.Is(err, refusal.WrongCursor) {
		return true, nil
	}
	return false, err
}

// ownChain is the part of the tractor's chain that is in its spool, at one moment.
type ownChain struct {
	spool            *spool.Spool
	marks            []mark
	claims, restored bool
	saved, flushed   uint64
}

func (l *ledger) ownChain() *ownChain {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Until its claim is saved, the marks may still be those of an earlier chain.
	if !l.trusted() || l.saved < l.claimedAt {
		return new(ownChain)
	}
	return &ownChain{l.spool, slices.Clip(l.marks), l.claims(), l.epochFloor > 0, l.saved, l.flushed}
}

var errNotOnBoard = refusal.New(refusal.Offline, "this tractor is offline, and its spool does not have that part of the journal")

// steps visits the steps from a position to the last that is flushed, until visit returns false.
func (c *ownChain) steps(from uint64, visit func(*pb.SpooledStep) bool) error {
	i, found := slices.BinarySearchFunc(c.marks, from, func(m mark, from uint64) int { return cmp.Compare(m.position, from) })
	if !found {
		i--
	}
	if i < 0 {
		return errNotOnBoard
	}
	for offset := c.marks[i].offset; from <= c.flushed; {
		records, next, err := c.recordsAt(offset)
		if err != nil {
			return err
		}
		for _, record := range records {
			if step := record.GetStep(); step.GetPosition() == from && from <= c.flushed {
				if from++; !visit(step) {
					return nil
				}
			}
		}
		offset = next
	}
	return nil
}

// recordsAt returns the records of a few frames, and the offset after them.
func (c *ownChain) recordsAt(offset uint64) (_ []*pb.SpoolRecord, next uint64, err error) {
	frames, err := c.spool.Read(offset, 2*markBytes)
	if errors.Is(err, spool.ErrTrimmed) || err == nil && len(frames) == 0 {
		return nil, 0, errNotOnBoard
	} else if err != nil {
		return nil, 0, err
	}
	// Decoding adds to the records that the message has already.
	var spooled pb.Spooled
	for _, frame := range frames {
		if err := spooled.UnmarshalVTUnsafe(frame.Data); err != nil {
			return nil, 0, err
		}
	}
	return spooled.Records, frames[len(frames)-1].End, nil
}

func hashOf(step *pb.SpooledStep) []byte {
	hash := chain.Next(chain.Hash(step.PreviousHash), step.Entry)
	return hash[:]
}

// hashAt returns nil for a position that the spool does not have.
func (c *ownChain) hashAt(position uint64) (hash []byte) {
	_ = c.steps(max(1, min(position+1, c.flushed)), func(step *pb.SpooledStep) bool {
		switch step.Position {
		case position + 1:
			hash = step.PreviousHash
		case position:
			hash = hashOf(step)
		}
		return false
	})
	return hash
}

// has reports whether the chain is known to have this hash at a position.
func (c *ownChain) has(position uint64, hash []byte) bool {
	own := c.hashAt(position)
	return own != nil && bytes.Equal(own, hash)
}

func lastOf(page *tesselv1.JournalPage) *tesselv1.JournalEntry {
	if len(page.Entries) == 0 {
		return nil
	}
	return page.Entries[len(page.Entries)-1]
}

// agrees reports whether the chain is known to hold a page's entries. It does not if another host wrote them
// after a takeover of which the tractor has yet to hear.
func (c *ownChain) agrees(page *tesselv1.JournalPage) bool {
	last := lastOf(page)
	return last == nil || c.has(last.Entry.Position, last.Hash)
}

// entries returns a page of the entries after one position and up to another.
func (c *ownChain) entries(req *tesselv1.ReadJournalRequest, after, through uint64) (entries []*tesselv1.JournalEntry, err error) {
	if after >= through {
		return nil, nil
	}
	limit, size := int(min(cmp.Or(req.Limit, limits.PageItems), limits.PageItems)), 0
	err = c.steps(after+1, func(step *pb.SpooledStep) bool {
		linked := &tesselv1.JournalEntry{Entry: new(tesselv1.Entry), Hash: hashOf(step)}
		_ = linked.Entry.UnmarshalVT(step.Entry) // It was decoded when it was checked.
		if req.Raw {
			linked.Raw = step.Entry
		}
		entries, size = append(entries, linked), size+len(step.Entry)
		return step.Position < through && len(entries) < limit && size < limits.PageBytes
	})
	return entries, err
}

// savedPage reads saved entries with no link.
func (c *ownChain) savedPage(req *tesselv1.ReadJournalRequest) (page *tesselv1.JournalPage, err error) {
	page = &tesselv1.JournalPage{Head: c.saved}
	switch {
	case c.spool == nil:
		return nil, errNotOnBoard
	case req.FromHead:
		return page, nil
	case len(req.AfterHash) > 0 && c.has(req.After, req.AfterHash):
		// The reader may have seen an entry saved before the tractor heard so.
		page.Head = max(page.Head, req.After)
	case len(req.AfterHash) > 0 || req.After > c.saved:
		return nil, errNotOnBoard
	case c.restored && req.After > 0 && !req.AnyHistory:
		return nil, refusal.New(refusal.Offline, "this tractor is offline and its site has been restored, so a cursor needs after_hash, or any_history if it only skips ahead")
	}
	page.Entries, err = c.entries(req, req.After, c.saved)
	return page, err
}

// provisionalPage returns what follows a page of saved entries, if that reached the head.
func (c *ownChain) provisionalPage(req *tesselv1.ReadJournalRequest, page *tesselv1.JournalPage) ([]*tesselv1.JournalEntry, error) {
	after, hash := req.After, req.AfterHash
	if last := len(page.Entries) - 1; last >= 0 {
		after, hash = page.Entries[last].Entry.Position, page.Entries[last].Hash
	} else if req.FromHead {
		after, hash = page.Head, nil
	} else if page.Snapshot != nil {
		after, hash = page.Snapshot.Position, page.Snapshot.Hash
	}
	if after < page.Head || after >= c.flushed || len(hash) > 0 && !c.has(after, hash) {
		return nil, nil
	}
	if !page.Withdrawn {
		after = max(after, req.ProvisionalAfter)
	}
	entries, err := c.entries(req, after, c.flushed)
	if errors.Is(err, errNotOnBoard) {
		// They were saved and trimmed meanwhile.
		return nil, nil
	}
	return entries, err
}
