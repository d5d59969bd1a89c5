package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	sealing "github.com/tessel-freight/tessel/internal/storage/diskhealth"
)

// The manifest is flushed and only its seal fails, so Pebble is wrong to think that it never took the tables in.
func TestAFailedStoreKeepsTheTablesThatItsManifestMayName(t *testing.T) {
	memory, failing := vfs.NewCrashableMem(), new(atomic.Bool)
	guarded, err := sealing.GuardManifest(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && strings.HasSuffix(op.Path, "seal") {
			return syscall.EMFILE
		}
		return nil
	})), dir)
	require.NoError(t, err)
	r := open(t, guarded)
	r.record(newWriter(job), 3, 10)
	failing.Store(true)
	require.Error(t, r.Flush())
	require.ErrorIs(t, <-r.fatals, syscall.EMFILE)
	_ = r.store.Close()
	require.EqualValues(t, 3, open(t, memory).position())
}
