package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/schema"
	"github.com/tessel-freight/tessel/internal/core/version"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const withinMS = 1000

func longRelease() *st.Change {
	release := st.Release("c")
	release.ReportWithinMs = withinMS
	return release
}

func acceptedUntil(unixMS int64) *st.Change {
	return &st.Change{Id: "c", Change: &tesselv1.CommitmentChange_Accept{Accept: &tesselv1.Acceptance{ReportBy: at(unixMS)}}}
}

func (r *rig) outside(state tesselv1.CommitmentState) *tesselv1.OutsideReport {
	return &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: r.commitment("c").Release}, State: state}
}

func posted(report *tesselv1.Report) *pb.Command {
	return st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}})
}

func TestNoServerEndsAcceptedWorkWithoutWordOfIt(t *testing.T) {
	r := newRig(t)
	r.refused(refusal.WrongState, r.begin(job, runA, plain("c"), st.Release("c"), acceptedUntil(withinMS)))
	r.ok(r.begin(job, runA, st.Open("c", &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS}), longRelease(), acceptedUntil(withinMS)))
	done := r.outside(fulfilled)
	settled := commitment.OnOutsideReport(r.commitment("c"), done, commitment.KnowsLongActions)
	refuseAll := func(list ...*st.Change) {
		for _, change := range append(list, settled, longRelease(), st.HandBack("c"), st.Settle("c", cancelled, unstarted)) {
			r.refused(refusal.WrongState, r.change(job, change))
		}
	}
	refuseAll(st.Doubt("c"))
	require.Zero(t, r.firedBy(withinMS-1))
	require.Equal(t, 1, r.firedBy(withinMS))
	r.ok(r.take(job, st.Doubt("c")))
	refuseAll()
	r.ok(posted(commitment.FromOutside("c", done)))
	r.ok(r.take(job, settled))
}

func TestAnAcceptanceInTheInboxOutlastsItsRun(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), longRelease()))
	r.ok(r.handOver(""))
	r.ok(posted(&tesselv1.Report{Commitment: "c", Release: r.commitment("c").Release, Outcome: &tesselv1.Report_Accepted{Accepted: new(tesselv1.Acceptance)}}))
	r.ok(st.Fence(runA, false))
	require.Equal(t, tesselv1.CommitmentState_OPEN, r.commitment("c").State)
	require.Zero(t, r.image(job).QuietMs)
	require.Len(t, r.inbox(job), 1)
}

func TestWordThatWaitsForATractorTakesNoRoomAndStillCounts(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), longRelease(), acceptedUntil(withinMS)))
	working := r.outside(tesselv1.CommitmentState_OPEN)
	for wall := int64(500); wall <= 5000; wall += 500 {
		r.firedBy(wall)
		r.apply(st.Batch(r.clock, wall, posted(commitment.FromOutside("c", working))))
	}
	require.Len(t, r.inbox(job), 1)

	// The tractor took the first of them at once, and has been offline since.
	late := acceptedUntil(500 + withinMS)
	late.Token = working.Token
	r.ok(r.take(job, late))
	require.Zero(t, r.firedBy(5000+withinMS-1))
	require.Equal(t, 1, r.firedBy(5000+withinMS))
	r.ok(r.take(job, st.Doubt("c")))
}

func TestATractorOfTheLastReleaseIsGivenOnlyTheItemsThatItCanRead(t *testing.T) {
	for runs, given := range map[uint32]int{schema.FirstScreened: 1, version.Current: 2} {
		r, tractor := newRig(t), hostOf(firstBoot)
		tractor.Version = runs
		r.ok(r.step(job, &entry{Run: firstBoot, Epoch: 1, Begin: &tesselv1.Begin{Host: tractor}, Commitments: changes{plain("c"), st.Release("c")}}))
		r.ok(posted(commitment.FromOutside("c", r.outside(fulfilled))))
		r.ok(st.Wish(job, "c"))
		items := r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: job}}}).GetStanding().Inbox.Items
		require.Len(t, items, given)
		require.NotNil(t, items[given-1].GetCancel())
		require.Len(t, r.inbox(job), 2)
	}
}

func TestAnUpgradedTractorIsGivenTheItemsThatItWentPast(t *testing.T) {
	r := newRig(t)
	boot := func(run, epoch uint64, runs uint32, list ...*st.Change) {
		tractor := hostOf(run)
		tractor.Version = runs
		r.ok(r.step(job, &entry{Run: run, Epoch: epoch, Begin: &tesselv1.Begin{Host: tractor}, Commitments: list}))
	}
	given := func(after uint64) []*tesselv1.InboxItem {
		return r.Query(&pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: job, InboxAfter: after}}}).GetStanding().Inbox.Items
	}
	boot(firstBoot, 1, schema.FirstScreened, plain("c"))
	r.ok(posted(commitment.FromOutside("c", &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: new(tesselv1.Release)}, State: fulfilled})))
	r.ok(st.Wish(job, "c"))
	stocked := given(0)[0].Sequence
	boot(secondBoot, 2, version.Current)
	require.Len(t, given(stocked), 1)
	require.NotNil(t, given(stocked)[0].GetReport().GetOutside())
	require.Len(t, r.inbox(job), 2)
	require.Equal(t, stocked, r.inbox(job)[0].Sequence, "an unsynced step may have taken it")
}

func TestSilenceShowsUntilThereIsWordAndCanBeRuledOn(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), longRelease(), acceptedUntil(withinMS)))
	r.firedBy(withinMS)
	r.ok(r.change(job, commitment.RequestCancel(r.commitment("c"), "operator")))
	require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, r.commitment("c").State)
	ruling := &tesselv1.Ruling{Commitment: "c", Settlement: &tesselv1.Settlement{State: cancelled, Basis: tesselv1.Basis_RULING, By: "operator"}}
	r.ok(st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}}))

	// The tractor had word on board, so the notice is stale. The ruling was accepted, and stands.
	heard := acceptedUntil(5 * withinMS)
	heard.Token = r.outside(tesselv1.CommitmentState_OPEN).Token
	r.ok(r.change(job, heard))
	require.Equal(t, tesselv1.CommitmentState_OPEN, r.commitment("c").State)
	r.ok(r.take(job))
	r.ok(r.take(job, commitment.OnRuling(r.commitment("c"), ruling)))
	require.Equal(t, cancelled, r.commitment("c").State)
}

func TestAnEndingThatWaitsInTheInboxIsNoSilence(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot, plain("c"), longRelease(), acceptedUntil(withinMS)))
	r.ok(posted(commitment.FromOutside("c", r.outside(fulfilled))))
	require.Equal(t, 2, r.firedBy(withinMS), "the report and the notice")
	require.Equal(t, tesselv1.CommitmentState_OPEN, r.commitment("c").State)
}

func TestLargeReportsHaveBoundedRoomInAnInbox(t *testing.T) {
	const fit = limits.InboxBytes / limits.RequestBytes
	r := newRig(t)
	var opened changes
	for i := range fit + 1 {
		release := longRelease()
		release.Id = fmt.Sprint("c", i)
		opened = append(opened, plain(release.Id), release)
	}
	r.ok(r.begin(job, firstBoot, opened...))
	done := func(i, size int) *pb.Command {
		id := fmt.Sprint("c", i)
		return posted(commitment.FromOutside(id, &tesselv1.OutsideReport{Token: &tesselv1.Token{Release: r.commitment(id).Release}, State: fulfilled, Data: make([]byte, size)}))
	}
	for i := range fit {
		r.ok(done(i, limits.RequestBytes))
	}
	r.refused(refusal.InboxFull, done(fit, limits.RequestBytes))
	r.ok(done(0, limits.RequestBytes))
	r.ok(r.take(job))
	r.ok(done(fit, limits.RequestBytes))
	r.ok(done(0, 100))
}

func TestSilenceRunsOutByTheShardsClockWhateverTheWallClocksSay(t *testing.T) {
	const farAhead = 48 * 3600_000
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), longRelease(), acceptedUntil(farAhead)))
	longest := uint64(commitment.LongestSilence(r.commitment("c")).Milliseconds())
	stateAfter := func(ms uint64) tesselv1.CommitmentState {
		r.clock += ms
		r.reopen()
		r.tick()
		return r.commitment("c").State
	}
	const open, inDoubt = tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT
	require.Equal(t, open, stateAfter(withinMS))

	// Word that waits in the inbox begins the wait anew, and so does the step that records it.
	working := r.outside(open)
	r.ok(posted(commitment.FromOutside("c", working)))
	require.Equal(t, open, stateAfter(longest-1))
	renewed := acceptedUntil(farAhead + 1)
	renewed.Token = working.Token
	r.ok(r.take(job, renewed))
	r.ok(st.Fence(runA, false))
	require.Equal(t, open, stateAfter(longest-1))
	require.Equal(t, inDoubt, stateAfter(1))
	require.Len(t, r.inbox(job), 1)

	r.ok(r.begin(job, runB))
	r.ok(r.take(job, st.Doubt("c")))
	r.clock += longest
	require.Zero(t, r.firedBy(2*farAhead))
}

func TestASilenceThatItsDateHasEndedIsNotNoticedAgain(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c"), longRelease(), acceptedUntil(withinMS)))
	require.Equal(t, 1, r.firedBy(withinMS))
	r.ok(r.take(job))
	r.clock += 3600_000
	require.Zero(t, r.firedBy(withinMS))
}
