package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/entrylog"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Count is how many entries the shard has saved. They are numbered from 1 in the
// order of the log, so every replica gives an entry the same number.
func (s *Shard) Count() uint64 { return s.state.Load().count() }

func (s *state) count() uint64 { return s.beforeActive + uint64(s.active.Count()) }

// Feed visits the entries after a number, in order, until give returns false.
// What it is given is good only until it returns. Feed returns the shard's count.
// At a segment that is not on this server it stops as unavailable, with an error that is also a *segment.Loan to wait for.
func (s *Shard) Feed(after uint64, give func(subject []byte, link shard.Link) bool) (uint64, error) {
	now, d, err := s.pin()
	if err != nil {
		return 0, err
	}
	if after < now.history.Floor() {
		return 0, errors.Join(s.unpin(now, d, nil), refusal.New(refusal.Expired, "the entries after the cursor have expired, as far as those of %s",
			time.UnixMilli(now.expiry.SealedUnixMs).UTC().Format(time.RFC3339)))
	}
	d.ctx = Near
	var broken error
	tables := now.over(d)
	visit := func(subject []byte, link shard.Link) bool {
		broken = s.store.fed.check(tables, subject, link)
		return broken == nil && give(subject, link)
	}
	// The disk may have the frozen table's entries too, so it is read only up to those.
	before, more := now.beforeMemory(), true
	var loan *segment.Loan
	if freed := now.front.freed; after < freed {
		if more, err = s.store.sealed.Feed(s.store.ended, now.history, after, freed, visit); err != nil {
			loan, _ = errors.AsType[*segment.Loan](err)
			err = &shard.SealedError{Cause: err}
		}
		after = freed
	}
	if more && after < before {
		more, err = d.feed(after, before, visit)
	}
	for _, view := range []memtable.View{now.frozen, now.active} {
		more = more && view.InOrder(int(min(max(after, before)-before, math.MaxInt32)), visit)
		before += uint64(view.Count())
	}
	if err = s.unpin(now, d, cmp.Or(err, broken)); err != nil && loan != nil {
		return 0, errors.Join(err, loan)
	} else if err != nil {
		return 0, err
	}
	return now.count(), nil
}

// orderRow says where an order chunk is. Its key has the number of the last entry that the chunk lists.
type orderRow struct {
	entrylog.Place
	entries int
	// lead is set in a checkpoint's first row. It is how many bytes that checkpoint's entries take, just before the chunk.
	lead int64
}

const orderRowBytes = 24

func orderKey(id uint32, last uint64) []byte {
	return binary.BigEndian.AppendUint64(orderArea.of(nil, id), last)
}

func (r orderRow) encode() []byte {
	order := binary.BigEndian
	return order.AppendUint64(order.AppendUint32(order.AppendUint32(order.AppendUint64(nil, uint64(r.At)), uint32(r.Size)), uint32(r.entries)), uint64(r.lead))
}

var errBadOrder = fmt.Errorf("%w: a row of the feed's index is missing or cannot be read", shard.ErrDamaged)

func decodeOrderRow(key, value []byte) (last uint64, _ orderRow, _ error) {
	if len(key) != areaPrefixBytes+8 || len(value) != orderRowBytes {
		return 0, orderRow{}, errBadOrder
	}
	order := binary.BigEndian
	place := entrylog.Place{At: int64(order.Uint64(value)), Size: int(order.Uint32(value[8:]))}
	return order.Uint64(key[areaPrefixBytes:]), orderRow{place, int(order.Uint32(value[12:])), int64(order.Uint64(value[16:]))}, nil
}

// order lists the checkpoint's entries, which are on the entry log from an offset on, in the order of their saving.
func (w *saver) order(before uint64, from int64) {
	lead := w.entryLog.End() - from
	for spots := w.spots; len(spots) > 0; lead = 0 {
		n := min(len(spots), entrylog.OrderEntries)
		row := orderRow{w.entryLog.AddOrder(before+1, spots[:n]), n, lead}
		spots, before = spots[n:], before+uint64(n)
		w.draft.set(orderKey(w.shard, before), row.encode())
	}
	spareSpots.Put(w.spots)
	w.spots = nil
}

// lastOrder returns how many entries have reached the entry log, and where it ends.
func (d *disk) lastOrder() (count uint64, end int64, err error) {
	if err := d.pin(); err != nil {
		return 0, 0, err
	}
	id := d.entryLog.Shard
	iter, err := d.points.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: orderKey(id, d.front.freed+1), UpperBound: (orderArea + 1).of(nil, id)}})
	if err != nil {
		return 0, 0, err
	}
	if count, end = d.front.freed, d.front.Start; iter.Last() {
		var row orderRow
		count, row, err = decodeOrderRow(iter.Key(), iter.Value())
		end = row.At + int64(row.Size)
	}
	return count, end, errors.Join(err, iter.Close())
}

// feed visits the entries after one number through another, at which a checkpoint ends.
func (d *disk) feed(after, through uint64, visit func([]byte, shard.Link) bool) (more bool, err error) {
	chunks := openChunks{entryLog: d.entryLog}
	failed := d.scan(orderKey(d.entryLog.Shard, after+1), orderKey(d.entryLog.Shard, through+1), func(key, value []byte) bool {
		var spots []entrylog.Spot
		if spots, err = d.spotsAfter(after, key, value); err == nil {
			more, err = chunks.visit(spots, visit)
		}
		after += uint64(len(spots))
		return more && err == nil
	})
	if err = errors.Join(err, failed); err == nil && after < through && (more || chunks.held == nil) {
		err = errBadOrder
	}
	return more && err == nil, err
}

// spotsAfter reads the order chunk of a row, which must list the entry after a number.
func (d *disk) spotsAfter(after uint64, key, value []byte) ([]entrylog.Spot, error) {
	last, row, err := decodeOrderRow(key, value)
	if err != nil || last-after > uint64(row.entries) {
		return nil, errBadOrder
	}
	before := last - uint64(row.entries)
	if after == before {
		// The checkpoint is about to be read all over, which a cold disk does far faster in one sweep.
		d.entryLog.ExpectSpan(row.At-row.lead, row.At)
	}
	spots, err := d.entryLog.ReadOrder(row.Place, before+1, row.entries)
	if err != nil {
		return nil, err
	}
	return spots[after-before:], nil
}

// openChunkBytes bounds the chunks that one read of the feed keeps, to come back to.
const openChunkBytes = 4 << 20

// openChunks reads entries in the order of their saving, which goes to and fro among a checkpoint's chunks.
type openChunks struct {
	entryLog *entrylog.EntryLog
	held     map[int64]*entrylog.Entries
	bytes    int
	// spare is the memory of a chunk that was read to its end.
	spare entrylog.Chunk
}

func (o *openChunks) visit(spots []entrylog.Spot, visit func([]byte, shard.Link) bool) (more bool, _ error) {
	for _, spot := range spots {
		if o.held == nil || o.bytes > openChunkBytes {
			o.held, o.bytes = make(map[int64]*entrylog.Entries), 0
		}
		entries := o.held[spot.At]
		if entries == nil {
			c, err := o.entryLog.Read(spot.Place, o.spare)
			if err != nil {
				return false, err
			}
			entries, o.spare = new(c.Entries()), c
		}
		link, err := entries.Seek(spot.Index)
		if err != nil || !visit(entries.Subject, link) {
			return false, err
		}
		if o.held[spot.At] == nil && entries.More() {
			o.held[spot.At], o.bytes, o.spare = entries, o.bytes+cap(o.spare), nil
		}
	}
	return true, nil
}
