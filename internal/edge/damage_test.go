package edge_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func (tr *tractor) requireSalvage(cfg edge.Config, want []string) {
	started, err := edge.Start(cfg)
	require.NoError(tr.T, err, "it never starts again, and its whole steps are never uploaded")
	tr.Tractor = started
	tr.heal()
	require.Subset(tr.T, tr.awaitHolding().events(), want)
}

// A bad sector of a flash card reaches a process as EIO, and not as wrong bytes.
func TestATractorSalvagesASpoolWithAnUnreadableSegment(t *testing.T) {
	inYard(t, 10, func(_ *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.recordMany(saved, "synced", 3)
		tr.reboot()
		tr.awaitHolding().goOffline()
		unsynced := tr.recordMany(provisional, "unsynced", 3)
		tr.kill()
		bad := tr.segments()[0] // All of it is saved.
		cfg := tr.config()
		cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: tr.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, bad) && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return syscall.EIO
			}
			return nil
		}))
		tr.requireSalvage(cfg, unsynced)
	})
}

// A segment's header has no checksum.
func TestATractorSalvagesASpoolWithAFlippedBitInAHeader(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		unsynced := tr.recordMany(provisional, "unsynced", 3)
		tr.kill()
		file, err := tr.disk.OpenReadWrite("/data/"+tr.segments()[0], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0x40}, 6)
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
		tr.requireSalvage(tr.config(), unsynced)
	})
}

func TestATractorSalvagesItsSpoolWhenOtherFilesAreUnreadable(t *testing.T) {
	for _, bad := range []string{"checkpoint", "identity.json"} {
		t.Run(bad, func(t *testing.T) {
			inYard(t, 10, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.goOffline()
				unsynced := tr.recordMany(provisional, "unsynced", 4000)
				tr.kill()
				require.NotEmpty(t, tr.files(func(name string) bool { return name == bad }))
				cfg, replaced := tr.config(), false
				cfg.Env.FS = errorfs.Wrap(fault.Clonable{MemFS: tr.disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Path == "/data/"+bad && !replaced {
						if replaced = op.Kind == errorfs.OpRename; op.Kind == errorfs.OpFileRead {
							return syscall.EIO
						}
					}
					return nil
				}))
				tr.requireSalvage(cfg, unsynced)
			})
		})
	}
}

func TestDamageToTheNewestStepLosesNothing(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.record(provisional, "first")
		tr.record(provisional, "newest")
		tr.kill()
		tr.spoil(tr.segments()[0], "newest")
		tr.start().record(provisional, "after")
		tr.heal()
		require.Equal(t, []string{"first", "newest", "after"}, tr.awaitHolding().events())
	})
}

func TestDamageToTheNewestStepLosesNothingThoughASnapshotFollowsIt(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		const name = "the newest"
		request := tr.request(name)
		request.Data = pb.Encode(&tesselv1.Append{Events: []*tesselv1.Event{{Type: name, Data: make([]byte, 300<<10)}}})
		_, err := tr.Send(y.ctx, request)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		tr.kill()
		tr.spoil(tr.segments()[0], name)
		tr.start().heal()
		require.Equal(t, []string{name}, tr.awaitHolding().events())
	})
}

func TestASalvageNeedsAlmostNoRoom(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "synced")
		tr.goOffline()
		unsynced := tr.recordMany(provisional, "unsynced", 2000)
		tr.kill()
		tr.spoil(tr.segments()[0], "synced")
		used := func() (bytes int64) {
			for _, name := range tr.segments() {
				info, err := tr.disk.Stat("/data/" + name)
				require.NoError(t, err)
				bytes += info.Size()
			}
			return bytes
		}
		before := used()
		for range 3 {
			tr.start().kill()
		}
		require.Less(t, used()-before, int64(1<<10), "of a spool of %d bytes", before)
		tr.requireSalvage(tr.config(), unsynced)
	})
}

// A change of leader can let one upload overtake another. The shard rejects it for good if it is anchored.
func TestASalvagedChainIsNotRejectedForFollowingOneThatWas(t *testing.T) {
	inYard(t, 10, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "synced")
		tr.goOffline()
		tr.recordMany(provisional, "rejected", 300)
		tr.takeOver()
		tr.heal()
		tr.awaitAshore()
		tr.undock()
		epoch := tr.awaitHolding().describe().Epoch
		tr.goOffline()
		tr.recordMany(provisional, "sound", 600)
		tr.kill()
		tr.spoil(tr.segments()[0], "synced")

		sound := 0
		tr.start().UploadTo(func(upload *pb.Upload, behindAnother bool) *pb.Result {
			var entry tesselv1.Entry
			if len(upload.Entries) > 0 {
				require.NoError(t, entry.UnmarshalVT(upload.Entries[len(upload.Entries)-1]))
			}
			if entry.Epoch == epoch {
				sound++
				require.False(t, upload.Anchored && behindAnother, "entry %d", entry.Position)
			} else if entry.Position > 2 {
				return &pb.Result{Verdict: pb.Verdict_FENCED, Listed: upload.Anchored}
			}
			return pb.Accepted
		})
		require.Greater(t, sound, 3)
	})
}
