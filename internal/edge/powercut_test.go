package edge_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// startUntil starts the tractor on a disk that loses its power just before an operation.
// It returns once that has happened, with the tractor off.
func (tr *tractor) startUntil(fatal func(errorfs.Op) bool, meanwhile func()) {
	var left atomic.Pointer[vfs.MemFS]
	var asking sync.Mutex // Several goroutines use the disk.
	cfg := tr.config()
	cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: tr.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		asking.Lock()
		cut := left.Load() == nil && fatal(op)
		asking.Unlock()
		if cut {
			left.CompareAndSwap(nil, tr.copyDisk())
		}
		if left.Load() != nil {
			return errors.New("the power is off")
		}
		return nil
	}))
	var err error
	if tr.Tractor, err = edge.Start(cfg); err == nil {
		meanwhile()
		tr.await("the power is off", func() bool { return left.Load() != nil })
		_ = tr.Close() // The disk fails that too.
	}
	tr.Net.PowerOff(tr.machine)
	require.NotNil(tr.T, left.Load(), err)
	tr.Tractor, tr.disk = nil, left.Load()
}

// A large base has a frame to itself. If the rejected steps before it were sent again, their
// positions would pass for those of the new chain, and the ids up to there for known.
func TestAPowerCutWhileTakingTheSubjectUpHidesNoID(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		rejected := tr.recordMany(provisional, "rejected", 500)
		tr.kill()
		tr.takeOver()
		_, err := y.client.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append.proto", Data: largeAppend(40 << 10)})
		require.NoError(t, err)

		var undocking atomic.Bool
		flushes := 0
		tr.startUntil(func(op errorfs.Op) bool {
			if undocking.Load() && op.Kind == errorfs.OpFileSyncData {
				flushes++
			}
			return flushes == 2
		}, func() {
			tr.heal()
			tr.await("its steps are listed", func() bool { return len(tr.rejectedEvents()) == len(rejected) })
			time.Sleep(time.Second)
			undocking.Store(true)
			tr.undock()
		})
		tr.takeOver()
		first := tr.call("ashore")
		tr.start().undock()
		again := tr.awaitHolding().record(tesselv1.Status_SAVED, "ashore")
		require.Equal(t, []string{"large", "ashore"}, tr.events())
		require.Equal(t, first.Position, again.Position)
	})
}

func TestAPowerCutDuringASalvageRejectsNothing(t *testing.T) {
	longtest.Only(t)
	for changes := range 15 {
		t.Run(fmt.Sprint("after ", changes, " changes"), func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.record(tesselv1.Status_SAVED, "synced")
				tr.record(tesselv1.Status_SAVED, "next")
				tr.goOffline()
				want := []string{"synced", "next"}
				for _, prefix := range []string{"a", "b", "c"} {
					want = append(want, tr.recordMany(provisional, prefix, 400)...)
					tr.reboot()
				}
				tr.kill()
				tr.spoil(tr.segments()[0], "synced")
				made, salvaging := 0, false
				tr.startUntil(func(op errorfs.Op) bool {
					salvaging = salvaging || strings.Contains(op.Path, "damaged-")
					if salvaging && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						made++
					}
					return made > changes
				}, func() {})
				tr.start().heal()
				require.Equal(t, want, tr.awaitHolding().events())
				require.Empty(t, tr.rejectedEvents())
			})
		})
	}
}
