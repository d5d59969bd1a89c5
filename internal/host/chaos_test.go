package host_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// TestPromisesHoldUnderRandomFaults runs callers against hosts that are fenced,
// moved, held up and shown stale images. No host dies, so every release must
// end by its own run's word, and the crane's record must match the journal's.
func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	const calmSeeds = 12
	for seed := range uint64(calmSeeds + 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, func(t *testing.T, s *site) {
				subjects := []string{box, other, box + "2"}
				for _, name := range []string{"a", "b", "c"} {
					n := s.start(name, func(c *host.Config) {
						c.Memory.Bytes = 2000 // Two subjects at most.
						if seed >= calmSeeds {
							busy(c)
						}
					})
					n.setRewrite(staleImages(rand.New(rand.NewPCG(seed, 0))))
				}
				ctx, calm := context.WithCancel(t.Context())
				var faults, callers sync.WaitGroup
				faults.Go(func() { disturb(ctx, s, subjects, rand.New(rand.NewPCG(seed, 1))) })
				var receipts sync.Map
				for caller := range uint64(8) {
					callers.Go(func() { call(s, subjects, caller, rand.New(rand.NewPCG(seed, 2+caller)), &receipts) })
				}
				callers.Wait()
				calm()
				faults.Wait()
				settle(s, subjects)
				audit(t, s, subjects, &receipts)
			})
		})
	}
}

const callsEach = 40

func staleImages(random *rand.Rand) func(*pb.Query, *pb.Answer) *pb.Answer {
	var mu sync.Mutex
	last := map[string]*pb.Answer{}
	return func(q *pb.Query, answer *pb.Answer) *pb.Answer {
		mu.Lock()
		defer mu.Unlock()
		id := q.GetLoad().GetSubject()
		if id == "" || !q.Relaxed {
			return answer
		}
		if last[id] == nil || random.IntN(4) > 0 {
			last[id] = answer
		}
		return last[id]
	}
}

func disturb(ctx context.Context, s *site, subjects []string, random *rand.Rand) {
	var later sync.WaitGroup
	defer later.Wait()
	hold := func(v *valve) {
		v.shut()
		span := time.Duration(random.Int64N(int64(2 * lease)))
		later.Go(func() { time.Sleep(span); v.open() })
	}
	for sleep(ctx, time.Duration(random.Int64N(int64(300*time.Millisecond)))) {
		n, id := s.nodes[random.IntN(len(s.nodes))], subjects[random.IntN(len(subjects))]
		switch random.IntN(10) {
		case 0:
			s.fence(n, false)
		case 1:
			s.takeOver(id)
		case 2, 3:
			later.Go(func() { assert.NoError(s.t, n.HandOver(s.ctx, id, "", "drain")) })
		case 4, 5:
			hold([]*valve{&n.answers, &n.commands, &n.queries, &s.crane.busy}[random.IntN(4)])
		case 6:
			s.crane.ends([]kind.Ending{kind.Done, kind.Done, kind.NotSent}[random.IntN(3)])
		case 7:
			n.repeat.Store(!n.repeat.Load())
			n.delay.Store(random.Int64N(int64(20 * time.Millisecond)))
		default:
			s.chosen.Store(n)
		}
	}
}

func call(s *site, subjects []string, caller uint64, random *rand.Rand, receipts *sync.Map) {
	var owed []string
	for i := range uint64(callsEach) {
		step := script{Note: fmt.Sprint(caller, "/", i)}
		if random.IntN(2) == 0 {
			step.Opens = lift.Opens
		}
		if random.IntN(4) == 0 {
			step.Cancels = owed
		}
		req := step.named(subjects[random.IntN(len(subjects))], step.Note)
		if caller%2 == 0 {
			req.RequestId, req.Sequence = fmt.Sprint(caller), i+1
		}
		for tries := 0; assert.Less(s.t, tries, 2000, "a request is never saved"); tries++ {
			n := s.nodes[random.IntN(len(s.nodes))]
			if random.IntN(8) == 0 {
				n.begin(req) // A resend whose answer nobody waits for.
			}
			receipt := <-n.begin(req)
			time.Sleep(time.Duration(random.Int64N(int64(50 * time.Millisecond))))
			if receipt.Status == tesselv1.Status_SAVED {
				receipts.Store(step.Note, receipt)
				owed = receipt.Commitments
				break
			}
			assert.True(s.t, receipt.Refusal.Retryable(), receipt)
		}
	}
}

// settle wakes every host, as a leader would whichever holds a subject.
func settle(s *site, subjects []string) {
	s.crane.ends(kind.Done)
	for range 60 {
		for _, n := range s.nodes {
			for _, id := range subjects {
				n.Wake(id)
			}
			pass(time.Second / 3)
		}
	}
}

func audit(t *testing.T, s *site, subjects []string, receipts *sync.Map) {
	requests := 0
	for _, id := range subjects {
		require.Zero(t, s.describe(id).OwesCount+s.describe(id).InboxCount, s.describe(id).Owes)
		events, opened, answered := 0, 0, 0
		for _, entry := range s.journal(id) {
			if entry.Request != nil {
				found, _ := receipts.LoadAndDelete(string(entry.Events[0].Data))
				require.NotNil(t, found, "a request ran twice")
				receipt := found.(*tesselv1.Receipt)
				require.Equal(t, entry.Position, receipt.Position)
				require.Equal(t, strconv.Itoa(events), string(receipt.Data), "a request was decided on the wrong state")
				for _, commitment := range receipt.Commitments {
					c := s.commitment(id, commitment)
					require.Equal(t, map[tesselv1.CommitmentState]int{fulfilled: 1}[c.State], s.crane.called(c.Id), c)
				}
				answered, opened = answered+1, opened+len(receipt.Commitments)
			}
			events += len(entry.Events)
		}
		require.Equal(t, answered+opened, events, "each settlement runs its handler once")
		requests += answered
	}
	require.Equal(t, 8*callsEach, requests)
	for _, n := range s.nodes {
		require.Zero(t, n.Stats().Releases)
	}
}
