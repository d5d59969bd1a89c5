package shard_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const (
	job   = "site/job/1"
	other = "site/job/2"

	// Runs from firstBoot up are those of one tractor; the others are servers'.
	runA, runB, runC      = 1, 2, 3
	firstBoot, secondBoot = 100, 101
	leaseMS, barrierMS    = 1000, 1010

	open      = tesselv1.CommitmentState_OPEN
	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
	inDoubt   = tesselv1.CommitmentState_IN_DOUBT

	byReport  = tesselv1.Basis_REPORT
	byLookup  = tesselv1.Basis_LOOKUP
	byRuling  = tesselv1.Basis_RULING
	unstarted = tesselv1.Basis_UNSTARTED
)

type (
	entry   = tesselv1.Entry
	changes = []*st.Change
)

func hostOf(run uint64) *tesselv1.Host {
	if run >= firstBoot {
		return &tesselv1.Host{Name: "tractor", Class: tesselv1.HostClass_TRACTOR, Boot: run, LeaseMs: leaseMS}
	}
	return &tesselv1.Host{Name: fmt.Sprint("s", run), Class: tesselv1.HostClass_SERVER, Boot: run, LeaseMs: leaseMS}
}

// rig is one shard in memory. It checks that no refused command changes anything.
type rig struct {
	testing.TB
	tables     *memory
	machine    *shard.Machine
	cacheBytes int
	clock      uint64
	wall       int64
	last       shard.Applied
	// log has its batches, until logBytes is over mostLogBytes.
	log      [][]byte
	logBytes int
}

const mostLogBytes = 16 << 10

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, tables: newMemory(), cacheBytes: 1 << 30}
	r.reopen()
	t.Cleanup(func() {
		if !t.Failed() {
			requireWritingBackChangesNothing(t, r.log, rand.New(rand.NewPCG(uint64(len(r.log)), 4)))
		}
	})
	return r
}

func (r *rig) reopen() {
	var err error
	r.machine, err = shard.Open(r.tables)
	require.NoError(r, err)
}

func (r *rig) apply(batch *pb.Batch) []*pb.Result {
	if r.logBytes += batch.SizeVT(); r.logBytes <= mostLogBytes {
		r.log = append(r.log, pb.Encode(batch))
	}
	var err error
	r.last, err = r.machine.Apply(r.tables, []*pb.Batch{batch}, r.cacheBytes)
	require.NoError(r, err)
	// Whatever still points into the batch now shows.
	for _, command := range batch.Commands {
		clear(command)
	}
	return r.last.Results[0]
}

func (r *rig) tick() { r.apply(st.Batch(r.clock, r.wall)) }

func (r *rig) Do(batch *pb.Batch, repeat bool) *pb.Result {
	r.Helper()
	// The batch is split into its clock, its command and its alarms, in that order,
	// so that the command's writes can be told apart.
	alarms := st.Batch(0, batch.WallUnixMs)
	batch.WallUnixMs = math.MinInt64
	r.apply(st.Batch(batch.ClockMs, batch.WallUnixMs))
	var command pb.Command
	_ = command.UnmarshalVT(batch.Commands[0])
	before, writes, runningSum := r.tables.digest, r.tables.writes, r.tables.rows[runningSumKey]
	result := r.apply(batch)[0]
	if result.GetVerdict() != pb.Verdict_ACCEPTED {
		require.Equal(r, writes, r.tables.writes, "a refused command wrote")
	}
	trailed := !bytes.Equal(runningSum, r.tables.rows[runningSumKey])
	require.Equal(r, r.tables.writes > writes && shard.LeavesRunningSum(batch.Format), trailed, "the trail must move when something is written, and only then: %v", &command)
	// A report, ruling or wish that a holder took and ignored may be posted again.
	if note := command.GetPost() != nil && command.GetPost().Item.GetRequest() == nil; repeat && !note {
		require.Equal(r, before, r.tables.digest, "a repeat changed the state: %v", &command)
		// A takeover saves its subject's head again, as it was.
		require.False(r, trailed && command.GetTakeover() == nil, "a repeat left a trail: %v", &command)
	}
	applied := r.last
	r.apply(alarms)
	r.last = applied
	return result
}

func (r *rig) Query(q *pb.Query) *pb.Answer {
	answer, err := shard.Query(r.tables, q)
	require.NoError(r, err)
	return answer
}

func (r *rig) Pending(after string, limit int) ([]string, error) {
	return shard.Pending(r.tables, after, limit)
}

func (r *rig) Outgoing(after *pb.OutboxItems, limit int) ([]*pb.OutboxItems, error) {
	return shard.Outgoing(r.tables, after, limit)
}

func (r *rig) do(command *pb.Command) *pb.Result {
	r.Helper()
	return r.Do(st.Batch(r.clock, r.wall, command), false)
}

func (r *rig) expect(want pb.Verdict, command *pb.Command) *pb.Result {
	r.Helper()
	result := r.do(command)
	require.Equal(r, want.String(), result.GetVerdict().String(), "%v", result)
	return result
}

func (r *rig) ok(command *pb.Command) *pb.Result {
	r.Helper()
	return r.expect(pb.Verdict_ACCEPTED, command)
}

// idle requires a command to be accepted and to change nothing.
func (r *rig) idle(command *pb.Command) *pb.Result {
	r.Helper()
	r.tick()
	before := r.tables.digest
	result := r.ok(command)
	require.Equal(r, before, r.tables.digest, "the command changed the state")
	return result
}

func (r *rig) refused(code refusal.Code, command *pb.Command) *pb.Result {
	r.Helper()
	result := r.expect(pb.Verdict_REFUSED, command)
	require.EqualValues(r, code, result.Refusal.Code, result.Refusal.Reason)
	return result
}

func (r *rig) image(subject string) *pb.Image { return r.Query(st.Load(subject)).GetImage() }

func (r *rig) inbox(subject string) []*tesselv1.InboxItem { return r.image(subject).Inbox.Items }

func (r *rig) commitment(id string) *tesselv1.Commitment {
	return r.Query(&pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: job, Id: id}}}).GetCommitment()
}

// step puts an entry at the head, by the holder unless it names a run or an epoch.
func (r *rig) step(subject string, e *entry) *pb.Command {
	now, err := shard.Authority(r.tables, subject)
	require.NoError(r, err)
	position, hash, _ := r.tables.Head(subject)
	if position == 0 {
		hash = chain.Origin(subject)
	}
	e.Position = position + 1
	if e.Run == 0 {
		e.Run = now.Holder.GetId()
	}
	if e.Epoch == 0 {
		e.Epoch = now.Epoch
		if e.Begin != nil {
			e.Epoch++
		}
	}
	return st.Step(subject, hash[:], e)
}

func (r *rig) begin(subject string, run uint64, also ...*st.Change) *pb.Command {
	return r.step(subject, &entry{Run: run, Begin: &tesselv1.Begin{Host: hostOf(run)}, Commitments: also})
}

func (r *rig) change(subject string, list ...*st.Change) *pb.Command {
	return r.step(subject, &entry{Commitments: list})
}

// take is a step that takes the first item of the inbox.
func (r *rig) take(subject string, list ...*st.Change) *pb.Command {
	return r.step(subject, &entry{Takes: r.inbox(subject)[0].Sequence, Commitments: list})
}

func (r *rig) handOver(to string) *pb.Command {
	return r.step(job, &entry{HandOver: &tesselv1.HandOver{To: to}})
}

func (r *rig) fronts() []*pb.OutboxItems {
	fronts, err := r.Outgoing(nil, 1000)
	require.NoError(r, err)
	return fronts
}

// carry delivers the front of every queue.
func (r *rig) carry() {
	for _, front := range r.fronts() {
		r.deliver(front)
	}
}

func (r *rig) deliver(front *pb.OutboxItems) {
	delivered := shard.DeliverHere(front, r.do, r.Query)
	require.NotNil(r, delivered)
	r.ok(st.Delivered(delivered))
}

func plain(id string) *st.Change { return st.Open(id, &tesselv1.Promise{Action: "act"}) }

func keyed(id, key string) *st.Change { return st.Open(id, &tesselv1.Promise{Action: "act", Key: key}) }
