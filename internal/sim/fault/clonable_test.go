package fault_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// On a bare MemFS this deadlocks.
func TestADiskIsClonedWhileItLinksLocksAndReusesFiles(t *testing.T) {
	const rounds = 20_000
	memory := vfs.NewCrashableMem()
	disk := fault.Clonable{MemFS: memory}
	var clones sync.WaitGroup
	defer clones.Wait()
	clones.Go(func() {
		for range rounds {
			fault.CrashClone(memory, vfs.CrashCloneCfg{})
		}
	})
	for range rounds {
		lock, err := disk.Lock("a")
		require.NoError(t, err)
		require.NoError(t, errors.Join(lock.Close(), disk.Link("a", "b")))
		file, err := disk.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
