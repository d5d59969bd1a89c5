package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const (
	benchGroups   = 24
	benchStepSize = 300
)

// bench is several engines in one process, on real time and the real disk.
type bench struct {
	engines         [6]atomic.Pointer[Engine]
	frames, entries atomic.Int64
	pending         sync.WaitGroup
	slow            NodeID
}

type benchLink struct {
	*bench
	from NodeID
}

func (l benchLink) Silent(NodeID) bool  { return false }
func (l benchLink) Suspect(NodeID) bool { return false }

func (benchLink) Reassure(NodeID) {}

func (l benchLink) Dial(context.Context, NodeID) (io.ReadWriteCloser, error) {
	return nil, errors.ErrUnsupported
}

func (l benchLink) Send(to NodeID, frame []byte) {
	l.frames.Add(1)
	if e := l.engines[to].Load(); e != nil {
		e.Receive(l.from, slices.Clone(frame))
	}
}

// steps is a batch, as the times at which its steps arrived.
type steps []time.Time

func (steps) Abandon() { panic("a leader changed during the benchmark") }

// timingMachine proposes whatever has gathered, and keeps only latencies.
type timingMachine struct {
	Machine
	*bench
	group     *Group
	mu        sync.Mutex
	gathered  steps
	latencies []time.Duration
}

func (m *timingMachine) Applied() Mark   { return Mark{} }
func (m *timingMachine) Durable() uint64 { return 1 << 62 }
func (m *timingMachine) Led(Leadership)  {}

func (m *timingMachine) submit() {
	m.pending.Add(1)
	m.mu.Lock()
	m.gathered = append(m.gathered, time.Now())
	m.mu.Unlock()
	m.group.Notify()
}

func (m *timingMachine) NextProposal(uint64, []byte) ([]byte, Waiter) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := min(len(m.gathered), 1000)
	if n == 0 {
		return nil, nil
	}
	batch := m.gathered[:n]
	m.gathered = m.gathered[n:]
	m.entries.Add(1)
	return make([]byte, n*benchStepSize), batch
}

func (m *timingMachine) Apply(entries []Entry, _ Mark) error {
	for _, e := range entries {
		batch, _ := e.Waiter.(steps)
		for _, arrived := range batch {
			m.latencies = append(m.latencies, time.Since(arrived))
		}
		m.pending.Add(-len(batch))
	}
	return nil
}

// start returns the leaders' machines.
func (s *bench) start(tb *testing.B, nodes []NodeID, witnesses bool) (leaders []*timingMachine) {
	for _, id := range nodes {
		e, err := Open(Config{ID: id, Unused: true, FS: s.disk(id), Dir: tb.TempDir(), Transport: benchLink{s, id}, Fatal: func(err error) { panic(err) }})
		require.NoError(tb, err)
		tb.Cleanup(func() { require.NoError(tb, e.Close()) })
		s.engines[id].Store(e)
		for group := range benchGroups {
			m, founders := &timingMachine{bench: s}, slices.Concat(nodes[group%len(nodes):], nodes[:group%len(nodes)])[:3]
			if !slices.Contains(founders, id) {
				continue
			}
			m.group, err = e.Add(GroupID(group), founders, m)
			require.NoError(tb, err)
			if founders[0] == id {
				leaders = append(leaders, m)
			}
		}
	}
	for _, m := range leaders {
		require.Eventually(tb, func() bool { return m.group.Barrier(context.Background()) == nil }, patience, pollInterval)
		if witnesses {
			require.NoError(tb, m.group.SetWitnesses(context.Background(), except(nodes, m.group.Status().Voters...)))
		}
	}
	return leaders
}

// BenchmarkSteadyLoad offers steps at a fixed rate, spread over the groups.
func BenchmarkSteadyLoad(tb *testing.B) {
	for _, rate := range []int{1000, 50_000, 400_000, 1_000_000} {
		tb.Run(fmt.Sprint(rate, "_a_second"), func(tb *testing.B) {
			var s bench
			s.offer(tb, s.start(tb, []NodeID{a, b, c}, false), rate)
		})
	}
}

// BenchmarkWitnesses compares five servers with and without witnesses, at 50,000
// steps a second. A slow server takes 20 ms over each flush, and leads nothing.
func BenchmarkWitnesses(tb *testing.B) {
	for _, slow := range []NodeID{0, c} {
		for _, witnesses := range []bool{false, true} {
			tb.Run(fmt.Sprintf("slow=%t/witnesses=%t", slow != 0, witnesses), func(tb *testing.B) {
				s := bench{slow: slow}
				leaders := s.start(tb, []NodeID{a, b, c, d, v}, witnesses)
				s.offer(tb, slices.DeleteFunc(leaders, func(m *timingMachine) bool { return m.group.self == slow }), 50_000)
			})
		}
	}
}

func (s *bench) disk(id NodeID) vfs.FS {
	if id != s.slow {
		return vfs.Default
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))
}

func (s *bench) offer(tb *testing.B, leaders []*timingMachine, rate int) {
	start, frames := time.Now(), s.frames.Load()
	for i := 0; tb.Loop(); i++ {
		for due := time.Duration(i) * time.Second / time.Duration(rate); time.Since(start) < due; {
			continue // a sleep would be too coarse, and bunch the steps
		}
		leaders[i%len(leaders)].submit()
	}
	s.pending.Wait()
	var all []time.Duration
	for _, m := range leaders {
		all = append(all, m.latencies...)
	}
	slices.Sort(all)
	tb.ReportMetric(float64(all[len(all)/2].Microseconds()), "p50-µs")
	tb.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-µs")
	tb.ReportMetric(float64(len(all))/float64(s.entries.Load()), "steps/entry")
	tb.ReportMetric(float64(s.frames.Load()-frames)/tb.Elapsed().Seconds(), "frames/s")
}
