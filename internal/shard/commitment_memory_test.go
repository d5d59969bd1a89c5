package shard_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// logger keeps the batches that a world sends.
type logger struct {
	*rig
	log *transcript
}

func (l logger) Do(batch *pb.Batch, repeat bool) *pb.Result {
	l.log.Batches = append(l.log.Batches, pb.Encode(batch))
	return l.rig.Do(batch, repeat)
}

func same[M proto.Message](a, b M) bool { return proto.Equal(a, b) }

func askCommitment(subject, id string) *pb.Query {
	return &pb.Query{Query: &pb.Query_Commitment{Commitment: &tesselv1.GetCommitmentRequest{Subject: subject, Id: id}}}
}

// unsettledIn asks for each commitment that the rows list as unsettled.
func unsettledIn(tables *memory) (queries []*pb.Query) {
	for _, key := range tables.between([]byte("u"), []byte("v")) {
		subject, _, _ := strings.Cut(key[1:], "\x00")
		queries = append(queries, askCommitment(subject, string(shard.StoredValue(key, tables.rows[key]))))
	}
	return queries
}

// ask has the machine answer as a leader does, and says whether it had the commitment in memory.
func (r *rig) ask(q *pb.Query) (answer *pb.Answer, held bool) {
	held = true
	answer = r.machine.QuickQuery(func(key []byte) ([]byte, bool, error) {
		held = held && key[0] != 'c'
		return r.tables.Get(key)
	}, q)
	return answer, held && answer.GetCommitment() != nil
}

// replayThrice applies a log with room for no commitment, for all and for a random few. It counts the answers that each gave from memory.
func replayThrice(t *testing.T, log transcript, random *rand.Rand) (held [3]int) {
	none, all, some := newRig(t), newRig(t), newRig(t)
	none.cacheBytes = 0
	var before []*pb.Query
	for i, encoded := range log.Batches {
		some.cacheBytes = random.IntN(48 << 10)
		var want []*pb.Result
		var asked []*pb.Query
		for n, r := range []*rig{none, all, some} {
			if random.IntN(100) == 0 {
				r.reopen()
			}
			batch := new(pb.Batch)
			require.NoError(t, batch.UnmarshalVT(encoded))
			got := r.apply(batch)
			if r == none {
				// Those of the batch before may have been settled by this one.
				now := unsettledIn(r.tables)
				random.Shuffle(len(now), func(i, j int) { now[i], now[j] = now[j], now[i] })
				now = now[:min(len(now), 6)]
				want, asked, before = got, slices.Concat(before, now), now
			}
			require.True(t, slices.EqualFunc(want, got, same), "batch %d: %v, not %v", i, got, want)
			require.True(t, none.tables.digest == r.tables.digest, "batch %d: the rows differ", i)
			require.True(t, none.machine.RunningSum() == r.machine.RunningSum(), "batch %d: the trails differ", i)
			for _, q := range asked {
				if answer, fromMemory := r.ask(q); fromMemory {
					held[n]++
					require.True(t, same(none.Query(q), answer), "batch %d: %v is not in the rows", i, answer)
					answer.GetCommitment().Promise.Action = "an answer is its asker's to change"
				}
			}
		}
	}
	return held
}

func TestWhichCommitmentsAreInMemoryChangesNothing(t *testing.T) {
	t.Parallel()
	// The recorded logs have the restores, uploads and rulings. The longest are left to the long tests.
	logs := slices.DeleteFunc(releasedTranscripts(t, "fourth"), func(log transcript) bool { return len(slices.Concat(log.Batches...)) > propertySeeds<<10 })
	for seed := range min(uint64(propertySeeds)/4, 100) {
		log := transcript{Name: fmt.Sprint("world ", seed)}
		st.NewWorld(t, logger{newRig(t), &log}, seed).Run(400)
		logs = append(logs, log)
	}
	var held [3]int
	for seed, log := range logs {
		t.Run(log.Name, func(t *testing.T) {
			for n, count := range replayThrice(t, log, rand.New(rand.NewPCG(uint64(seed), 2))) {
				held[n] += count
			}
		})
	}
	require.True(t, held[0] == 0 && held[1] > held[2] && held[2] > 0, "%v", held)
}

func TestTheCommitmentsInMemoryAreBounded(t *testing.T) {
	r := newRig(t)
	inMemory := func() (count int) {
		for _, q := range unsettledIn(r.tables) {
			if _, held := r.ask(q); held {
				count++
			}
		}
		return count
	}
	r.ok(r.begin(job, runA, plain("c"), st.Open("large", &tesselv1.Promise{Action: "act", Data: make([]byte, 5<<10)})))
	require.Equal(t, 1, inMemory())
	for n := range 10 {
		var opens changes
		for i := range 500 {
			opens = append(opens, plain(fmt.Sprint("c", n, "-", i)))
		}
		r.ok(r.begin(fmt.Sprint("site/job/many", n), runA, opens...))
	}
	require.Equal(t, 5001, inMemory())
	r.cacheBytes = 3 << 20
	r.tick()
	require.InDelta(t, 2500, inMemory(), 1000)
	r.cacheBytes = 0
	r.tick()
	require.Zero(t, inMemory())
}

func TestTwoSubjectsCommitmentsMayShareAnID(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.ok(r.begin(other, runA, plain("c"), st.Release("c")))
	r.ok(r.change(job, st.Release("c")))
	r.ok(r.change(other, st.Settle("c", fulfilled, byReport)))
	for subject, want := range map[string]tesselv1.CommitmentState{job: open, other: fulfilled} {
		answer, _ := r.ask(askCommitment(subject, "c"))
		require.Equal(t, want, answer.GetCommitment().State)
	}
}

func TestARefusedStepLeavesAHeldCommitmentAsItWas(t *testing.T) {
	r := newRig(t)
	waiting(r)
	r.refused(refusal.WrongState, r.change(job, st.Release("c"), st.Grant("c")))
	r.ok(r.change(job, st.Release("c")))
}

func TestASuccessorLoadsWhatIsOwedFromMemory(t *testing.T) {
	r := newRig(t)
	var opens changes
	for i := range 40 {
		opens = append(opens, plain(fmt.Sprint("c", i)))
	}
	r.ok(r.begin(job, runA, opens...))
	// The machine reads them back by itself.
	r.reopen()
	r.ok(r.change(job, st.Release("c30"), st.Settle("c3", cancelled, unstarted)))
	position, hash, _ := r.tables.Head(job)
	load := &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: job, After: position, AfterHash: hash[:]}}}
	cached := r.machine.CachedQuery(load)
	require.Len(t, cached.GetImage().GetCommitments(), 39)
	require.True(t, same(r.Query(load), cached))
}

// watched notes the table of each row that is set.
type watched struct {
	*memory
	set []byte
}

func (w *watched) Insert(key, value []byte) { w.Put(key, value) }

func (w *watched) Put(key, value []byte) {
	w.set = append(w.set, key[0])
	w.memory.Put(key, value)
}

func TestACommitmentThatSettlesSoonIsNeverWrittenAsOpen(t *testing.T) {
	r, tables := newRig(t), &watched{memory: newMemory()}
	m, err := shard.Open(tables)
	require.NoError(t, err)
	apply := func(command *pb.Command) string {
		r.ok(command)
		tables.set = nil
		_, err := m.ApplyDeferring(tables, []*pb.Batch{st.Batch(0, 0, command)}, 1<<20)
		require.NoError(t, err)
		return string(slices.DeleteFunc(slices.Sorted(slices.Values(tables.set)), func(table byte) bool { return strings.IndexByte("KR_cou", table) < 0 }))
	}
	apply(r.begin(job, runA, plain("first")))
	for id, rows := range map[string]string{"c": "Kco", "": ""} {
		id = cmp.Or(id, r.newID(job, "c"))
		require.Empty(t, apply(r.change(job, plain(id))))
		require.Empty(t, apply(r.change(job, st.Release(id))))
		require.Equal(t, rows, apply(r.change(job, fulfil(id))))
	}
}

func TestAnIDThatNamedALaterEntryIsNotOpenedAgainThere(t *testing.T) {
	for _, format := range []uint32{6, shard.BatchFormat} {
		r, id := newRig(t), commitment.WithOrigin("c", job, 3)
		for _, command := range []func() *pb.Command{
			func() *pb.Command { return r.begin(job, runA, plain(id), st.Release(id)) },
			func() *pb.Command { return r.change(job, fulfil(id)) },
		} {
			batch := st.Batch(0, 0, command())
			batch.Format = format
			require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].Verdict)
		}
		r.tick()
		r.reopen()
		r.refused(refusal.WrongState, r.change(job, plain(id)))
	}
}

func TestAnIDThatNamesItsOwnEntryIsNotLookedUp(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<20)
	r.ok(r.begin(job, runA))
	d.follow(r)
	before := d.tables.reads
	r.ok(r.change(job, plain(r.newID(job, "c"))))
	d.follow(r)
	require.Equal(t, before, d.tables.reads)
}
