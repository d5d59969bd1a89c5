// Package segment is a shard's sealed history. A segment is a file that never
// changes: a range of the shard's entries, sorted by subject and compressed. The
// shard's log names it by its SHA-256, so whoever has a copy can supply it.
package segment

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tessel-freight/tessel/internal/shard"
)

// ErrUnavailable says that no sound copy of a segment can be reached now. A later try may succeed.
var ErrUnavailable = errors.New("no copy can be read now")

// ErrLost is shard.ErrLost.
var ErrLost = shard.ErrLost

// ErrDamaged says that one copy of a segment is wrong. It blames nothing else on its disk.
var ErrDamaged = errors.New("the copy is damaged")

// Hash is the SHA-256 of a segment's file.
type Hash = [sha256.Size]byte

// Info describes a segment, as its shard's log does.
type Info struct {
	Shard uint32
	// Level is 0 for a segment of entries. One of a higher level is an index, which
	// says which segments of the level below hold each subject. Every read of old entries starts at those.
	Level uint32
	// It covers the shard's entries after one number, through another. If it is [Info.OfKeys], it counts their generations.
	After, Through uint64
	// Bytes is the size of its file.
	Bytes int64
	Hash  Hash
}

const namePattern = "%d-%d-%d-%d-%d-%x.segment"

// Name is the name of its file, and says all that Info does.
func (i Info) Name() string {
	return fmt.Sprintf(namePattern, i.Shard, i.Level, i.After, i.Through, i.Bytes, i.Hash[:])
}

// ParseName is the inverse of Name.
func ParseName(name string) (i Info, ok bool) {
	var hash []byte
	if _, err := fmt.Sscanf(name, namePattern, &i.Shard, &i.Level, &i.After, &i.Through, &i.Bytes, &hash); err != nil {
		return Info{}, false
	}
	copy(i.Hash[:], hash)
	return i, i.Name() == name
}

// OfKeys says that it has no entries, but the rows about old keys or their digests.
func (i Info) OfKeys() bool { return i.Level >= shard.KeysLevel }

// IsIndex says that it is an index of entries.
func (i Info) IsIndex() bool { return i.Level > 0 && !i.OfKeys() }

// IsDigests says that it has the digests of such rows, and can be made again from those.
func (i Info) IsDigests() bool { return i.Level >= shard.DigestsLevel }

func (i Info) String() string {
	if i.IsDigests() {
		after, through := i.generations()
		return fmt.Sprintf("the digests of the keys of generations %d to %d of shard %d", after+1, through, i.Shard)
	}
	if i.OfKeys() {
		return fmt.Sprintf("the keys of generation %d of shard %d", i.Through, i.Shard)
	}
	what := "segment"
	if i.Level > 0 {
		what = "index"
	}
	return fmt.Sprintf("the %s of entries %d to %d of shard %d", what, i.After+1, i.Through, i.Shard)
}

// Check returns ErrDamaged unless data is the segment's file.
func (i Info) Check(data []byte) error {
	if int64(len(data)) != i.Bytes || sha256.Sum256(data) != i.Hash {
		return fmt.Errorf("%v: %w: its hash is wrong", i, ErrDamaged)
	}
	return nil
}

// Source supplies segments: from a disk, from other servers or from an archive.
type Source interface {
	// ReadAt fills p from an offset of a segment's file, or fails. Its callers check what they get.
	ReadAt(ctx context.Context, segment Info, p []byte, at int64) error
}

// Read returns a segment's whole file, checked against its hash.
func Read(ctx context.Context, from Source, segment Info) ([]byte, error) {
	data := make([]byte, segment.Bytes)
	if err := from.ReadAt(ctx, segment, data, 0); err != nil {
		return nil, err
	}
	if err := segment.Check(data); err != nil {
		return nil, err
	}
	return data, nil
}
