package shard_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// handled returns a shard in which a subject has handled one request.
func handled(t *testing.T, name string) *rig {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.handle(job, &tesselv1.RequestID{Name: name}, "x", 0))
	return r
}

func TestAnySliceShowsThatAReplicaWroteSomethingElse(t *testing.T) {
	nothing := &pb.Bookmark{Row: []byte("z")}
	for _, slice := range []*pb.Slice{{}, {From: nothing, To: nothing}} {
		sum := func(name string) uint64 {
			digest, err := shard.Digest(handled(t, name).tables, slice)
			require.NoError(t, err)
			return digest.Sum
		}
		require.Equal(t, sum("right"), sum("right"))
		require.NotEqual(t, sum("right"), sum("wrong"))
	}
}

func TestAnEntryThatChangedAfterItWasSavedIsNeitherReadNorReplayed(t *testing.T) {
	r := handled(t, "right")
	links := r.tables.journals[job]
	links[1].Entry = bytes.Replace(links[1].Entry, []byte("right"), []byte("wrong"), 1)
	for _, q := range []*pb.Query{
		{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: job}}},
		{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: job, After: 1, AfterHash: links[0].Hash[:]}}},
		{Query: &pb.Query_Journal{Journal: &tesselv1.ReadJournalRequest{Subject: job, After: 1}}},
		{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: "right"}}},
		{Query: &pb.Query_Recall{Recall: &pb.Recall{Subject: job, After: 1, Through: 2}}},
		{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: job}}},
		{Query: &pb.Query_Load{Load: &pb.Load{Subject: job}}},
		{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, EventsOnly: true, After: 1, AfterHash: links[0].Hash[:]}}},
	} {
		_, err := shard.Query(r.tables, q)
		require.ErrorIs(t, err, shard.ErrBrokenChain, q)
	}
	_, err := shard.Excerpt(r.tables, &pb.Excerpt{Subject: job, First: 2, Count: 1})
	require.ErrorIs(t, err, shard.ErrBrokenChain)
	require.True(t, shard.IsUnread(r.do(r.handle(job, &tesselv1.RequestID{Name: "right"}, "x", 0)).Receipt), "a retry's receipt")
}

func TestARowThatChangedAfterItWasWrittenGivesNoWrongAnswer(t *testing.T) {
	r := handled(t, "right")
	for _, key := range r.tables.between([]byte("r"), []byte("s")) {
		r.tables.Put(bytes.Replace([]byte(key), []byte("right"), []byte("wrong"), 1), r.tables.rows[key])
	}
	answer, _ := shard.Query(r.tables, &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: job, RequestId: "wrong"}}})
	require.Nil(t, answer.GetOutcome().GetReceipt(), "nobody sent it")
}

func TestAnUpgradeWithWaitingMessagesLeavesEveryReplicaTheSameTrail(t *testing.T) {
	runningSums := map[string]bool{}
	for range 10 {
		u := &upgraded{newRig(t), shard.FirstFormat}
		u.do(u.begin(job, runA))
		for i := range 20 {
			u.do(u.send(fmt.Sprint(idleDock, i), 1+i%5, 1))
		}
		u.format = 4
		u.do(u.send(idleDock, 1, 1))
		runningSums[string(u.tables.rows[runningSumKey])] = true
	}
	require.Len(t, runningSums, 1)
}

func TestAJournalThatIsShorterThanTheLeadersDiffersAndIsNotBroken(t *testing.T) {
	leader, follower := handled(t, "right"), handled(t, "right")
	follower.tables.journals[job] = follower.tables.journals[job][:1]
	nothing := &pb.Bookmark{Row: []byte("z")}
	slice := &pb.Slice{From: nothing, To: nothing, Stretches: []*pb.Stretch{{Subject: job, Through: 2}}}
	longer, err := shard.Digest(leader.tables, slice)
	require.NoError(t, err)
	shorter, err := shard.Digest(follower.tables, slice)
	require.NoError(t, err)
	require.NotEqual(t, longer.Sum, shorter.Sum)
	require.Empty(t, shorter.Broken, "two such replicas could not outvote the leader")
}
