package edge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

const rejected = tesselv1.Status_REJECTED

func TestATractorThatWasTakenOverMergesNothing(t *testing.T) {
	for name, reboots := range map[string]bool{"in one run": false, "across a reboot": true} {
		t.Run(name, func(t *testing.T) { inYard(t, 21, func(t *testing.T, y *yard) { workThroughATakeover(t, y, reboots) }) })
	}
}

func workThroughATakeover(t *testing.T, y *yard, reboots bool) {
	tr := y.tractor("t1")
	done, unstarted := tr.released("done offline"), tr.released("unstarted")
	tr.goOffline()
	tr.takeOver()
	require.Equal(t, inDoubt, tr.commitment(done).State)
	ashore := tr.call("ashore", &tesselv1.Call{Target: "crane", Data: []byte("ashore")}).Commitments[0]

	before := tr.Status().Position
	y.crane.set(func() { y.crane.early["done offline"] = false })
	y.await("the job is settled on board", func() bool { return tr.Status().Position > before })
	lost := tr.recordMany(provisional, "lost", 400)
	opened := tr.promise(provisional, "opened offline")
	if reboots {
		tr.reboot()
	}
	verdicts := make(chan *tesselv1.Receipt, 2)
	tr.Track(tr.request("last"), func(receipt *tesselv1.Receipt) { verdicts <- receipt })
	last := <-verdicts
	time.Sleep(10 * time.Second)
	require.Zero(t, y.crane.started("ashore"), "the successor waits while the tractor may still act")

	tr.heal()
	require.Equal(t, rejected, (<-verdicts).Status)
	verdict, err := tr.Await(y.ctx, last)
	require.NoError(t, err)
	require.Equal(t, rejected, verdict.Status)
	outcome, err := tr.onBoard().API().GetOutcome(y.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "lost7"})
	require.NoError(t, err)
	require.Equal(t, rejected, outcome.Status)

	require.Equal(t, tesselv1.Basis_REPORT, tr.awaitState(done, fulfilled).Settlement.Basis)
	require.Equal(t, tesselv1.Basis_UNSTARTED, tr.awaitState(opened, cancelled).Settlement.Basis)
	tr.awaitState(ashore, fulfilled)
	started := map[string]int{"done offline": 1, "ashore": 1}
	if reboots {
		require.Equal(t, inDoubt, tr.commitment(unstarted).State, "a missing record is no evidence")
	} else {
		tr.finishOnceHandedBack(t, unstarted, "unstarted")
		started["unstarted"] = 1
	}
	tr.awaitAshore()
	require.Equal(t, []string{"done offline", "unstarted", "ashore"}, tr.events())
	require.Equal(t, slices.Concat(lost, []string{"opened offline", "last"}), tr.rejectedEvents())
	require.Equal(t, started, y.crane.starts)
	listed, err := y.client.API().ListCommitments(y.ctx, &tesselv1.ListCommitmentsRequest{Subject: tr.subject})
	require.NoError(t, err)
	require.Len(t, listed.Commitments, 4)

	tr.reboot()
	time.Sleep(5 * time.Second)
	require.False(t, tr.Status().Holds, "it never takes the subject back by itself")
	tr.undock()
	tr.awaitHolding().record(saved, "lost7")
	require.Equal(t, `{"events":5}`, string(tr.appendJSON().Data))
}

func TestAnIdleTractorLearnsOfItsTakeover(t *testing.T) {
	inYard(t, 22, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job := tr.released("job")
		tr.takeOver()
		tr.awaitAshore()
		tr.finishOnceHandedBack(t, job, "job")
		tr.awaitState(tr.promise(saved, "next"), fulfilled)
		require.Empty(t, tr.rejectedEvents())
	})
}

func TestARolledBackDiskLosesOnlyWhatFollowsTheFork(t *testing.T) {
	inYard(t, 23, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job := tr.released("job")
		tr.goOffline()
		want := append([]string{"job"}, tr.recordMany(provisional, "on both", 5)...)
		old := tr.copyDisk()
		tr.heal()
		y.crane.set(func() { y.crane.early["job"] = false })
		tr.awaitState(job, fulfilled)
		want = append(want, tr.recordMany(saved, "after the copy", 5)...)

		tr.cut()
		tr.kill()
		tr.disk = old
		forked := tr.start().recordMany(provisional, "forked", 20)
		tr.heal()
		tr.awaitHolding()
		require.Equal(t, forked, tr.rejectedEvents())
		require.Equal(t, want, tr.events())
		require.Equal(t, 1, y.crane.started("job"))
		tr.goOffline()
		require.Equal(t, `{"events":12}`, string(tr.appendJSON().Data))
		tr.record(saved, "after the copy3")
		tr.record(provisional, "forked3")
	})
}

func TestAWipedTractorTakesOverFromItsSilentRun(t *testing.T) {
	inYard(t, 24, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		tr.lease = 20 * time.Second
		tr.start().awaitHolding()
		want := tr.recordMany(saved, "kept", 300)
		job, _ := tr.underWay("job")
		tr.kill()
		died := time.Now()
		tr.disk = vfs.NewCrashableMem()
		tr.start().awaitHolding()
		require.Equal(t, append(want, "job"), tr.events())
		require.Equal(t, inDoubt, tr.commitment(job).State)

		tr.awaitState(tr.promise(saved, "next"), fulfilled)
		require.Greater(t, time.Since(died), tr.lease-time.Second, "an empty disk cannot vouch that the earlier run has stopped")
		require.Equal(t, map[string]int{"job": 1, "next": 1}, y.crane.starts)
		require.Equal(t, `{"events":303}`, string(tr.appendJSON().Data))
	})
}

func TestAnOperatorCanVouchForAWipedTractor(t *testing.T) {
	inYard(t, 27, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.released("job")
		tr.kill()
		tr.disk = vfs.NewCrashableMem()
		next := tr.start().awaitHolding().promise(saved, "next")
		time.Sleep(5 * time.Second)
		require.Zero(t, y.crane.started("next"))
		_, err := y.client.Admin().TakeOverSubject(y.ctx, &tesselv1.TakeOverSubjectRequest{Subject: tr.subject, Stopped: true})
		require.NoError(t, err)
		tr.awaitState(next, fulfilled)
	})
}

func (tr *tractor) clone() *tractor {
	twin := tr.park(tr.name)
	twin.machine, twin.disk, twin.lease = tr.machine+"-clone", tr.copyDisk(), tr.lease
	return twin
}

func TestACloneThatIsBehindStandsBy(t *testing.T) {
	inYard(t, 25, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		twin := tr.clone()
		want := tr.recordMany(saved, "original", 3)
		twin.cut()
		forked := twin.start().recordMany(provisional, "clone", 3)
		twin.heal()
		time.Sleep(15 * time.Second)
		require.Equal(t, forked, tr.rejectedEvents())

		tr.goOffline()
		want = append(want, tr.recordMany(provisional, "in the lanes", 3)...)
		time.Sleep(10 * time.Second)
		require.False(t, twin.Status().Holds, "the silent run is not an earlier one")
		tr.heal()
		require.Equal(t, want, tr.awaitHolding().events())
	})
}

func TestACloneThatExtendsTheHeadOustsTheOriginal(t *testing.T) {
	inYard(t, 26, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		job := tr.released("job")
		tr.goOffline()
		twin := tr.clone().start().awaitHolding()
		next := twin.promise(saved, "next")
		forked := tr.recordMany(provisional, "original", 3)
		y.crane.set(func() { y.crane.early["job"] = false })
		time.Sleep(10 * time.Second)
		require.Equal(t, map[string]int{"job": 1}, y.crane.starts, "the clone waits while the original may still act")

		tr.heal()
		tr.awaitState(job, fulfilled)
		tr.awaitState(next, fulfilled)
		require.Equal(t, forked, tr.rejectedEvents())
		twin.kill()
		tr.reboot()
		time.Sleep(15 * time.Second)
		require.False(t, tr.Status().Holds, "it was fenced")
		require.Equal(t, []string{"job", "next"}, tr.events())
		require.Equal(t, map[string]int{"job": 1, "next": 1}, y.crane.starts)
	})
}

func TestARequestThatWasSavedWhenSentAgainIsNotCalledRejected(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.goOffline()
		tr.record(provisional, "named")
		tr.mustSend(tr.inLane("first", 1))
		tr.takeOver()
		tr.heal()
		tr.awaitAshore()
		verdict, err := tr.lookUp("named")
		require.NoError(t, err)
		require.Equal(t, rejected, verdict.Status)

		tr.record(tesselv1.Status_SAVED, "named")
		tr.mustSend(tr.inLane("first", 1))
		tr.mustSend(tr.inLane("second", 2))
		verdict, err = tr.ownAPI().GetOutcome(tr.ctx, &tesselv1.GetOutcomeRequest{Subject: tr.subject, RequestId: "lane", Sequence: 1})
		require.ErrorContains(t, err, "has gone on past", "%v", verdict)
		tr.goOffline()
		verdict, err = tr.lookUp("named")
		require.True(t, refusal.Is(err, refusal.Offline), "%v, %v", verdict, err)
	})
}
