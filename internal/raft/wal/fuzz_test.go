package wal

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A segment holds any bytes, and then any bytes under sound checksums. It is refused clearly, or all that is replayed can be read.
func FuzzSegment(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, [][]byte{[]byte("one")}), nil), []byte("torn"), uint64(0))
	f.Add([]byte{9, 0, 0, 0}, make([]byte, 40), uint64(1<<63))
	f.Fuzz(func(t *testing.T, records, tail []byte, at uint64) {
		s, batch := salt{1}, append(make([]byte, batchHeaderSize), records...)
		putBatchHeader(batch, s, Position(at))
		for _, content := range [][]byte{tail, slices.Concat(segmentHeader(s), batch, tail)} {
			fs := vfs.NewMem()
			require.NoError(t, fs.MkdirAll(dir, 0o700))
			file, err := fs.Create(fs.PathJoin(dir, fmt.Sprintf(segmentPattern, 1)), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Clone(content))
			require.NoError(t, errors.Join(err, file.Close()))
			known, err := folder{fs, dir}.openReach(reach{})
			require.NoError(t, err)
			require.NoError(t, known.Close())
			o, err := open(fs)
			if err != nil {
				require.True(t, errors.Is(err, ErrDamaged) || errors.Is(err, ErrVersion), err)
				continue
			}
			for _, replayed := range o.records {
				data, err := o.Read(replayed.ref)
				require.NoError(t, err)
				require.Equal(t, string(replayed.data), string(data))
			}
			require.NoError(t, o.Close())
		}
	})
}
