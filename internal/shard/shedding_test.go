package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// shedStep lets time pass until the shard's next task, and reports whether it had one.
func (r *rig) shedStep() bool {
	next := r.machine.NextTask()
	if next > r.clock+uint64((8*24*time.Hour).Milliseconds()) {
		return false
	}
	r.clock = max(r.clock, next)
	r.tick()
	return true
}

func (r *rig) shedAll() {
	for r.shedStep() {
		r.reopen()
	}
}

// supplied applies a command again with the records that it lacks.
func (r *rig) supplied(command *pb.Command) *pb.Result {
	before, batch := r.tables.digest, st.Batch(r.clock, 0, command)
	lacks := r.apply(batch.CloneVT())[0].Lacks
	require.NotEmpty(r, lacks)
	require.Equal(r, before, r.tables.digest)
	for _, lack := range lacks {
		excerpt, err := shard.Excerpt(r.tables, lack)
		require.NoError(r, err)
		batch.Excerpts = append(batch.Excerpts, excerpt)
	}
	return r.apply(batch)[0]
}

func TestShedCommitmentsReadAsTheirRowsWould(t *testing.T) {
	t.Parallel()
	for seed := range max(min(uint64(propertySeeds)/16, 12), 3) {
		random := rand.New(rand.NewPCG(seed, 6))
		r, rows := busyDay(t, random, []int{0, 380, 450}[seed%3])
		var lists []*tesselv1.ListCommitmentsRequest
		var begun [][]*tesselv1.Commitment
		for more := true; more; more = r.shedStep() {
			for _, q := range someListings() {
				q.Limit = 1 + random.Uint32N(uint32(len(allCommitments(t, rows, q)))-1)
				page := r.Query(st.Commitments(q)).GetCommitments()
				q.PageToken = page.NextPageToken
				lists, begun = append(lists, q), append(begun, page.Commitments)
			}
			r.tick()
			r.reopen()
		}
		for i, q := range lists {
			rest := allCommitments(t, r.tables, q)
			q.PageToken = ""
			require.True(t, slices.EqualFunc(allCommitments(t, rows, q), append(begun[i], rest...), same), "seed %d: rows were shed between the pages of %v", seed, q)
		}
		_, withRows := r.requireReadAs(rows, random)
		require.Zero(t, withRows, "seed %d", seed)
	}
}

func TestAnUpgradedShardShedsInBoundedSteps(t *testing.T) {
	r, _ := busyDay(t, rand.New(rand.NewPCG(1, 7)), 450)
	before := r.tables.writes
	r.tick()
	r.tick()
	require.InDelta(t, 128*4, r.tables.writes-before, 128, "a batch in the same moment sheds no more")
}

func TestALateReportContradictsARulingThatWasShed(t *testing.T) {
	for _, retired := range []bool{false, true} {
		r := newRig(t)
		r.ok(r.begin(job, runA))
		id, release := r.ruledOut()
		after := r.start()
		if r.ok(r.change(job, fulfil(after))); retired {
			r.ok(r.lastStep())
		}
		r.shedAll()
		require.Nil(t, r.supplied(st.Report(job, id, release, cancelled)).Refusal)
		require.Nil(t, r.supplied(st.Rule(job, id, cancelled)).Refusal)
		require.Contains(t, r.supplied(st.Wish(job, id)).Refusal.Reason, "CANCELLED")
		require.EqualValues(t, refusal.NotFound, r.supplied(st.Wish(job, "none")).Refusal.Code)
		require.False(t, r.hasRowOf(id), "none of that was news")

		require.Nil(t, r.supplied(st.Report(job, id, release, fulfilled)).Refusal)
		if r.shedStep(); !retired { // The row stays while the report waits.
			r.ok(r.take(job, st.Contradict(id, fulfilled, byReport)))
		}
		r.shedAll()
		listed := allCommitments(t, r.tables, new(tesselv1.ListCommitmentsRequest))
		require.True(t, slices.EqualFunc([]*tesselv1.Commitment{r.commitment(id), r.commitment(after)}, listed, same))
		require.Equal(t, fulfilled, listed[0].Contradiction.GetState())
	}
}

func TestATractorThatIsBackAfterWeeksContradictsARulingThatWasShed(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	id := r.start()
	offline := r.upload(&entry{Commitments: changes{fulfil(id)}})
	r.ok(st.Fence(firstBoot, true))
	r.ok(r.begin(job, runA))
	r.ok(r.take(job, st.Doubt(id)))
	r.ok(st.Rule(job, id, cancelled))
	r.ok(r.take(job, st.Settle(id, cancelled, byRuling)))
	r.shedAll()
	require.False(t, r.hasRowOf(id))
	require.True(t, r.supplied(offline).Listed)
	r.ok(r.take(job, st.Contradict(id, fulfilled, byReport)))
}

func TestAStepContradictsARulingThatWasShed(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	id, _ := r.ruledOut()
	r.shedAll()
	require.EqualValues(t, refusal.WrongState, r.supplied(r.change(job, st.Release(id))).Refusal.GetCode())
	require.Nil(t, r.supplied(r.change(job, st.Contradict(id, fulfilled, byLookup))).Refusal)
	r.shedAll()
	require.Equal(t, fulfilled, r.commitment(id).Contradiction.GetState())
}

func TestACommitmentIsNotShedBeforeItsHandlerHasSucceeded(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	failed := fulfil(r.start())
	failed.HandlerFailure = "a bug"
	r.ok(r.change(job, failed))
	r.clock += uint64((30 * 24 * time.Hour).Milliseconds())
	r.tick()
	r.ok(r.take(job, &st.Change{Id: failed.Id, Change: &tesselv1.CommitmentChange_HandlerRetried{HandlerRetried: true}}))
	want := r.commitment(failed.Id)
	r.shedAll()
	require.False(t, r.hasRowOf(failed.Id))
	require.True(t, same(want, r.commitment(failed.Id)))
}

func TestASlowCommitmentIsReadFromItsCardAndAQuickOneIsNeverSaidToBeMissing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	slow := r.start()
	for hour := range int64(1100) {
		r.ok(r.step(job, &entry{Time: timestamppb.New(time.Unix(3600*hour, 0))}))
	}
	r.ok(r.change(job, fulfil(slow)))
	quick, _ := r.ruledOut()
	want := allCommitments(t, r.tables, new(tesselv1.ListCommitmentsRequest))
	r.shedAll()
	require.True(t, slices.EqualFunc(want, allCommitments(t, &rationed{r.tables, 12}, new(tesselv1.ListCommitmentsRequest)), same))

	away := &rationed{memory: r.tables}
	answer, err := shard.Query(away, askCommitment(job, slow))
	require.NoError(t, err)
	require.True(t, same(want[0], answer.GetCommitment()))
	for _, q := range []*pb.Query{askCommitment(job, quick), st.Commitments(&tesselv1.ListCommitmentsRequest{Key: "site/c/" + quick, States: []tesselv1.CommitmentState{cancelled}})} {
		_, err := shard.Query(away, q)
		require.ErrorAs(t, err, new(*shard.SealedError))
	}
}

func TestLargeCommitmentsAreShedAFewAtATime(t *testing.T) {
	const count = 40
	for _, format := range []uint32{4, 5} {
		r := newRig(t)
		do := func(command *pb.Command) {
			batch := st.Batch(0, 0, command)
			batch.Format = format
			require.Nil(t, r.apply(batch)[0].Refusal)
		}
		do(r.begin(job, runA))
		for i := range count {
			id := fmt.Sprint("c", i)
			do(r.change(job, st.Open(id, &tesselv1.Promise{Action: "act", Data: make([]byte, 60<<10)}), st.Release(id)))
			do(r.change(job, fulfil(id)))
		}
		want, steps := allCommitments(t, r.tables, new(tesselv1.ListCommitmentsRequest)), 0
		for r.tick(); r.shedStep(); steps++ {
			r.reopen()
		}
		require.GreaterOrEqual(t, steps, count/6, "format %d", format)
		for _, c := range want {
			require.True(t, same(c, r.commitment(c.Id)))
		}

		keyStep := func(step *pb.KeyStep) { r.ok(&pb.Command{Command: &pb.Command_KeyStep{KeyStep: step}}) }
		keyStep(&pb.KeyStep{Step: &pb.KeyStep_Cut{Cut: &pb.KeyCut{Id: 1}}})
		for steps = 0; r.machine.KeyGenerations().Sheds(); steps++ {
			keyStep(&pb.KeyStep{Step: &pb.KeyStep_Shed{Shed: true}})
		}
		require.GreaterOrEqual(t, steps, count/2, "cards from before the first cut")
		require.Greater(t, r.machine.KeyGenerations().Rows, uint64(count*60<<10/128), "each has a card, which counts by its weight")
	}
}
