package shard

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard/damage"
)

// ErrDamaged marks stored state that this machine cannot have written.
var ErrDamaged = damage.ErrDamaged

// Every exported function guards its rules, which stop at the first failure of the tables.

func guard(work func()) error            { return damage.Guard(work) }
func must(err error)                     { damage.Must(err) }
func damaged(format string, args ...any) { damage.Found(format, args...) }

// view reads a shard's state. Queries use a bare one; a Machine's has caches.
type view struct {
	rowReader
	commitments commitmentReader
	clock       uint64
	live        map[uint64]*pb.RunRow
	heads       *heads
	lanes       *lanes
	// block is nil outside an upload.
	block      *openBlock
	timerCache *timerCache
	history    history
	memo       *Memo
}

// viewOf is where every query, sweep, count and digest gets its view, which has no clock yet.
func viewOf(tables Reader) *view {
	v := &view{rowReader: rowReader{tables: tables}}
	v.commitments.rows = &v.rowReader
	return v
}

func newView(tables Reader) *view {
	v := viewOf(tables)
	if clock, found := v.get(clockTable.key()); found {
		v.clock = decodeNumber(clock)
	}
	return v
}

type decodable[T any] interface {
	*T
	UnmarshalVT([]byte) error
}

func decode[T any, P decodable[T]](value []byte) P {
	row := P(new(T))
	if err := row.UnmarshalVT(value); err != nil {
		damaged("%T: %v", row, err)
	}
	return row
}

// read is readRow in a view.
func read[T any, P decodable[T]](v *view, key rowKey) P { return readRow[T, P](&v.rowReader, key) }
