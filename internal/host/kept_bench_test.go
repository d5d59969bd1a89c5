package host_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/tessel-freight/tessel/api/tesselv1"
	settling "github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// later is a cluster that accepts everything, on another goroutine.
type later struct {
	instant
	proposals chan func()
}

func (c later) Propose(shard uint32, commands [][]byte, done func([]*pb.Result)) {
	c.proposals <- func() { c.instant.Propose(shard, commands, done) }
}

// awaiting is a batch of requests whose callers wait for their settlements.
type awaiting struct {
	instant
	*host.Host
	holds []*settling.Held
	open  *sync.WaitGroup
}

func (w *awaiting) Receive(replies []reply.Reply) {
	for _, r := range replies {
		w.holds[r.Index].Answered(r.Receipt, (*told)(w), r.Index)
	}
}

type told awaiting

func (w *told) Receive(replies []reply.Reply) {
	for _, r := range replies {
		if s := r.Receipt.Settlements; len(s) != 1 || s[0].State != tesselv1.CommitmentState_FULFILLED {
			panic(r.Receipt)
		}
		w.open.Done()
	}
}

// reportCPU gives a figure that holds on a busy machine too.
func reportCPU(b *testing.B) (stop func()) {
	used := env.Real().CPUTime
	before := used()
	return func() {
		b.ReportMetric(float64(used()-before)*float64(runtime.GOMAXPROCS(0))/float64(b.N), "cpu-ns/op")
	}
}

// BenchmarkKeptCommitment is the host's part of one, from its request until its caller is told.
func BenchmarkKeptCommitment(b *testing.B) {
	const subjects, burst = 100_000, 1024
	cluster, tasks := later{instant{&pb.Image{}}, make(chan func(), 4*burst)}, syncx.NewGroup()
	go func() {
		for accept := range cluster.proposals {
			accept()
		}
	}()
	defer close(cluster.proposals)
	defer tasks.Stop()
	h, waits := host.New(host.Config{
		Self: &tesselv1.Host{Name: "a", Boot: 1, LeaseMs: 1000}, Shards: 1, Cluster: cluster, Clock: env.Real().Clock,
		Kinds: []kind.Hosted{builtin.Log(map[string]builtin.Target{"count": {Counts: true, MinCalls: burst}}).Hosted()},
	}), settling.NewWaits(tasks)
	defer h.Close()

	var open sync.WaitGroup
	event, ids := []*tesselv1.Event{{Type: "note", Data: make([]byte, 200)}}, make([]string, subjects)
	for i := range ids {
		ids[i] = fmt.Sprint("site/log/container-", i)
		open.Add(1)
		h.Handle(&tesselv1.SendRequest{Subject: ids[i], Command: "append.proto", Data: pb.Encode(&tesselv1.Append{Events: event})}, func(*tesselv1.Receipt) { open.Done() })
		open.Wait()
	}
	data, random := pb.Encode(&tesselv1.Append{Events: event, Commitments: []*tesselv1.Call{{Target: "count", Data: make([]byte, 16)}}}), rand.New(rand.NewPCG(1, 1))
	b.ReportAllocs()
	b.ResetTimer()
	defer reportCPU(b)()
	for sent := 0; sent < b.N; sent += burst {
		batch, requests := &awaiting{instant: cluster.instant, Host: h, open: &open}, make([]*tesselv1.SendRequest, burst)
		together := waits.Batch(context.Background())
		for i := range requests {
			id := ids[int(math.Pow(random.Float64(), 3)*subjects)]
			requests[i] = &tesselv1.SendRequest{Subject: id, Command: "append.proto", Data: data, RequestId: "lane", Sequence: uint64(sent + i + 1), AwaitSettlementMs: 5000}
			hold, _ := together.Hold(batch, 1, requests[i])
			batch.holds = append(batch.holds, hold)
		}
		open.Add(burst)
		h.Offer(0, requests, batch)
		open.Wait()
	}
}
