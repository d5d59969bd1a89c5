package route_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/membership/membershiptest"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/routing/route"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// leader accepts every command, and answers every query that does not wait with the largest snapshot.
type leader struct {
	snapshot *tesselv1.Snapshot
	commands atomic.Int64
	// results has other answers, by the count of commands.
	results map[int64]*pb.Result
}

func (l *leader) Propose(_ uint32, _ [][]byte, done func([]*pb.Result)) bool {
	result, set := l.results[l.commands.Add(1)]
	if !set {
		result = new(pb.Result)
	}
	if result == nil {
		done(nil)
	} else {
		done([]*pb.Result{result})
	}
	return true
}

func (l *leader) Query(ctx context.Context, _ uint32, q *pb.Query) *pb.Answer {
	if q.WaitMs > 0 {
		<-ctx.Done()
		return nil
	}
	return &pb.Answer{Answer: &pb.Answer_Image{Image: &pb.Image{Snapshot: l.snapshot}}}
}

// linked gives a test a worker's router, whose link to the leader of shard 0 carries about 400 MiB a second.
func linked(t *testing.T, test func(*testing.T, *route.Router, *leader)) {
	synctest.Test(t, func(t *testing.T) {
		net := fault.NewMemNetwork(1, 10*time.Millisecond, 10*time.Millisecond)
		l := &leader{snapshot: &tesselv1.Snapshot{Data: make([]byte, limits.SnapshotBytes)}}
		start := func(name string, boot uint64) *route.Router {
			p := membershiptest.Process{Env: env.Env{Net: net.Boot(name), Clock: fault.NewFakeClock()}, Name: name, Boot: boot, Listens: name == membershiptest.Leader}
			return membershiptest.Start(t, p, func(m *transport.Mesh, members *membership.Roster) *route.Router { return route.New(m, members, l) })
		}
		start(membershiptest.Leader, 1)
		worker := start("w", 2)
		time.Sleep(time.Second)
		test(t, worker, l)
	})
}

func TestAnswersThatOutweighALinksQueueAllArrive(t *testing.T) {
	linked(t, func(t *testing.T, worker *route.Router, _ *leader) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var loads sync.WaitGroup
		for range 16 {
			time.Sleep(5 * time.Millisecond)
			loads.Go(func() {
				_, err := worker.Query(ctx, 0, &pb.Query{Query: &pb.Query_Load{Load: new(pb.Load)}})
				assert.NoError(t, err)
			})
		}
		loads.Wait()
	})
}

func TestCommandsThatOutweighALinksQueueAreSentOnce(t *testing.T) {
	linked(t, func(t *testing.T, worker *route.Router, l *leader) {
		const count = 10
		var answered atomic.Int64
		for range count {
			worker.Submit(0, &pb.Command{Command: &pb.Command_Snapshot{Snapshot: &pb.SaveSnapshot{Snapshot: l.snapshot}}}, func(*pb.Result) { answered.Add(1) })
		}
		time.Sleep(3 * time.Second)
		require.EqualValues(t, count, answered.Load())
		require.EqualValues(t, count, l.commands.Load())
	})
}

func TestReadersFromOtherServersTakeNoPlacesFromLoads(t *testing.T) {
	linked(t, func(t *testing.T, worker *route.Router, _ *leader) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for range 50_000 {
			readers.Go(func() { _, _ = worker.Query(ctx, 0, &pb.Query{Reader: true, WaitMs: 10_000}) })
		}
		time.Sleep(time.Second)
		_, err := worker.Query(ctx, 0, &pb.Query{Query: &pb.Query_Load{Load: new(pb.Load)}})
		require.NoError(t, err)
		_, err = worker.Query(ctx, 0, &pb.Query{Reader: true})
		require.True(t, refusal.Is(err, refusal.Overloaded), err)
	})
}
