package store

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// keyedPair returns a leader that has sealed three keys, and a follower that stopped with the first in its rows.
func keyedPair(t *testing.T, cut bool) (leader, follower keySealer) {
	leader, follower = keySealer{open(t, vfs.NewMem())}, keySealer{open(t, vfs.NewMem())}
	leader.cut()
	if leader.supplied(claimAlone(0, "first")); cut {
		leader.cut()
	}
	follower.replay(leader.log)
	require.NoError(t, follower.Flush())
	for key := range 2 {
		leader.supplied(claimAlone(1+key, "first"))
		leader.sealAll()
	}
	return leader, follower
}

func TestAReplicaThatReplaysSealsMakesTheirFilesBeforeItDropsTheRows(t *testing.T) {
	leader, follower := keyedPair(t, false)
	follower.replay(leader.log)
	require.NoError(t, follower.Flush())
	require.ElementsMatch(t, leader.Segments(), follower.store.Segments().Of(shardID))
	require.NotContains(t, fmt.Sprint(follower.content()), "key-")
}

func TestACopyReplacesKeysOnlyOnceTheirFileIsHere(t *testing.T) {
	for _, cut := range []bool{false, true} {
		leader, follower := keyedPair(t, cut)
		if !cut { // Otherwise it can make the file by itself.
			follower.store.SetSources(func(segment.Info) []segment.Source { return []segment.Source{leader.store.Segments()} })
		}
		mark, stream := leader.export()
		require.NoError(t, follower.Import(mark, bytes.NewReader(stream)))
		require.True(t, follower.store.Segments().Has(leader.History().After(shard.KeysLevel, 0, 1)[0]))
	}
}

// countedArchive has nothing.
type countedArchive struct{ asked int }

func (*countedArchive) Suspect(segment.Info, error) {}

func (a *countedArchive) ReadAt(context.Context, segment.Info, []byte, int64) error {
	a.asked++
	return segment.ErrUnavailable
}

func TestACopyWaitsForNoKeysInTheArchive(t *testing.T) {
	leader, follower := keyedPair(t, false)
	archive := new(countedArchive)
	follower.store.SetSources(func(segment.Info) []segment.Source { return []segment.Source{archive} })
	mark, stream := leader.export()
	require.NoError(t, follower.Import(mark, bytes.NewReader(stream)))
	require.Zero(t, archive.asked)
}

func TestALeaderThatMisreadsItsSealedKeysGrantsNoUsedOne(t *testing.T) {
	s := keySealer{open(t, vfs.NewMem())}
	s.supplied(claimAlone(1, "first"))
	s.sealAll()
	again := st.Batch(0, 0, st.Claims(claimOf(1, "second")))
	again.Findings = []*pb.Finding{{CutId: s.KeyGenerations().SealedID}}
	require.NotContains(t, s.Do(again, false).Granted, true, "granted twice")
}

func TestTheTrailsShowALeaderThatMisreadItsSealedKeys(t *testing.T) {
	for _, alone := range []bool{false, true} {
		leader, follower := keyedPair(t, false)
		follower.replay(leader.log)
		require.NoError(t, follower.Flush())
		again := st.Batch(0, 0, st.Claims(claimOf(1, "second")))
		again.Findings = []*pb.Finding{{CutId: leader.KeyGenerations().SealedID}}
		if alone {
			again = claimAlone(1, "second")
			again.Excerpts = leader.Do(claimAlone(1, "second"), false).Lacks // Each says that there is no row.
		}
		for _, file := range leader.Segments() {
			require.NoError(t, leader.store.Segments().Remove(file))
		}
		leader.Do(again, false)
		follower.replay(leader.log)
		_, wrong := leader.Trail()
		_, sound := follower.Trail()
		require.NotEqual(t, sound, wrong, "alone: %v", alone)
	}
}

func TestALeaderThatMisreadsItsSealedKeysTwiceGrantsNoUsedOne(t *testing.T) {
	knownbug.Expect(t, "granted twice")
	s := keySealer{open(t, vfs.NewMem())}
	s.supplied(claimAlone(1, "first"))
	s.sealAll()
	again := st.Batch(0, 0, st.Claims(claimOf(1, "second")))
	again.Findings = []*pb.Finding{{CutId: s.KeyGenerations().SealedID}}
	for _, file := range s.Segments() { // So it does not find the key as it applies either.
		require.NoError(t, s.store.Segments().Remove(file))
	}
	require.NotContains(t, s.Do(again, false).Granted, true, "granted twice")
}
