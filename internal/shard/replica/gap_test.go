package replica

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// follower is a replica with no Raft group, which has known a leader since the first term.
type follower struct {
	machine
	t *testing.T
}

func newFollower(t *testing.T) follower {
	stored, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: "/store", Site: "s"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	state, err := stored.Shard(0)
	require.NoError(t, err)
	r := newReplica(&Config{Clock: rightClock{fault.NewFakeClock()}}, 0, state)
	r.watch.led(1)
	return follower{machine{r}, t}
}

func (f follower) take(index, term, clock uint64) {
	mark := multiraft.Mark{Index: index, Term: term}
	batch := pb.Encode(&pb.Batch{Format: shard.BatchFormat, ClockMs: clock})
	require.NoError(f.t, f.Apply([]multiraft.Entry{{Index: index, Data: batch, Through: mark}}, mark))
}

// offer reports whether a leader takes this replica's reading.
func (f follower) offer(leader follower) bool {
	set := NewSet(1, nil)
	set.replicas[0].Store(f.Replica)
	var report clockReport
	_, err := binary.Decode(set.HearClock(report.encode()), binary.LittleEndian, &report)
	require.NoError(f.t, err)
	return report.Timed && leader.watch.adopt(report.Applied, report.Reading)
}

// The second leader's clock lost a minute. A barrier that it set must not end at once under the third.
func TestANewLeaderTakesNoReadingFromBeforeTheClockLostTime(t *testing.T) {
	for name, c := range map[string]struct {
		clock  uint64
		stored bool
	}{"the other lags, at an equal reading": {1000, false}, "the other has stored the batch, and has yet to time it": {1001, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				leader, other := newFollower(t), newFollower(t)
				other.take(2, 1, 1000)
				time.Sleep(time.Minute)
				leader.take(2, 1, 1000)
				leader.take(4, 2, c.clock)
				if c.stored {
					_, err := other.state.Apply([]*pb.Batch{{Format: shard.BatchFormat, ClockMs: c.clock}}, store.Mark{Index: 4, Term: 2})
					require.NoError(t, err)
				}
				other.offer(leader)
				reading, _ := leader.watch.read()
				require.Equal(t, c.clock, reading)
			})
		})
	}
}

func TestACopyDoesNotHideAGap(t *testing.T) {
	for gap, timed := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			leader, other := newFollower(t), newFollower(t)
			other.take(2, 1, 1000)
			leader.take(2, 1, 1000)
			leader.take(3, 1, 1100)
			time.Sleep(gap)
			mark, data, err := leader.Export()
			require.NoError(t, err)
			require.NoError(t, other.Import(mark, data))
			require.NoError(t, data.Close())
			require.Equal(t, timed, other.offer(leader), "after %v", gap)
		})
	}
}
