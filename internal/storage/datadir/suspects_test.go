package datadir_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

func TestASuspectIsKeptUntilAProcessHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, err := datadir.Open(vfs.NewMem(), "/data", "machine", datadir.Owner{}, 1)
		require.NoError(t, err)
		defer f.Close()
		live := func(span time.Duration, diesIn ...uint32) []uint32 {
			s, err := f.OpenSuspects()
			require.NoError(t, err)
			for _, digest := range diesIn {
				require.NotNil(t, s.Mark(digest))
			}
			time.Sleep(span)
			require.NoError(t, s.Close())
			return s.Left
		}
		require.Empty(t, live(time.Second, 7))
		require.Equal(t, []uint32{7}, live(time.Second))
		require.Equal(t, []uint32{7}, live(time.Second, 7, 3))
		require.Equal(t, []uint32{3, 7}, live(2*time.Minute, 5))
		require.Equal(t, []uint32{5}, live(time.Second))
	})
}
