package entrylog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
)

// The entries of any chunk are in order and within it, or else it is called damaged.
func FuzzChunk(f *testing.F) {
	chunk, _ := AppendChunk(nil, []byte("a/b/c"), []shard.Link{{Position: 1, Entry: []byte("one")}, {Position: 2}})
	f.Add(chunk[headerBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = Chunk(body).Sound()
		next, room := uint64(1), len(body)
		_, err := Chunk(append(make([]byte, headerBytes), body...)).Links("a/b/c", 1, func(link shard.Link) bool {
			require.Equal(t, next, link.Position)
			next, room = next+1, room-hashBytes-len(link.Entry)
			return true
		})
		require.GreaterOrEqual(t, room, 0)
		if err != nil {
			require.ErrorIs(t, err, shard.ErrDamaged)
		}
	})
}
