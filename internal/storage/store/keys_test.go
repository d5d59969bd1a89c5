package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// keySealer does for a rig what a leader does.
type keySealer struct{ *rig }

func (s keySealer) take(step *pb.KeyStep) {
	require.Same(s, pb.Accepted, s.Do(st.Batch(0, 0, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: step}}), false))
}

func (s keySealer) cut() {
	s.take(&pb.KeyStep{Step: &pb.KeyStep_Cut{Cut: &pb.KeyCut{Generation: s.KeyGenerations().Open, Id: uint64(len(s.log) + 1)}}})
}

func (s keySealer) shed() { s.take(&pb.KeyStep{Step: &pb.KeyStep_Shed{Shed: true}}) }

func (s keySealer) seal() {
	if !s.KeyGenerations().AwaitsSeal() {
		return
	}
	cut, err := s.BuildKeys(new([]byte), unpaced, s.store.Segments().Keep)
	require.NoError(s, err)
	s.take(cut.Seal())
}

func (s keySealer) mergeDigests() {
	if next, from := s.History().Unmerged(); from != nil {
		file, err := s.store.MergeDigests(next, from, unpaced)
		require.NoError(s, err)
		require.NoError(s, s.store.Segments().Keep(file))
		s.take(&pb.KeyStep{Step: &pb.KeyStep_Merged{Merged: Seal(file.Info)}})
	}
}

// sealAll leaves no row about a key in the live state.
func (s keySealer) sealAll() {
	for s.cut(); s.KeyGenerations().Sheds(); {
		s.shed()
	}
	s.seal()
	s.cut()
	s.seal()
}

// supplied applies a command, and again with whatever it lacks.
func (s keySealer) supplied(batch *pb.Batch) *pb.Result {
	if f := s.FindInMemory(batch.Commands[0]); f != nil {
		batch.Findings = []*pb.Finding{f}
	}
	result, again := s.Do(batch, false), batch.CloneVT()
	if result.LacksFinding {
		again.Findings = []*pb.Finding{s.FindOnDisk(batch.Commands[0])}
	} else if result.Lacks == nil {
		return result
	}
	for _, lack := range result.Lacks {
		excerpt, err := s.Excerpt(Near, lack)
		require.NoError(s, err)
		again.Excerpts = append(again.Excerpts, excerpt)
	}
	return s.Do(again, false)
}

func (r *rig) underKey(key string, limit uint32) (found []string) {
	for q := (&tesselv1.ListCommitmentsRequest{Key: key, Limit: limit}); ; {
		answer := r.Query(st.Commitments(q))
		require.NotNil(r, answer.GetCommitments(), "%v", answer)
		for _, c := range answer.GetCommitments().Commitments {
			found = append(found, c.String())
		}
		if q.PageToken = answer.GetCommitments().NextPageToken; q.PageToken == "" {
			return found
		}
	}
}

// sealingTwins gives each command to a shard that seals its keys at random, and to one that seals none.
type sealingTwins struct {
	*rig
	sealer keySealer
	random *rand.Rand
	// firstCut is how many commands come before any cut.
	firstCut int
}

func (w sealingTwins) Do(batch *pb.Batch, _ bool) *pb.Result {
	s := w.sealer
	steps := []func(){s.cut, s.shed, s.seal, s.mergeDigests, s.LoadKeyFilters}
	if n := w.random.IntN(4 * len(steps)); n < len(steps) && len(w.log) >= w.firstCut {
		steps[n]()
	} else if w.random.IntN(100) == 0 {
		require.NoError(w, s.Flush())
	}
	got := s.supplied(batch.CloneVT())
	if len(got.Granted) > 0 && !got.Granted[0] {
		w.rig.Do(st.Batch(batch.ClockMs, batch.WallUnixMs, st.Claims()), false) // A batch may leave any claim to a trip of its own.
		return got
	}
	require.Equal(w, w.rig.Do(batch, false).String(), got.String())
	return got
}

func TestSealingKeysChangesNoVerdictOrListing(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := sealingTwins{open(t, vfs.NewMem()), keySealer{open(t, vfs.NewMem())}, rand.New(rand.NewPCG(seed, 1)), int(seed) * 100}
			world := st.NewWorld(t, w, seed)
			world.Run(600)
			world.Drain()
			require.Greater(t, w.sealer.KeyGenerations().Sealed, uint64(4))
			for _, c := range w.Query(st.Commitments(new(tesselv1.ListCommitmentsRequest))).GetCommitments().Commitments {
				require.Equal(t, w.underKey(c.IdempotencyKey, 0), w.sealer.underKey(c.IdempotencyKey, 2))
			}

			// This one has no file, and writes its rows back at other times.
			follower := open(t, vfs.NewMem())
			follower.replay(w.sealer.log)
			follower.requireSame(w.sealer.rig)
		})
	}
}

func claimOf(key int, id string) shard.LoneClaim {
	return shard.LoneClaim{From: job, Key: fmt.Sprint("key-", key), Commitment: id, Position: 1}
}

func claimAlone(key int, id string) *pb.Batch {
	claim := claimOf(key, id)
	return st.Batch(0, 0, st.Deliver(claim.Front()))
}

func unclaim(key int, id string) *pb.Batch {
	claim := claimOf(key, id)
	front := claim.Front()
	front.OutboxItems[0].Content = &pb.OutboxItem_Unclaim{Unclaim: id}
	return st.Batch(0, 0, st.Deliver(front))
}

func TestAKeyPassesOnWhereverItsRowsAre(t *testing.T) {
	moves := []func(keySealer){func(keySealer) {}, keySealer.cut, keySealer.shed, keySealer.sealAll}
	for plan := range len(moves) * len(moves) * len(moves) {
		s := keySealer{open(t, vfs.NewMem())}
		granted := func(id string) bool { return s.supplied(claimAlone(1, id)).Delivered.Verdicts[0].Granted }
		require.True(t, granted("first"))
		moves[plan%4](s)
		s.supplied(unclaim(1, "first"))
		s.supplied(unclaim(2, "early"))
		moves[plan/4%4](s)
		require.False(t, granted("first"), "a late repeat")
		require.Equal(t, []bool{false}, s.supplied(st.Batch(0, 0, st.Claims(claimOf(2, "early")))).Granted, "a claim behind its own unclaim")
		require.True(t, granted("second"))
		moves[plan/16](s)
		require.Equal(t, "second", s.supplied(claimAlone(1, "third")).Contested.GetCommitment())
		require.NoError(t, s.store.Close())
	}
}

func TestALookFromBeforeASealCountsForNothing(t *testing.T) {
	s := keySealer{open(t, vfs.NewMem())}
	s.supplied(claimAlone(1, "a"))
	s.sealAll()
	together, alone := st.Batch(0, 0, st.Claims(claimOf(2, "late"))), claimAlone(2, "late")
	together.Findings = []*pb.Finding{s.FindOnDisk(together.Commands[0])}
	for _, lack := range s.Do(alone, false).Lacks {
		excerpt, err := s.Excerpt(Near, lack)
		require.NoError(t, err)
		alone.Excerpts = append(alone.Excerpts, excerpt)
	}
	s.supplied(claimAlone(2, "b"))
	s.sealAll()
	require.True(t, s.Do(together, false).LacksFinding)
	require.NotEmpty(t, s.Do(alone, false).Lacks)
}

func TestACopyWithoutTheFilesTakesNoKeyForFree(t *testing.T) {
	s := keySealer{open(t, vfs.NewMem())}
	s.sealAll()
	s.supplied(claimAlone(1, "a"))
	require.NoError(t, s.Flush())
	s.sealAll()
	mark, stream := s.export()
	require.NotContains(t, string(stream), "key-1")
	bare := keySealer{open(t, vfs.NewMem())}
	require.NoError(t, bare.Import(mark, bytes.NewReader(stream)))
	bare.LoadKeyFilters()
	require.Equal(t, []bool{false, false}, bare.supplied(st.Batch(0, 0, st.Claims(claimOf(1, "b"), claimOf(2, "b")))).Granted)
	_, err := bare.Excerpt(Near, bare.Do(claimAlone(2, "b"), false).Lacks[0])
	require.True(t, refusal.Is(err, refusal.Unavailable), "%v", err)
	require.Contains(t, bare.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{Key: "site/k/key-1"})).String(), "sealed keys cannot be read now")
}

func TestAllCommitmentsUnderABusyKeyAreListedInOrder(t *testing.T) {
	plain, s := open(t, vfs.NewMem()), keySealer{open(t, vfs.NewMem())}
	const count = limits.PageItems + 200
	for i := range count {
		opening := st.Open("c", &tesselv1.Promise{Action: "act", Key: "busy"})
		batch := st.Batch(0, 0, newWriter(fmt.Sprint("site/job/", i*7919%count)).write(&tesselv1.Entry{Commitments: []*st.Change{opening}}))
		plain.Do(batch, false)
		if s.Do(batch, false); i%500 == 100 {
			s.sealAll()
		}
	}
	want := plain.underKey("site/k/busy", 0)
	require.Len(t, want, count)
	require.Equal(t, want, s.underKey("site/k/busy", 0))
}

func TestAnEarlierFormatsKeysAreShedInStepsAndFreeTheDisk(t *testing.T) {
	for name, filters := range map[string]int64{"from runs": leastFilterBytes, "from plain rows": 8000} {
		t.Run(name, func(t *testing.T) {
			const count = 5000
			bounds := roomy
			bounds.filters = filters
			s := keySealer{openRig(t, vfs.NewMem(), bounds)}
			size := func() int {
				require.NoError(t, s.Flush())
				s.files() // It waits for merges.
				_, stream := s.export()
				return len(stream)
			}
			for key := range count {
				batch := claimAlone(key, "old")
				batch.Format = 4
				s.Do(batch, false)
			}
			before, steps := size(), 0
			for s.cut(); s.KeyGenerations().Sheds(); steps++ {
				s.shed()
			}
			require.Greater(t, steps, 5)
			s.sealAll()
			require.Less(t, size(), before/20)
			for key := 0; key < count; key += 7 {
				require.Equal(t, "old", s.supplied(claimAlone(key, "new")).Contested.GetCommitment())
			}
		})
	}
}

func TestReplicasAgreeThoughOneStillHasTheRowsOfASealedGeneration(t *testing.T) {
	s, other := keySealer{open(t, vfs.NewMem())}, open(t, vfs.NewMem())
	s.sealAll()
	s.supplied(claimAlone(1, "a"))
	require.NoError(t, s.Flush())
	slice, err := read(s.Shard, func(tables shard.Reader) (*pb.Slice, error) { return shard.NextSlice(tables, nil) })
	require.NoError(t, err)
	require.Contains(t, string(bytes.Join(slice.Keys, nil)), "key-1")
	s.sealAll()
	other.replay(s.log)
	require.NoError(t, other.Flush())
	require.Equal(t, other.digest(slice), s.digest(slice))
}

func TestAGenerationOfTooManyKeysFillsSeveralFiles(t *testing.T) {
	const atOnce = 512
	s := keySealer{open(t, vfs.NewMem())}
	s.sealAll()
	claimFrom := func(first int, id string) []bool {
		var claims []shard.LoneClaim
		for key := range atOnce {
			claims = append(claims, claimOf(first+key, id))
		}
		return s.supplied(st.Batch(0, 0, st.Claims(claims...))).Granted
	}
	for first := 0; first <= mostRowsInFile; first += atOnce {
		require.NotContains(t, claimFrom(first, "first"), false)
	}
	before := s.History().Through(shard.KeysLevel)
	s.cut()
	s.seal()
	require.Equal(t, before+2, s.History().Through(shard.KeysLevel))
	for first := 0; first <= mostRowsInFile; first += atOnce {
		require.NotContains(t, claimFrom(first, "second"), true)
	}

	const inSecondFile = 9999
	require.Equal(t, "first", s.supplied(claimAlone(inSecondFile, "second")).Contested.GetCommitment())
	s.supplied(unclaim(inSecondFile, "first"))
	s.sealAll()
	s.mergeDigests()
	require.Equal(t, before+4, s.History().Through(shard.KeysLevel))
	require.True(t, s.supplied(claimAlone(inSecondFile, "second")).Delivered.Verdicts[0].Granted)
}

func TestAGenerationOfLargeCardsFillsSeveralFiles(t *testing.T) {
	const count = 150
	s, w := keySealer{open(t, vfs.NewMem())}, newWriter(job)
	for i := range count {
		id := fmt.Sprint("c", i)
		batch := st.Batch(0, 0, w.write(&tesselv1.Entry{Commitments: []*st.Change{
			st.Open(id, &tesselv1.Promise{Action: "act", Data: make([]byte, 60<<10)}), st.Release(id), st.Settle(id, tesselv1.CommitmentState_FULFILLED, tesselv1.Basis_REPORT),
		}}))
		batch.Format = 4
		require.Nil(t, s.Do(batch, false).Refusal)
	}
	s.cut()
	for second := range uint64(count) {
		s.Do(st.Batch(1000*second, 0, &pb.Command{Command: &pb.Command_KeyStep{KeyStep: &pb.KeyStep{Step: &pb.KeyStep_Shed{Shed: true}}}}), false)
	}
	s.cut()
	s.seal()
	files := s.History().After(shard.KeysLevel, 0, count)
	require.Len(t, files, 2)
	require.InDelta(t, mostRowBytesInFile, files[0].Bytes, 128<<10)
	for i := range count {
		which := &tesselv1.GetCommitmentRequest{Subject: job, Id: fmt.Sprint("c", i)}
		require.Len(t, s.Query(&pb.Query{Query: &pb.Query_Commitment{Commitment: which}}).GetCommitment().GetPromise().GetData(), 60<<10)
	}
}

func TestARowThatWasReadNeedsNoFileAfterTheNextSeal(t *testing.T) {
	s := keySealer{open(t, vfs.NewMem())}
	s.supplied(claimAlone(1, "a"))
	s.sealAll()
	require.NotNil(t, s.supplied(claimAlone(1, "b")).Contested)
	for _, rows := range s.History().After(shard.KeysLevel, 0, 2) {
		require.NoError(t, s.store.Segments().Remove(rows))
	}
	s.sealAll()
	require.Equal(t, "a", s.supplied(claimAlone(1, "b")).Contested.GetCommitment())
}
