package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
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

// Pebble would try again for ever, and only the end of the process would free the store.
func TestAStoreClosesWhicheverWriteFindsNoRoom(t *testing.T) {
	t.Parallel()
	for last, failed := int64(0), true; failed; last++ {
		memory, writes := vfs.NewCrashableMem(), new(atomic.Int64)
		disk := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
			ofFile := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpCreate
			if ofFile && strings.HasPrefix(op.Path, dir+"/") && writes.Add(1) > last {
				return syscall.ENOSPC
			}
			return nil
		}))
		source := open(t, vfs.NewMem())
		source.record(newWriter(job), 3, 10)
		mark, content := source.export()

		durable := uint64(0)
		store, err := openWithin(Config{FS: disk, Dir: dir, Site: "site"}, roomy)
		if err == nil {
			var s *Shard
			if s, err = store.Shard(shardID); err == nil {
				_, err = s.Apply(source.log[:1], markAt(1))
				err = errors.Join(err, s.Flush(), s.Import(mark, bytes.NewReader(content)))
				durable = s.Durable()
			}
			err = errors.Join(err, store.Drop(shardID+1), store.Close())
		}
		for again := 0; again < 2 && !errors.Is(err, ErrStuck); again++ {
			if store, err = openWithin(Config{FS: disk, Dir: dir, Site: "site"}, roomy); err == nil {
				err = store.Close()
			}
		}
		require.NotErrorIs(t, err, ErrStuck, "after %d writes", last)
		require.False(t, Damaged(err), "after %d writes: %v", last, err)
		require.GreaterOrEqual(t, open(t, memory.CrashClone(vfs.CrashCloneCfg{})).Durable(), durable, "after %d writes", last)
		require.GreaterOrEqual(t, open(t, memory).Durable(), durable, "after %d writes", last)
		failed = writes.Load() > last
	}
}

func TestAFailedStoreStartsNoMoreMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failing, merges := new(atomic.Bool), new(atomic.Int64)
		s := &Store{config: Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}}
		s.ended, s.end = context.WithCancelCause(t.Context())
		s.config.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt {
				return syscall.EIO
			}
			return nil
		}))
		options := s.options()
		options.EventListener.CompactionBegin = func(pebble.CompactionInfo) {
			failing.Store(true)
			merges.Add(1)
		}
		db, err := s.openDatabase(options)
		require.NoError(t, err)
		for !failing.Load() {
			require.NoError(t, errors.Join(db.Set([]byte("any shard's key"), nil, pebble.NoSync), db.Flush()))
			synctest.Wait()
		}
		time.Sleep(time.Second)
		_ = db.Close() // It has failed.
		require.True(t, s.failed.Load())
		require.EqualValues(t, 1, merges.Load())
	})
}
