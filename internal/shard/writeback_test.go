package shard_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// deferrer is a replica that writes back only when it is told to, or its cache is full.
type deferrer struct {
	testing.TB
	tables     *memory
	machine    *shard.Machine
	cacheBytes int
	// applied counts its batches.
	applied int
}

// copy opens a replica on the rows that this one has written.
func (d *deferrer) copy() *deferrer {
	next := *d
	next.tables = &memory{keys: slices.Clone(d.tables.keys), rows: maps.Clone(d.tables.rows), journals: map[string][]shard.Link{}, digest: d.tables.digest}
	for subject, links := range d.tables.journals {
		next.tables.journals[subject] = slices.Clip(links)
	}
	var err error
	next.machine, err = shard.Open(next.tables)
	require.NoError(d, err)
	return &next
}

func newDeferrer(t testing.TB, cacheBytes int) *deferrer {
	return (&deferrer{TB: t, tables: newMemory(), cacheBytes: cacheBytes}).copy()
}

// catchUp applies the rest of a log in one call, and returns the results of its last batch.
func (d *deferrer) catchUp(log [][]byte) []*pb.Result {
	batches := decodeBatches(d, log[d.applied:])
	applied, err := d.machine.ApplyDeferring(d.tables, batches, d.cacheBytes)
	require.NoError(d, err)
	for _, batch := range batches {
		for _, command := range batch.Commands {
			clear(command)
		}
	}
	d.applied = len(log)
	return applied.Results[len(batches)-1]
}

func decodeBatches(t testing.TB, log [][]byte) (batches []*pb.Batch) {
	for _, encoded := range log {
		batches = append(batches, new(pb.Batch))
		require.NoError(t, batches[len(batches)-1].UnmarshalVT(encoded))
	}
	return batches
}

// query answers as a store does from a snapshot.
func (d *deferrer) query(q *pb.Query, scope shard.Scope) *pb.Answer {
	require.NoError(d, d.machine.WriteBack(d.tables, scope))
	answer, err := shard.Query(scope.Confine(d.tables), q)
	if errors.Is(err, shard.ErrUnwritten) {
		return d.query(q, scope.Widened(err))
	}
	require.NoError(d, err)
	return answer
}

// tasks reads what a leader reads all the time.
func (d *deferrer) tasks() string {
	scope := shard.Scope{Pending: true, Recent: true}
	require.NoError(d, d.machine.WriteBack(d.tables, scope))
	pending, err := shard.Sweep(scope.Confine(d.tables), "", 100)
	require.NoError(d, err)
	stalled, err := shard.Stalled(scope.Confine(d.tables), time.UnixMilli(0))
	if errors.Is(err, shard.ErrUnwritten) {
		d.checkpoint(d)
		stalled, err = shard.Stalled(d.tables, time.UnixMilli(0))
	}
	require.NoError(d, err)
	return fmt.Sprint(pending, stalled)
}

// queues reads what a new leader reads once.
func (d *deferrer) queues() []shard.Queue {
	scope := shard.Scope{Queues: true}
	require.NoError(d, d.machine.WriteBack(d.tables, scope))
	queues, err := shard.Queues(scope.Confine(d.tables))
	require.NoError(d, err)
	return queues
}

// checkpoint writes everything back, which must leave the rows of a replica that defers nothing.
func (d *deferrer) checkpoint(want *deferrer) {
	require.NoError(d, d.machine.WriteBack(d.tables, shard.Everything))
	require.False(d, d.machine.Unwritten())
	if want.tables.digest != d.tables.digest {
		require.Equal(d, want.tables.rows, d.tables.rows, "after %d batches", d.applied)
		require.Fail(d, "the journals differ")
	}
}

func (d *deferrer) digest() uint64 {
	digest, err := shard.Digest(d.tables, &pb.Slice{From: new(pb.Bookmark)})
	require.NoError(d, err)
	return digest.Sum
}

// questionsAbout asks after all that a batch names.
func questionsAbout(batch *pb.Batch, tables *memory) (queries []*pb.Query) {
	for _, command := range commandsOf(batch) {
		subject, e := cmp.Or(command.GetStep().GetSubject(), command.GetPost().GetSubject(), command.GetDeliver().GetTo(), command.GetDelivered().GetFrom(), job), new(entry)
		_ = e.UnmarshalVT(command.GetStep().GetEntry()) // Some are malformed on purpose.
		position, hash, _ := tables.Head(subject)
		queries = append(queries, st.Load(subject), st.Commitments(&tesselv1.ListCommitmentsRequest{Subject: subject}),
			&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: subject, After: position, AfterHash: hash[:]}}},
			&pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: subject}}})
		for _, id := range []*tesselv1.RequestID{e.Request.GetId(), command.GetPost().GetItem().GetRequest().GetId()} {
			if id != nil {
				queries = append(queries, &pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{Subject: subject, RequestId: id.Name, Sequence: id.Sequence}}})
			}
		}
		for _, change := range e.Commitments[:min(len(e.Commitments), 2)] {
			queries = append(queries, askCommitment(subject, change.Id))
		}
	}
	return queries
}

// requireWritingBackChangesNothing gives a log to replicas that write after every batch, never, and at random.
// The last one also crashes and takes copies. It counts the answers that came from memory.
func requireWritingBackChangesNothing(t testing.TB, log [][]byte, random *rand.Rand) (fromMemory int) {
	always, never, some := newDeferrer(t, 0), newDeferrer(t, 1<<30), newDeferrer(t, 1<<30)
	saved := some.copy()
	var questions []*pb.Query
	for i, batch := range decodeBatches(t, log) {
		switch random.IntN(40) {
		case 0, 1:
			some.cacheBytes = random.IntN(1 << (8 + random.IntN(10)))
		case 2:
			some.checkpoint(always)
			saved = some.copy()
		case 3:
			some = saved.copy()
		case 4:
			saved = always.copy()
			saved.cacheBytes = some.cacheBytes
			some = saved.copy()
		}
		want := always.catchUp(log[:i+1])
		always.checkpoint(always)
		for _, d := range []*deferrer{never, some} {
			got := d.catchUp(log[:i+1])
			require.True(t, slices.EqualFunc(want, got, same), "batch %d: %v, not %v", i, got, want)
			require.True(t, always.machine.RunningSum() == d.machine.RunningSum(), "batch %d: the trails differ", i)
		}
		if random.IntN(8) == 0 {
			require.Equal(t, always.tasks(), some.tasks(), "batch %d", i)
			require.Equal(t, always.queues(), some.queues(), "batch %d", i)
		}
		fresh := questionsAbout(batch, always.tables)
		questions = append(questions, fresh...)
		for range min(len(fresh), 3) {
			q := questions[len(questions)-1-random.IntN(min(len(questions), 4<<random.IntN(4)))]
			answers := slices.DeleteFunc([]*pb.Answer{never.machine.CachedQuery(q), some.machine.QuickQuery(some.tables.Get, q)}, func(a *pb.Answer) bool { return a == nil })
			fromMemory += len(answers)
			switch random.IntN(8) {
			case 0, 1:
				answers = append(answers, some.query(q, shard.ScopeOf(q)))
			case 2:
				answers = append(answers, some.query(q, shard.ScopeOf(questions[random.IntN(len(questions))])))
			case 3:
				require.NoError(t, some.machine.Warm(some.tables, q.Subject(), some.cacheBytes))
			}
			for _, got := range answers {
				want := always.query(q, shard.Everything)
				require.True(t, same(want, got), "batch %d, %v: %v, not %v", i, q, got, want)
			}
		}
	}
	for _, d := range []*deferrer{never, some} {
		d.checkpoint(always)
		require.Equal(t, always.digest(), d.digest())
	}
	return fromMemory
}

// finishedAt gives a log's batches format 4 before some point, and today's from there on.
func finishedAt(t testing.TB, log [][]byte, finish int) (upgraded [][]byte) {
	for i, batch := range decodeBatches(t, log) {
		if batch.Format = min(batch.Format, 4); i >= finish && batch.Format == 4 {
			batch.Format = shard.BatchFormat
		}
		upgraded = append(upgraded, pb.Encode(batch))
	}
	return upgraded
}

// Every rig puts the start of its own log to the same test.
func TestWhenRowsAreWrittenBackChangesNothing(t *testing.T) {
	t.Parallel()
	logs := slices.DeleteFunc(releasedTranscripts(t, "fourth"), func(log transcript) bool { return len(slices.Concat(log.Batches...)) > propertySeeds<<10 })
	for seed := range min(uint64(propertySeeds)/8, 200) {
		log := transcript{Name: fmt.Sprint("world ", seed)}
		st.NewWorld(t, logger{newRig(t), &log}, seed).Run(400)
		logs = append(logs, log)
	}
	fromMemory := 0
	for seed, log := range logs {
		t.Run(log.Name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			fromMemory += requireWritingBackChangesNothing(t, finishedAt(t, log.Batches, random.IntN(len(log.Batches)/2+1)), random)
		})
	}
	require.Greater(t, fromMemory, len(logs))
}

// The replica that writes after every batch is held to the release's own verdicts, rows and running checksum elsewhere.
func TestTheLastReleasesLogsGiveTheSameWhateverIsInMemory(t *testing.T) {
	t.Parallel()
	logs := slices.DeleteFunc(releasedTranscripts(t, "sixth"), func(log transcript) bool { return len(slices.Concat(log.Batches...)) > propertySeeds<<10 })
	require.NotEmpty(t, logs)
	for seed, log := range logs {
		t.Run(log.Name, func(t *testing.T) {
			requireWritingBackChangesNothing(t, log.Batches, rand.New(rand.NewPCG(uint64(seed), 4)))
		})
	}
}

// follow catches up with a rig.
func (d *deferrer) follow(r *rig) {
	require.LessOrEqual(d, r.logBytes, mostLogBytes)
	d.catchUp(r.log)
}

func TestABusySubjectAndItsLaneAreWrittenOnce(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<20)
	r.ok(r.begin(job, runA))
	d.follow(r)
	const steps = 20
	for i := range uint64(steps) {
		// Clearing a timer that was never set saves the head, and changes no other row.
		r.ok(r.step(job, &entry{Request: &tesselv1.Handled{Id: &tesselv1.RequestID{Name: "lane", Sequence: i + 1}}, Timers: []*tesselv1.Timer{{Name: "none"}}}))
	}
	before := d.tables.writes
	d.follow(r)
	require.Equal(t, steps, d.tables.writes-before, "only the entries")
	require.NoError(t, d.machine.WriteBack(d.tables, shard.Everything))
	require.Equal(t, steps+2, d.tables.writes-before)
}

func TestALeadersChoresWriteNoCommitment(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<20)
	r.ok(r.begin(job, runA, keyed("c", "k")))
	d.follow(r)
	before := d.tables.writes
	require.Contains(t, d.tasks(), job)
	require.Equal(t, 1, d.tables.writes-before, "only that the subject has work")
}

func TestTheTrailShowsAWrongHeadBeforeItIsWritten(t *testing.T) {
	r, sound := newRig(t), newDeferrer(t, 1<<20)
	r.ok(r.begin(job, runA))
	sound.follow(r)
	sound.checkpoint(sound)
	wrong := sound.copy()
	key := []byte("s" + job)
	wrong.tables.Put(key, shard.Summed(key, slices.Concat(shard.StoredValue(string(key), wrong.tables.rows[string(key)]), pb.Encode(&pb.SubjectRow{RejectedSteps: 1}))))
	r.ok(r.change(job, plain("c")))
	sound.follow(r)
	wrong.follow(r)
	require.True(t, wrong.machine.Unwritten())
	require.NotEqual(t, sound.machine.RunningSum(), wrong.machine.RunningSum())
}

func TestASuccessorLoadsTimersFromMemory(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	for _, name := range []string{"b", "a", "c", "a"} {
		r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: name, Due: timestamppb.Now(), Command: "do"}}}))
	}
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "b"}}}))
	now := r.image(job)
	load := &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, After: now.Position, AfterHash: now.Hash}}}
	require.Len(t, now.Timers, 2)
	require.True(t, same(r.Query(load), r.machine.CachedQuery(load)))
	r.reopen()
	require.Nil(t, r.machine.CachedQuery(load))
	require.NoError(t, r.machine.Warm(r.tables, job, r.cacheBytes))
	require.True(t, same(r.Query(load), r.machine.CachedQuery(load)))
}
