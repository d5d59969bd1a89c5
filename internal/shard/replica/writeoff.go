package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Work that needs a file of which no copy is left waits, since a copy may yet be put back. Going on is a loss, so it takes an operator's word.

// lostWork has a leader's duties that wait for lost segments. A word on those lasts for the tenure, since each duty then logs its own progress.
type lostWork struct {
	mu sync.Mutex
	// Each has whether it is written off.
	messages map[lostStretch]bool
	recheck  *bool

	// reclaimed is how far the claims of unsettled commitments have been repeated since files of keys were last written off.
	reclaimed struct {
		sync.Mutex
		files  int
		shards uint32
		token  string
	}
}

// lostStretch is a tesselv1.LostMessages.
type lostStretch struct {
	from, to    string
	first, last uint64
}

// passesOver reports whether some messages are written off, and otherwise lists them as waiting.
func (w *lostWork) passesOver(stretch lostStretch) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.messages == nil {
		w.messages = map[lostStretch]bool{}
	}
	writtenOff, listed := w.messages[stretch]
	if !listed {
		w.forgetLocked(stretch.from, stretch.to)
		w.messages[stretch] = false
	}
	return writtenOff
}

// forget is for a queue that no longer waits.
func (w *lostWork) forget(from, to string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forgetLocked(from, to)
}

func (w *lostWork) forgetLocked(from, to string) {
	maps.DeleteFunc(w.messages, func(s lostStretch, writtenOff bool) bool { return !writtenOff && s.from == from && s.to == to })
}

// noteRecheck takes whether the recheck of keys waits for a lost segment, and reports whether that is written off.
func (w *lostWork) noteRecheck(waits bool) (writtenOff bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if writtenOff = w.recheck != nil && *w.recheck; !writtenOff {
		if w.recheck = nil; waits {
			w.recheck = new(false)
		}
	}
	return writtenOff
}

func (w *lostWork) waiting() (list []*tesselv1.LostFiles) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.recheck != nil && !*w.recheck {
		list = append(list, &tesselv1.LostFiles{What: &tesselv1.LostFiles_Recheck{Recheck: true}})
	}
	for _, s := range slices.SortedFunc(maps.Keys(w.messages), func(a, b lostStretch) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) }) {
		if !w.messages[s] && len(list) < shard.MostWrittenOff {
			lost := &tesselv1.LostMessages{From: s.from, To: s.to, FirstPosition: s.first, LastPosition: s.last}
			list = append(list, &tesselv1.LostFiles{What: &tesselv1.LostFiles_Messages{Messages: lost}})
		}
	}
	return list
}

func (w *lostWork) writeOff(list []*tesselv1.LostFiles) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, lost := range list {
		if m := lost.GetMessages(); m != nil {
			w.messages[lostStretch{m.From, m.To, m.FirstPosition, m.LastPosition}] = true
		} else if lost.GetRecheck() {
			w.recheck = new(true)
		}
	}
}

func (c *outboxRelay) waitingForLostFiles(ctx context.Context) []*tesselv1.LostFiles {
	list := c.lost.waiting()
	for _, file := range c.state.LostKeyFiles(ctx) {
		list = append(list, &tesselv1.LostFiles{What: &tesselv1.LostFiles_KeysFile{KeysFile: file.Name()}})
	}
	for _, lost := range list {
		lost.Shard = c.shard
	}
	return list
}

// writeOff records what waits, and only then lets it go on.
func (c *outboxRelay) writeOff(ctx context.Context, ruling *pb.LossRuling) ([]*tesselv1.LostFiles, error) {
	list := c.waitingForLostFiles(ctx)
	if len(list) == 0 {
		return nil, nil
	}
	if list[len(list)-1].GetKeysFile() != "" {
		if !shard.RecordsLosses(c.tenure.format.Load()) {
			return nil, refusal.AwaitsFinish("writing off files of keys", version.RecordsLosses)
		}
		// Their keys look free until they are imported. This is an entry of its own, so that claims on their way come before the write-off.
		if err := c.recordRuling(ctx, &pb.LossRuling{UnixMs: ruling.UnixMs, By: ruling.By, Reason: ruling.Reason, Ruling: &pb.LossRuling_Open{Open: true}}); err != nil {
			return nil, err
		}
	}
	ruling = ruling.CloneVT()
	ruling.GetWriteOff().Lost = list
	if err := c.recordRuling(ctx, ruling); err != nil {
		return nil, err
	}
	for _, lost := range list {
		c.Log.Warn("an operator has written off what has no copy left", "what", lost.String(), "by", ruling.By, "reason", ruling.Reason)
	}
	c.lost.writeOff(list)
	c.gapsOpened.Ring()
	return list, nil
}

// reclaimUnsettled comes before a closing. A file that was written off may have had keys which are granted, and which no outside system has seen yet.
// If it runs out of time, the next closing goes on from there.
func (c *outboxRelay) reclaimUnsettled(ctx context.Context) error {
	loss, files := c.state.Loss(), 0
	for _, lost := range loss.GetWrittenOff() {
		if lost.GetKeysFile() != "" {
			files++
		}
	}
	if files == 0 || !loss.Open {
		return nil
	}
	done := &c.lost.reclaimed
	if !done.TryLock() {
		return refusal.New(refusal.Unavailable, "another closing is under way")
	}
	defer done.Unlock()
	if done.files != files {
		done.files, done.shards, done.token = files, 0, ""
	}
	unsettled := []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT}
	for int(done.shards) < len(c.claims) {
		next, _, err := c.sweepPage(ctx, done.shards, &tesselv1.ListCommitmentsRequest{States: unsettled, PageToken: done.token}, true)
		if err != nil {
			return refusal.New(refusal.Unavailable, "the keys of unsettled commitments are not all claimed again yet, so repeat this: %s", refusal.From(err).Reason)
		}
		if done.token = next; next == "" {
			done.shards++
		}
	}
	return nil
}

// pastLostEntries is for a read that has met a lost segment. It returns the next entry if that can be read, and otherwise the last position of the lost stretch.
func (c *outboxRelay) pastLostEntries(ctx context.Context, subject string, after, through uint64) (next []*tesselv1.JournalEntry, lastLost uint64, err error) {
	readable := func(after uint64) bool {
		if err == nil {
			if next, err = c.entriesAfter(ctx, subject, after, 1); shard.MetLostHistory(err) {
				err = nil
				return false
			}
		}
		return true
	}
	if readable(after) {
		return next, 0, err
	}
	lost, step := after, uint64(1)
	for ; lost+step < through && !readable(lost+step); step *= 2 {
		lost += step
	}
	unknown := min(lost+step, through) - lost - 1
	lost += uint64(sort.Search(int(unknown), func(i int) bool { return readable(lost + 1 + uint64(i)) }))
	return nil, lost + 1, err
}
