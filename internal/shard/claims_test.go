package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestABatchOfClaimsGrantsOnlyFreeKeysAndDeniesNone(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, keyed("c", "k"), keyed("e", "free")))
	r.ok(r.begin(other, runB, keyed("d", "k")))
	batch := st.Claims(shard.LoneClaim{From: job, Key: "k", Commitment: "c"}, shard.LoneClaim{From: other, Key: "k", Commitment: "d"}, shard.LoneClaim{From: job, Key: "free", Commitment: "e"})
	require.Equal(t, []bool{true, false, true}, r.ok(batch).Granted)
	require.Equal(t, []bool{false, false, false}, r.idle(batch).Granted, "only a first grant may start a call")

	r.ok(r.change(job, st.Settle("c", cancelled, unstarted), st.Settle("e", cancelled, unstarted)))
	r.carry()
	require.True(t, r.verdict(other, "d").Granted)
	require.Equal(t, []bool{false, false, false}, r.idle(batch).Granted, "a late repeat takes no key that was given up")
}

func TestAMalformedBatchOfClaimsTakesNoKey(t *testing.T) {
	r, sound := newRig(t), shard.LoneClaim{From: job, Key: "k", Commitment: "c"}
	for _, bad := range []shard.LoneClaim{{From: job, Key: "k\x00", Commitment: "c"}, {From: "job", Key: "j", Commitment: "c"}, {From: job, Key: "j"}} {
		r.refused(refusal.Invalid, st.Claims(sound, bad))
	}
	uneven := st.Claims(sound)
	uneven.GetClaims().Subjects = nil
	r.refused(refusal.Invalid, uneven)
	require.NotNil(t, shard.Screen(pb.Encode(st.Claims(sound)), 4), "it must wait for the finish")
}

func (r *rig) grant(id string) *pb.Command {
	step := r.change(job, st.Grant(id))
	step.GetStep().Granted = id
	return step
}

func TestAClaimThatIsGrantedInTimeNeverHasARow(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<20)
	queued := func() []string { return d.tables.between([]byte("q"), []byte("r")) }
	r.ok(r.begin(job, runA, keyed("c", "k"), keyed("d", "j")))
	require.Equal(t, []shard.LoneClaim{{From: job, Key: "k", Commitment: "c", Position: 1}, {From: job, Key: "j", Commitment: "d", Position: 1, Index: 1}}, r.last.Claims)
	require.True(t, same(r.fronts()[1], r.last.Claims[0].Front()))
	r.ok(r.grant("c"))
	d.follow(r)
	require.Empty(t, queued())
	require.NoError(t, d.machine.WriteBack(d.tables, shard.Scope{Subject: job}))
	require.Len(t, queued(), 1)
}

func TestWhatJoinsAClaimInItsQueueIsReported(t *testing.T) {
	for _, behind := range []*st.Change{st.Settle("c", cancelled, unstarted), keyed("d", "k")} {
		r := newRig(t)
		r.ok(r.begin(job, runA, keyed("c", "k")))
		require.Empty(t, r.last.Outgoing)
		r.ok(r.change(job, behind))
		require.Empty(t, r.last.Claims)
		require.Equal(t, []shard.Queue{{From: job, Key: "k"}}, r.last.Outgoing)
	}
}

func TestABacklogOfClaimsIsWritten(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<30)
	var log [][]byte
	for n, count := range []int{600, 100} {
		var opens changes
		for i := range count {
			opens = append(opens, keyed(fmt.Sprint("c", i), fmt.Sprint("k", i)))
		}
		for s := range 1 + 45*n {
			log = append(log, pb.Encode(st.Batch(0, 0, r.begin(fmt.Sprint(job, n, "-", s), runA, opens...))))
		}
		d.catchUp(log)
		require.Greater(t, len(d.tables.between([]byte("q"), []byte("r"))), 100+4000*n)
	}
	requireWritingBackChangesNothing(t, log[:3], rand.New(rand.NewPCG(1, 1)))
}

func TestAHostOfVersionSixIsGivenTheVerdictOnItsKey(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, keyed("c", "k")))
	r.carry()
	item := r.inbox(job)[0]
	require.True(t, item.GetVerdict().Unstarted)
	require.Empty(t, schema.ForHost(item, 6).Newer(pb.Encode(item)), "its commitment would wait for ever")
}

func TestATractorOfVersionSixIsNotGivenAReleaseThatAwaitsItsKey(t *testing.T) {
	r := newRig(t)
	newer := func(tractor uint32) string {
		return r.Query(&pb.Query{Query: &pb.Query_Needs{Needs: &pb.GetNeeds{Subject: job, OfVersion: tractor}}}).GetNeeds().GetNewer()
	}
	r.ok(r.begin(job, runA, keyed("waits", "j")))
	require.Empty(t, newer(6))

	r.ok(r.change(job, keyed("c", "k"), st.Release("c")))
	require.EqualValues(t, 7, schema.Since(protoreflect.FullName(newer(6))), "it could not record a denial")
	require.Empty(t, newer(7))

	r.ok(r.grant("c"))
	require.Empty(t, newer(6))
}

func TestARestoredShardKnowsTheFirstGrantsOfLaterClaims(t *testing.T) {
	const era = 1000
	r := newRig(t)
	rule := func(ruling *pb.LossRuling) {
		ruling.UnixMs, ruling.By, ruling.Reason = era, "ops", "I asked"
		r.ok(&pb.Command{Command: &pb.Command_LossRuling{LossRuling: ruling}})
	}
	proves := func(key string, claimsEra uint64) bool {
		front := (&shard.LoneClaim{From: job, Key: key, Commitment: key, Position: 1}).Front()
		front.OutboxItems[0].Era = claimsEra
		return r.ok(st.Deliver(front)).Delivered.Verdicts[0].Unstarted
	}
	r.restore(era, 100)
	require.False(t, proves("while the loss is open", era))
	rule(&pb.LossRuling{Ruling: &pb.LossRuling_Close{Close: true}})
	require.True(t, proves("new", era))
	require.True(t, r.ok(st.Claims(shard.LoneClaim{From: job, Key: "batched", Commitment: "c"})).FirstGrants)
	require.False(t, proves("from the backup", 0), "lost steps may have granted it")
	rule(&pb.LossRuling{Ruling: &pb.LossRuling_WriteOff{WriteOff: &pb.WriteOff{Lost: []*tesselv1.LostFiles{{What: &tesselv1.LostFiles_KeysFile{KeysFile: "a file"}}}}}})
	require.False(t, proves("after a write-off", era))
}
