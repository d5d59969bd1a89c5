package shard

import (
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// ErrDamaged marks stored state that this machine cannot have written.
var ErrDamaged = errors.New("the shard's state is damaged")

// fault carries a failure of the tables up to the exported function that was
// called. No rule may go on after one, so none has to check for it.
type fault struct{ err error }

func must(err error) {
	if err != nil {
		panic(fault{err})
	}
}

func damaged(format string, args ...any) {
	must(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
}

// guard runs work and returns the fault that stopped it, if one did.
func guard(work func()) (err error) {
	defer func() {
		switch stopped := recover().(type) {
		case nil:
		case fault:
			err = stopped.err
		default:
			panic(stopped)
		}
	}()
	work()
	return nil
}

// view reads a shard's state. Queries use a bare one; a Machine's has caches.
type view struct {
	tables  Reader
	clock   uint64
	live    map[uint64]*pb.RunRow
	heads   *heads
	lanes   *cache[lane]
	key     []byte
	history history
	memo    *Memo
}

func newView(tables Reader) *view {
	v := &view{tables: tables}
	if clock, found := v.get(clockTable.key()); found {
		v.clock = decodeNumber(clock)
	}
	return v
}

// lend returns a copy of a key that is good until the next. Whatever is passed
// to the tables has to be on the heap, and this way the caller's key need not be.
func (v *view) lend(key rowKey) []byte {
	v.key = append(v.key[:0], key...)
	return v.key
}

func (v *view) get(key rowKey) ([]byte, bool) {
	value, found, err := v.tables.Get(v.lend(key))
	must(err)
	return value, found
}

func (v *view) scan(from, to rowKey, visit func(key, value []byte) bool) {
	must(v.tables.Scan(from, to, visit))
}

// scanUnder visits the rows that start with prefix, giving the rest of each key.
func (v *view) scanUnder(prefix rowKey, visit func(rest, value []byte) bool) {
	v.scan(prefix, prefix.end(), func(key, value []byte) bool { return visit(key[len(prefix):], value) })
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

// read returns a row, or nil if there is none.
func read[T any, P decodable[T]](v *view, key rowKey) P {
	value, found := v.get(key)
	if !found {
		return nil
	}
	return decode[T, P](value)
}
