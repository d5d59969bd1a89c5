// Package store keeps the state of a server's shards on disk.
package store

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/pb"
)

// Config says where a store lives.
type Config struct {
	FS        vfs.FS
	Dir, Site string
	Log       *slog.Logger
	Fatal     func(error)
}

// Store holds all of a server's shards.
type Store struct{}

// Shard is one replica's state.
type Shard struct{}

// Mark is the last log entry that a shard's state includes.
type Mark struct {
	Index, Term uint64
	Members     []byte
}

// Applied is what some batches did.
type Applied struct {
	Results  [][]*pb.Result
	Appended []string
	Stirred  []string
	Outgoing bool
}

func Open(Config) (*Store, error)                               { return nil, errors.ErrUnsupported }
func (*Store) Shard(uint32) (*Shard, error)                     { return nil, errors.ErrUnsupported }
func (*Store) Drop(uint32) error                                { return errors.ErrUnsupported }
func (*Store) Close() error                                     { return nil }
func (*Shard) Apply([]*pb.Batch, Mark) (Applied, error)         { return Applied{}, errors.ErrUnsupported }
func (*Shard) Mark() Mark                                       { return Mark{} }
func (*Shard) Durable() uint64                                  { return 0 }
func (*Shard) Flush() error                                     { return errors.ErrUnsupported }
func (*Shard) Export() (Mark, io.ReadCloser, error)             { return Mark{}, nil, errors.ErrUnsupported }
func (*Shard) Import(Mark, io.Reader) error                     { return errors.ErrUnsupported }
func (*Shard) Query(*pb.Query) *pb.Answer                       { return nil }
func (*Shard) Authority(string) (*pb.Authority, error)          { return nil, errors.ErrUnsupported }
func (*Shard) Clock() uint64                                    { return 0 }
func (*Shard) Runs() []*pb.Run                                  { return nil }
func (*Shard) NextDue() (unixMS int64, ok bool)                 { return 0, false }
func (*Shard) Pending(string, int) ([]string, error)            { return nil, errors.ErrUnsupported }
func (*Shard) Outgoing(*pb.Parcels, int) ([]*pb.Parcels, error) { return nil, errors.ErrUnsupported }
