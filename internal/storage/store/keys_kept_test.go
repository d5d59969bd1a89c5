package store

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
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
		_, wrong := leader.RunningSum()
		_, sound := follower.RunningSum()
		require.NotEqual(t, sound, wrong, "alone: %v", alone)
	}
}

// A second replica with its files has another running checksum, as above. This one lacks them as it applies, and so has the same.
func TestALeaderThatMisreadsItsSealedKeysTwiceGrantsNoUsedOne(t *testing.T) {
	leader, second := keyedPair(t, false)
	second.replay(leader.log)
	require.NoError(t, second.Flush())
	sound := keySealer{open(t, vfs.NewMem())}
	sound.replay(leader.log)
	require.NoError(t, sound.Flush())
	for _, file := range leader.Segments() {
		require.NoError(t, leader.store.Segments().Remove(file))
		require.NoError(t, second.store.Segments().Remove(file))
	}
	claim := claimOf(1, "second")
	again := st.Batch(0, 0, st.Claims(claim))
	again.Findings = []*pb.Finding{{CutId: leader.KeyGenerations().SealedID}}
	require.Contains(t, leader.Do(again, false).Granted, true, "the leader should be misled")
	second.replay(leader.log)
	require.GreaterOrEqual(t, second.ChecksFindingsAfter(), leader.Mark().Index, "it would confirm the batch")

	// The claim comes again by itself, and both now have a live row for it.
	claimant := &pb.KeyHolder{Key: claim.Key, Subject: claim.From, Commitment: claim.Commitment}
	_, err := second.MayHold(t.Context(), claimant)
	require.Error(t, err)
	second.store.SetSources(func(segment.Info) []segment.Source { return []segment.Source{sound.store.Segments()} })
	may, err := second.MayHold(t.Context(), claimant)
	require.NoError(t, err)
	require.False(t, may, "granted twice")
}

func TestASecondReplicaConfirmsAKeyThatIsNewOrKeptOrWasGivenUp(t *testing.T) {
	s := keySealer{open(t, vfs.NewMem())}
	mayHold := func(key int, id string) bool {
		claim := claimOf(key, id)
		may, err := s.MayHold(t.Context(), &pb.KeyHolder{Key: claim.Key, Subject: claim.From, Commitment: claim.Commitment})
		require.NoError(t, err)
		return may
	}
	s.supplied(claimAlone(1, "first"))
	require.True(t, mayHold(1, "first"))
	s.sealAll()
	require.True(t, mayHold(1, "first"))
	require.True(t, mayHold(2, "second"))
	require.False(t, mayHold(1, "second"))
	first := claimOf(1, "first")
	unclaim := first.Front()
	unclaim.OutboxItems[0].Position++
	unclaim.OutboxItems[0].Content = &pb.OutboxItem_Unclaim{Unclaim: first.Commitment}
	s.supplied(st.Batch(0, 0, st.Deliver(unclaim)))
	require.True(t, mayHold(1, "second"))
	s.supplied(claimAlone(1, "second"))
	s.sealAll()
	require.True(t, mayHold(1, "second"))
	require.False(t, mayHold(1, "third"))
}

func TestAReplicaWithItsDigestsChecksEveryBatchOfClaims(t *testing.T) {
	leader, second := keyedPair(t, false)
	second.replay(leader.log)
	require.NoError(t, second.Flush())
	checked := second.ChecksFindingsAfter()
	fresh := st.Batch(0, 0, st.Claims(claimOf(9, "first")))
	fresh.Findings = []*pb.Finding{{CutId: leader.KeyGenerations().SealedID}}
	require.Equal(t, []bool{true}, leader.Do(fresh, false).Granted)
	second.replay(leader.log)
	require.Equal(t, checked, second.ChecksFindingsAfter())
}
