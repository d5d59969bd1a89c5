package host_test

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
)

func stashingOn(disk vfs.FS, code string) func(*host.Config) {
	return func(c *host.Config) { c.WarmFiles = warmfile.New(disk, "standbys", c.Shards, []byte(code)) }
}

// stash has a host follow five events of another, which it returns, and then die.
func (s *site) stash(disk vfs.FS) *node {
	a := s.start("a")
	b := s.standBy("b", scripted{}, new(replicas), stashingOn(disk, "code"))
	a.note(box, 5)
	pass(3 * time.Second)
	s.setFollowing()
	b.Close()
	return a
}

func TestStandbysOutlastARestart(t *testing.T) {
	for name, c := range map[string]struct {
		code             string
		missed, replayed int
		damaged          bool
	}{
		"current":         {code: "code"},
		"old":             {code: "code", missed: 2, replayed: 2},
		"from other code": {code: "other", replayed: 5},
		"damaged":         {code: "code", damaged: true, replayed: 5},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				disk := vfs.NewMem()
				a := s.stash(disk)
				a.note(box, c.missed)
				if c.damaged {
					file, err := disk.OpenReadWrite("standbys/0", vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					data, err := io.ReadAll(file)
					require.NoError(t, err)
					_, err = file.WriteAt([]byte{data[30] ^ 2}, 30)
					require.NoError(t, err)
				}
				var applied atomic.Int64
				b := s.standBy("b", scripted{applied: &applied}, new(replicas), stashingOn(disk, c.code))
				pass(time.Second)
				s.fence(a, false)
				b.requireEvents(t, box, 5+c.missed)
				require.EqualValues(t, c.replayed, applied.Load())
			})
		})
	}
}

func TestAStoredStandbyFromAnotherHistoryIsNotUsed(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk := vfs.NewMem()
		openSite(t).stash(disk)
		a := s.start("a")
		a.save(box, script{})
		a.note(box, 4)
		b := s.standBy("b", scripted{}, new(replicas), stashingOn(disk, "code"))
		pass(time.Second)
		require.EqualValues(t, 1, b.Stats().Standbys)
		s.fence(a, false)
		b.requireEvents(t, box, 4)
		require.Zero(t, b.Stats().WarmLoads)
	})
}

func TestAStoredStandbyWhoseDecoderKillsCostsOneStart(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk := vfs.NewCrashableMem()
		s.stash(disk)
		deaths := 0
		for range 3 {
			left := make(chan *vfs.MemFS, 1)
			b := s.standBy("b", scripted{restores: func(int) bool {
				left <- disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
				return true
			}}, new(replicas), stashingOn(disk, "code"))
			pass(time.Second)
			if b.Close(); len(left) > 0 {
				disk, deaths = <-left, deaths+1
			}
		}
		require.Equal(t, 1, deaths)
	})
}

func TestAStoredStandbyWhoseDecoderHangsCostsNoOtherStandby(t *testing.T) {
	var applied atomic.Int64
	var followed int64
	synctest.Test(t, func(t *testing.T) {
		s, disk, ended := openSite(t), vfs.NewMem(), make(chan struct{})
		defer close(ended)
		a := s.stash(disk)
		s.standBy("b", scripted{applied: &applied, restores: func(int) bool {
			<-ended
			return true
		}}, new(replicas), stashingOn(disk, "code"))
		pass(time.Minute)
		a.note(other, 2)
		pass(time.Second)
		followed = applied.Load()
	})
	require.NotZero(t, followed, "nothing is followed")
}

func TestAStoredStandbyWhoseDecoderHangsStaysUnderTheMarksUntilItReturns(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk, own := vfs.NewMem(), new(replicas)
		s.stash(disk)
		s.standBy("b", scripted{restores: func(int) bool {
			time.Sleep(2 * time.Minute)
			return true
		}}, own, stashingOn(disk, "code"))
		marks := func() []bool {
			_, err := disk.Stat("standbys/restoring")
			return []bool{own.mark.Load() != 0, err == nil}
		}
		pass(time.Minute)
		during := marks()
		pass(2 * time.Minute)
		require.Equal(t, [][]bool{{true, true}, {false, false}}, [][]bool{during, marks()})
	})
}

func TestStoredStandbysOutlastManyStarts(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk := vfs.NewMem()
		s.stash(disk)
		for range 3 {
			b := s.standBy("b", scripted{}, new(replicas), stashingOn(disk, "code"))
			pass(time.Second)
			require.EqualValues(t, 1, b.Stats().Standbys)
			b.Close()
		}
	})
}

func TestTheEndOfALongReplayReachesTheStandbysThatAreRestoredMeanwhile(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk := vfs.NewMem()
		a := s.stash(disk)
		var applied atomic.Int64
		slowly := func(int) bool {
			time.Sleep(2 * time.Second)
			return true
		}
		b := s.standBy("b", scripted{applied: &applied, restores: slowly}, new(replicas), stashingOn(disk, "code"))
		pass(time.Millisecond)
		old := make([]byte, 1<<20)
		for range 150 {
			b.Follow(0, [][]byte{old}, []*pb.Result{pb.Accepted}, make([]chain.Hash, 1))
		}
		a.note(box, 2)
		pass(3 * time.Second)
		require.EqualValues(t, 2, applied.Load())
	})
}

func TestTheReplayOfAStartPausesNoKind(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		disk := vfs.NewMem()
		a := s.stash(disk)
		var applied atomic.Int64
		s.standBy("b", scripted{applied: &applied, applyTakes: 20 * time.Millisecond}, new(replicas), stashingOn(disk, "code"))
		pass(time.Millisecond)
		a.note(box, 100)
		pass(3 * time.Second)
		require.EqualValues(t, 100, applied.Load())
	})
}
