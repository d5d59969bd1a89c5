package memtable_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/storage/store/memtable"
)

func TestACheckFindsAKeyThatChanged(t *testing.T) {
	table := memtable.New(new(memtable.Pool))
	table.Put([]byte("kept"), []byte("value"))
	table.Delete([]byte("killed"))
	table.View()
	for row := range table.Rows('k') {
		require.NoError(t, table.Check())
		row.Key[2] ^= 1
		require.ErrorIs(t, table.Check(), shard.ErrDamaged)
		row.Key[2] ^= 1
	}
}
