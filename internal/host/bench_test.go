package host_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// instant is a cluster that accepts everything at once, and shows every subject as image.
type instant struct{ image *pb.Image }

func (instant) Propose(_ uint32, commands [][]byte, done func([]*pb.Result)) {
	done(slices.Repeat([]*pb.Result{pb.Accepted}, len(commands)))
}

func (c instant) Query(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
	return &pb.Answer{Answer: &pb.Answer_Image{Image: c.image}}, nil
}

// tally is a kind with the least that a handler can do: one event for each request.
type tally struct{ events uint64 }

func (*tally) Name() string                               { return "k" }
func (*tally) ExactSince() uint32                         { return 1 }
func (*tally) New() kind.State                            { return new(tally) }
func (*tally) Restore(uint32, []byte) (kind.State, error) { return new(tally), nil }
func (*tally) Snapshot() (uint32, []byte, error)          { return 1, nil, nil }

func (t *tally) Apply(uint64, *tesselv1.Event) error {
	t.events++
	return nil
}

func (*tally) Decide(in *kind.Input, out *kind.Output) *tesselv1.Refusal {
	out.Events = []*tesselv1.Event{{Type: "note", Data: in.Data}}
	return nil
}

func instantHost(image *pb.Image) *host.Host {
	return host.New(host.Config{
		Self: &tesselv1.Host{Name: "a", Boot: 1}, Shards: 24, Kinds: []kind.Hosted{{Kind: new(tally)}},
		Cluster: instant{image}, Clock: env.Real().Clock,
	})
}

// drive sends count requests in bursts, as a gateway would, over the subjects in turn.
func drive(b *testing.B, h *host.Host, subjects []string, count int) {
	const burst, senders = 256, 4
	data := make([]byte, 200)
	var all sync.WaitGroup
	for sender := range senders {
		all.Go(func() {
			var open sync.WaitGroup
			done := func(receipt *tesselv1.Receipt) {
				if receipt.Status != tesselv1.Status_SAVED {
					b.Error(receipt)
				}
				open.Done()
			}
			for i := sender; i < count; i += senders {
				open.Add(1)
				h.Handle(&tesselv1.SendRequest{Subject: subjects[i%len(subjects)], Command: "run", Data: data, RequestId: "lane", Sequence: uint64(i + 1)}, done)
				if i/senders%burst == 0 {
					open.Wait()
				}
			}
			open.Wait()
		})
	}
	all.Wait()
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func BenchmarkHandle(b *testing.B) {
	for _, count := range []int{1, 200_000} {
		b.Run(fmt.Sprint("subjects=", count), func(b *testing.B) {
			subjects := make([]string, count)
			for i := range subjects {
				subjects[i] = fmt.Sprint("site/k/container-", i)
			}
			h := instantHost(&pb.Image{})
			defer h.Close()
			empty := liveBytes()
			drive(b, h, subjects, count)
			loaded := liveBytes()
			b.ReportAllocs()
			b.ResetTimer()
			drive(b, h, subjects, b.N)
			b.ReportMetric((loaded-empty)/1e6, "MB-idle")
		})
	}
}

// BenchmarkHandOver drains 20,000 held subjects that are not in memory.
func BenchmarkHandOver(b *testing.B) {
	h := instantHost(heldImage())
	defer h.Close()
	for b.Loop() {
		var moves sync.WaitGroup
		for i := range 20_000 {
			moves.Go(func() {
				if err := h.HandOver(b.Context(), fmt.Sprint("site/k/", i), "", "drain"); err != nil {
					b.Error(err)
				}
			})
		}
		moves.Wait()
	}
}

func heldImage() *pb.Image {
	return &pb.Image{Authority: &pb.Authority{Epoch: 1, Holder: &pb.Run{Id: 1}}, Position: 1, Hash: make([]byte, 32)}
}

// BenchmarkRestore moves a subject with 1 MiB of state, and a tail just short of
// its next snapshot, through a real store until it saves a step.
func BenchmarkRestore(b *testing.B) {
	s := openSite(b)
	a := s.start("a", running(scripted{padding: 1 << 20}))
	for range 9000 {
		a.begin(script{Note: "x"}.to(box))
	}
	a.save(box, script{})
	for b.Loop() {
		if err := a.HandOver(b.Context(), box, "", "move"); err != nil {
			b.Fatal(err)
		}
		a.save(box, script{})
	}
	snapshot := s.shard.Query(&pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: box}}}).GetImage().Snapshot
	b.ReportMetric(float64(s.describe(box).Position-snapshot.Position), "tail-entries")
}
