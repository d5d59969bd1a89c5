package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

// A copy of any bytes, or of any records under sound checksums, is taken whole or leaves the shard as it was.
func FuzzImport(f *testing.F) {
	f.Add([]byte("r\x01a\x01v" + "r\x01b\x00"))
	f.Add([]byte("c\x08\x00\x00\x00\x00\x00\x00\x00\x08"))
	f.Add([]byte("s\x02\x01a" + "s\x02\x01v" + "s\x00" + "s\x01x"))
	f.Fuzz(func(t *testing.T, records []byte) {
		var framed bytes.Buffer
		frames := &frameWriter{to: &framed, payload: copyTitle(format, shardID, markAt(5))}
		frames.emit()
		frames.payload = slices.Clone(records)
		require.NoError(t, frames.finish())
		target := open(t, vfs.NewMem())
		for _, content := range [][]byte{records, framed.Bytes()} {
			before := target.Mark()
			if err := target.Import(markAt(5), bytes.NewReader(content)); err == nil {
				require.Equal(t, markAt(5), target.Mark())
			} else if !target.store.failed.Load() {
				require.Equal(t, before, target.Mark())
			} else {
				require.ErrorIs(t, <-target.fatals, shard.ErrDamaged)
			}
		}
	})
}
