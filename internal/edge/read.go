package edge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/spool"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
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
	page, err := t.savedPage(ctx, req, own, patience)
	if err != nil || !req.Provisional {
		return page, err
	}
	if page.Withdrawn, err = t.withdrawn(ctx, req, page, own); err != nil {
		return nil, err
	}
	page.Provisional, err = own.provisionalPage(req, page)
	return page, err
}

// spoolAfter is how long the site may take over a read that the spool can answer too. It outlasts an election.
const spoolAfter = 3 * time.Second

// savedPage reads saved entries from the site, or from the spool if that will do and the site is away or slow.
func (t *Tractor) savedPage(ctx context.Context, req *tesselv1.ReadJournalRequest, own *ownChain, patience time.Duration) (page *tesselv1.JournalPage, err error) {
	// A plain read must see all that is saved, which a tractor that is offline cannot promise.
	spoolWillDo, session := req.Provisional || len(req.AfterHash) > 0, t.uplink.Current()
	if spoolWillDo && session == nil {
		return own.savedPage(req)
	}
	// Only the holder's spool has the latest.
	if spoolWillDo && own.claims {
		if !t.pages.behind() {
			soon, cancel := context.WithTimeout(ctx, spoolAfter)
			defer cancel()
			if page, err = t.pages.fetch(soon, session, req, patience); !refusal.Is(err, refusal.Offline) {
				return page, err
			}
		}
		if page, err = own.savedPage(req); !refusal.Is(err, refusal.Offline) {
			return page, err
		}
	}
	err = t.uplink.Try(ctx, func(session *uplink.Session) (err error) {
		page, err = t.pages.fetch(ctx, session, req, patience)
		return err
	})
	if spoolWillDo && refusal.Is(err, refusal.Offline) {
		return own.savedPage(req)
	}
	return page, err
}

// withdrawn reports whether a reader's last provisional entry is not saved, and never will be.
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
	ask, err := own.witness(req, page.Head)
	if err != nil {
		return false, err
	}
	switch _, err = t.ask(ctx, &pb.Query{Query: &pb.Query_Journal{Journal: ask}}); {
	case !refusal.Is(err, refusal.WrongCursor):
		return false, err
	case own.salvaging && ask.After > page.Head:
		return false, refusal.New(refusal.Unavailable, "this tractor is uploading a damaged spool, and can say what became of its provisional entries once it has synced")
	}
	return true, nil
}

// witness returns a read that the site refuses only if a reader's last provisional entry will never be saved.
// The site also refuses a cursor that it has yet to be sent. So an entry that may still await its verdict is stood in for
// by an ancestor that does not: one that is saved, has left the spool, or is at a head that the site has reached.
func (c *ownChain) witness(req *tesselv1.ReadJournalRequest, head uint64) (*tesselv1.ReadJournalRequest, error) {
	ask := &tesselv1.ReadJournalRequest{Subject: req.Subject, After: req.ProvisionalAfter, AfterHash: req.ProvisionalHash, Limit: 1}
	if own, err := c.hashAt(ask.After); !bytes.Equal(own, ask.AfterHash) {
		return ask, err
	}
	err := c.spooled(max(c.saved, head)+1, func(step *pb.SpooledStep) bool {
		if step.Position <= ask.After {
			ask.After, ask.AfterHash = step.Position-1, step.PreviousHash
		}
		return false
	})
	return ask, err
}

// ownChain is the tractor's chain at one moment. Its steps may leave the spool at any time, once they have their verdicts.
type ownChain struct {
	spool            *spool.Spool
	marks            []mark
	claims, restored bool
	saved, flushed   uint64
	// end is an offset before which no later chain begins.
	end uint64
	// salvaging says that the spool may have steps of no known chain, which will yet be saved.
	salvaging bool
}

func (l *ledger) ownChain() *ownChain {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Until its claim is saved, the marks may still be those of an earlier chain.
	if !l.trusted() || l.saved < l.claimedAt {
		return &ownChain{salvaging: l.synced < l.salvaged}
	}
	return &ownChain{spool: l.spool, marks: slices.Clip(l.marks), claims: l.claims(), restored: l.epochFloor > 0, saved: l.saved, flushed: l.flushed, end: l.end}
}

var errNotOnBoard = refusal.New(refusal.Offline, "this tractor is offline, and its spool does not have that part of the journal")

// steps visits the steps from a position to the last that is flushed, until visit returns false.
func (c *ownChain) steps(from uint64, visit func(*pb.SpooledStep) bool) error {
	whole := false
	err := c.spooled(from, func(step *pb.SpooledStep) bool {
		if step.Position != from {
			return false
		}
		from++
		whole = !visit(step) || from > c.flushed
		return !whole
	})
	if err == nil && !whole {
		return errNotOnBoard
	}
	return err
}

// spooled is steps for those that are still in the spool.
func (c *ownChain) spooled(from uint64, visit func(*pb.SpooledStep) bool) error {
	if len(c.marks) == 0 {
		return nil
	}
	for offset := c.marks[lastMark(c.marks, from, func(m mark) uint64 { return m.position })].offset; from <= c.flushed && offset < c.end; {
		records, next, err := c.recordsAt(offset)
		if err != nil {
			return err
		}
		for _, record := range records {
			if step := record.GetStep(); step.GetPosition() >= from && step.Position <= c.flushed {
				if from = step.Position + 1; !visit(step) {
					return nil
				}
			}
		}
		offset = next
	}
	return nil
}

// lastMark returns the index of the last mark that is not past a position or offset, or else 0.
func lastMark(marks []mark, at uint64, of func(mark) uint64) int {
	return max(sort.Search(len(marks), func(i int) bool { return of(marks[i]) > at })-1, 0)
}

// recordsAt returns the records of a few frames, and the offset after them. It passes over what was trimmed.
func (c *ownChain) recordsAt(offset uint64) (_ []*pb.SpoolRecord, next uint64, err error) {
	frames, err := c.spool.Read(offset, 2*markBytes)
	if errors.Is(err, spool.ErrTrimmed) {
		start, _ := c.spool.Span()
		return nil, start, nil
	} else if err != nil || len(frames) == 0 {
		return nil, c.end, err
	}
	// Decoding adds to the records that the message has already.
	var spooled pb.Spooled
	for _, frame := range frames {
		if frame.Offset >= c.end {
			break
		}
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
func (c *ownChain) hashAt(position uint64) (hash []byte, err error) {
	err = c.spooled(max(1, min(position+1, c.flushed)), func(step *pb.SpooledStep) bool {
		switch step.Position {
		case position + 1:
			hash = step.PreviousHash
		case position:
			hash = hashOf(step)
		}
		return false
	})
	return hash, err
}

// has reports whether the chain is known to have this hash at a position.
func (c *ownChain) has(position uint64, hash []byte) bool {
	own, _ := c.hashAt(position)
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
