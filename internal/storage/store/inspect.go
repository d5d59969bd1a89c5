package store

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/shard"
)

// ErrForeign marks a store that another version, site or program wrote.
var ErrForeign = errors.New("refused")

// Damaged reports whether an error from Open, or one given to Config.Fatal,
// blames what is stored. Pebble marks only some damage as such, so this is every
// error but a foreign store's and the operating system's, unless that is of a read.
func Damaged(err error) bool {
	if err == nil || errors.Is(err, ErrForeign) || errors.Is(err, ErrStuck) || strings.Contains(err.Error(), "written in unknown format major version") {
		return false
	}
	_, fromSystem := errors.AsType[syscall.Errno](err)
	return !fromSystem || errors.Is(err, fs.ErrNotExist) || errors.Is(err, env.ErrUnreadable)
}

// Inspect runs look on the shard as it stands when look is called, while Apply
// goes on. An error from look fails the store.
func (s *Shard) Inspect(look func(shard.Reader) error) error {
	_, err := readWithin(s.store.ended, s, shard.Everything, func(tables shard.Reader) (struct{}, error) { return struct{}{}, look(tables) })
	return err
}

// RowsFound is shard.RowsFound, as far as it comes with what is on this server.
func (s *Shard) RowsFound(q *pb.Query) (rows [][]byte) {
	_, _ = readWithin(Near, s, shard.ScopeOf(q), func(tables shard.Reader) (_ struct{}, err error) { // The store reports its own failure.
		rows, err = shard.RowsFound(tables, q)
		return struct{}{}, err
	})
	return rows
}

// InspectLive is Inspect, but sealed entries that have left the entry log give look a shard.SealedError.
func (s *Shard) InspectLive(look func(shard.Reader) error) error {
	return s.readLive(func(tables shard.Reader, _ *disk) error { return look(tables) })
}
