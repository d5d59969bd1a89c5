package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
)

// front says how much of a shard's history has left its entry log. Replicas differ in it.
type front struct {
	entrylog.Front
	// freed counts the entries before the entry log's start.
	freed uint64
	// kept is the last entry of the segments whose tails are in the database, and which no load needs.
	kept uint64
	// swept is where the entry log started when the index last lost its rows from before that.
	swept int64
}

// maySweep takes the entry log's end. A sweep reads the index of the whole entry log, so a long one has few.
func (f front) maySweep(end int64) bool { return f.Start-f.swept >= (end-f.Start)/4 }

// sweepIsOverdue is for a front that checkpoints have moved, since they make no sweeps.
func (f front) sweepIsOverdue(end int64) bool {
	return f.Start-f.swept >= unsweptBytes && f.maySweep(end)
}

const unsweptBytes = 64 << 20

const frontBytes = 40

func (f front) encode() (value []byte) {
	for _, n := range []uint64{uint64(f.Start), uint64(f.Base), f.freed, f.kept, uint64(f.swept)} {
		value = binary.BigEndian.AppendUint64(value, n)
	}
	return value
}

func decodeFront(value []byte) (front, error) {
	if len(value) != frontBytes {
		return front{}, fmt.Errorf("%w: an entry log's start is cut short", shard.ErrDamaged)
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64(value[8*i:]) }
	f := front{entrylog.Front{Start: int64(number(0)), Base: int64(number(1))}, number(2), number(3), int64(number(4))}
	if f.Start < 0 || f.Base < 0 {
		return front{}, fmt.Errorf("%w: an entry log starts before its first byte", shard.ErrDamaged)
	}
	return f, nil
}

func readFront(iter *pebble.Iterator, id uint32) (front, error) {
	if key := frontArea.of(nil, id); !iter.SeekGE(key) || string(iter.Key()) != string(key) {
		return front{}, iter.Error()
	}
	return decodeFront(iter.Value())
}

// span is one checkpoint's part of an entry log: its entries from one offset to another, and then their order.
type span struct {
	before, last uint64
	from, to     int64
	order        []orderRow
}

func (s *span) end() int64 {
	last := s.order[len(s.order)-1]
	return last.At + int64(last.Size)
}

// spans visits the entry log's checkpoints that have entries after a number, until visit returns false.
func (d *disk) spans(after uint64, visit func(span) bool) (err error) {
	var open span
	more := true
	finish := func() { more = open.last <= after || visit(open) }
	failed := d.scan(orderKey(d.entryLog.Shard, d.front.freed+1), (orderArea+1).of(nil, d.entryLog.Shard), func(key, value []byte) bool {
		var last uint64
		var row orderRow
		if last, row, err = decodeOrderRow(key, value); row.lead > 0 {
			finish()
			open = span{before: last - uint64(row.entries), from: row.At - row.lead, to: row.At}
		}
		open.last, open.order = last, append(open.order, row)
		return more && err == nil
	})
	if err = errors.Join(err, failed); err == nil && more {
		finish()
	}
	return err
}

// Free deletes the front of the entry log, as far as segments have taken its place. It keeps what this server
// could still make a missing segment from, and what a crash would leave unsealed.
func (s *Shard) Free() error { return s.inTurn(s.free) }

func (s *Shard) free() error {
	now := s.state.Load()
	d := s.store.diskOf(now)
	next, draft, err := s.draftFreeing(now, d)
	if err = errors.Join(err, d.close()); err != nil || draft == nil {
		return err
	}
	return s.moveFront(next, func() error { return s.ingest(draft, pebble.KeyRange{}, now.runs) })
}

// moveFront runs in turn. ingest must make the new front durable.
func (s *Shard) moveFront(next front, ingest func() error) error {
	now := s.state.Load()
	// Readers leave the front first, since the database is about to forget it.
	shorter := s.store.entryLogs.Open(now.entryLog.ID, next.Front)
	s.change(func(changed *state) { changed.entryLog, changed.front = shorter, next })
	s.saved.front = next
	if err := ingest(); err != nil {
		return errors.Join(err, now.entryLog.Release())
	}
	return now.entryLog.YieldTo(shorter)
}

// replaced is the last entry that the entry log need not have.
func (s *Shard) replaced(now *state) (through uint64) {
	for through = now.front.freed; ; {
		next := now.history.After(0, through, 1)
		if len(next) == 0 || next[0].After >= max(now.front.freed, now.front.kept) && !s.store.Segments().Has(next[0]) {
			return through
		}
		through = next[0].Through
	}
}

// draftFreeing returns no draft if there is nothing to free.
func (s *Shard) draftFreeing(now *state, d *disk) (next front, _ *draft, _ error) {
	durable, err := shard.SealedThrough(d)
	if err != nil {
		return next, nil, err
	}
	next, through := now.front, min(durable, s.replaced(now))
	if err := d.spans(next.freed, func(whole span) bool {
		if whole.last <= through {
			next.freed, next.Start = whole.last, whole.end()
		}
		return whole.last < through
	}); err != nil || next == now.front && !next.sweepIsOverdue(s.saved.entryLog.end) {
		return next, nil, err
	}
	sweeps := next.maySweep(s.saved.entryLog.end)
	if sweeps {
		next.swept = next.Start
	}
	draft := s.store.newDraft()
	draft.set(frontArea.of(nil, s.id), next.encode())
	if draft.endTable(); sweeps {
		err = d.sweepStretches(next.Start, draft)
		draft.endTable()
	}
	if next.freed > now.front.freed {
		draft.deleteSpan(orderKey(s.id, now.front.freed+1), orderKey(s.id, next.freed+1))
	}
	if err != nil {
		return next, nil, errors.Join(err, draft.abandon())
	}
	return next, draft, nil
}

func (d *disk) sweepStretches(start int64, draft *draft) (err error) {
	var full stretch
	failed := d.scan(stretchArea.of(nil, d.entryLog.Shard), (stretchArea+1).of(nil, d.entryLog.Shard), func(key, value []byte) bool {
		err = full.decode(value)
		if full.trim(start); err == nil && len(full.chunks) == 0 {
			draft.delete(key)
		}
		return err == nil
	})
	return errors.Join(err, failed)
}

// Freed counts the entries that have left the entry log, or were sealed before they reached it.
func (s *Shard) Freed() uint64 { return s.state.Load().front.freed }

// onDisk runs use on the shard's last checkpoint, and keeps no table in memory meanwhile. If it fails, so does the store.
func (s *Shard) onDisk(use func(*state, *disk) error) error {
	now, d, err := s.pin()
	if err != nil {
		return err
	}
	defer s.store.leave()
	now.eachTable((*memtable.Table).Release)
	if err := errors.Join(use(now, d), d.release()); err != nil {
		return s.fail(err)
	}
	return nil
}
