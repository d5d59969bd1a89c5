//go:build long

package test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/vda5050/internal/broker"
)

var (
	terminalSize = flag.Int("terminal", 800, "how many vehicles send states in the benchmark")
	stateRate    = flag.Int("states", 10, "how many each sends a second")
	loadTime     = flag.Duration("load", 20*time.Second, "for how long")
)

// waits are those of one leg of an order's way.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, wait)
}

func (w *waits) report(b *testing.B, leg string) {
	require.NotEmpty(b, w.all, leg)
	slices.Sort(w.all)
	b.ReportMetric(w.all[len(w.all)/2].Seconds()*1000, leg+"-p50-ms")
	b.ReportMetric(w.all[len(w.all)*99/100].Seconds()*1000, leg+"-p99-ms")
}

// BenchmarkTerminal has each vehicle drive orders of 5 to 25 nodes, a node a second. Beside them a bare HTTP target is called and reports,
// which shows what the same two legs take with no gateway and no broker.
func BenchmarkTerminal(b *testing.B) {
	calls := make(chan string, 1)
	bare := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls <- r.Header.Get("Tessel-Token")
		w.WriteHeader(http.StatusAccepted)
	}))
	defer bare.Close()
	r := newRig(b, 2*time.Minute, map[string]config.Target{"bare": {URL: bare.URL, ReportWithin: time.Minute}})
	r.awaitReady()

	var out, back, bareOut, bareBack waits
	var states, orders atomic.Int64
	var over atomic.Bool
	var planners, drivers sync.WaitGroup
	stop := make(chan struct{})
	for i := range *terminalSize {
		name := fmt.Sprint("acme/v", i)
		var cameAt, endedAt, nodesLeft, nodes atomic.Int64
		v := r.addVehicle([]string{"uagv/v2", "vda5050/v3"}[i%2], name, func(m broker.Message) {
			if strings.HasSuffix(m.Topic, "/order") {
				cameAt.Store(time.Now().UnixNano())
				nodesLeft.Store(nodes.Load())
			}
		})
		drivers.Go(func() {
			time.Sleep(rand.N(time.Second))
			for n, ticks := 0, time.Tick(time.Second/time.Duration(*stateRate)); ; n++ {
				select {
				case <-stop:
					return
				case <-ticks:
				}
				if states.Add(1); n%*stateRate > 0 || nodesLeft.Load() == 0 || time.Now().UnixNano()-cameAt.Load() < int64(500*time.Millisecond) {
					v.SendState()
					continue
				}
				if nodesLeft.Add(-1) == 0 {
					endedAt.Store(time.Now().UnixNano())
				}
				v.Step()
			}
		})
		planners.Go(func() {
			time.Sleep(3*time.Second + rand.N(10*time.Second))
			for drives := 1; !over.Load(); drives++ {
				nodes.Store(4 + rand.Int64N(21))
				call, began := &tesselv1.Call{Target: "vehicles", Destination: name, Data: roundTrip(int(nodes.Load()))}, time.Now()
				receipt, err := r.owe(b.Context(), "yard/log/"+name, time.Minute, call)
				if !assert.NoError(b, err) || !assert.Equal(b, tesselv1.CommitmentState_FULFILLED, receipt.Settlements[0].State, receipt) {
					return
				}
				back.add(time.Since(time.Unix(0, endedAt.Load())))
				out.add(time.Unix(0, cameAt.Load()).Sub(began))
				assert.Equal(b, drives, v.Drives())
				orders.Add(1)
			}
		})
	}
	planners.Go(func() {
		for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
			began, settled := time.Now(), make(chan time.Time)
			go func() {
				_, err := r.owe(b.Context(), "yard/log/bare", time.Minute, &tesselv1.Call{Target: "bare"})
				assert.NoError(b, err)
				settled <- time.Now()
			}()
			token := <-calls
			bareOut.add(time.Since(began))
			time.Sleep(20 * time.Millisecond)
			began = time.Now()
			_, err := r.client.ReportDone(b.Context(), token, nil)
			assert.NoError(b, err)
			bareBack.add((<-settled).Sub(began))
		}
	})

	time.Sleep(13 * time.Second) // Every vehicle is then at work.
	before, err := r.gateway.Usage()
	require.NoError(b, err)
	read, began := r.metric("tessel_vda5050_states_total"), time.Now()
	time.Sleep(*loadTime)
	after, err := r.gateway.Usage()
	require.NoError(b, err)
	b.ReportMetric((r.metric("tessel_vda5050_states_total")-read)/time.Since(began).Seconds(), "states/s")
	b.ReportMetric((after.CPU-before.CPU).Seconds()/time.Since(began).Seconds(), "cores")
	over.Store(true)
	planners.Wait()
	close(stop)
	drivers.Wait()

	// A vehicle also sends one for each order that it takes.
	r.await("every state was read", func() bool { return r.metric("tessel_vda5050_states_total") >= float64(states.Load()+orders.Load()) })
	assert.Zero(b, r.metric("tessel_vda5050_events_dropped_total"))
	b.ReportMetric(float64(after.PeakMemoryBytes)/(1<<20), "MiB")
	b.ReportMetric(float64(orders.Load()), "orders")
	b.ReportMetric(0, "ns/op")
	out.report(b, "out")
	back.report(b, "back")
	bareOut.report(b, "bare-out")
	bareBack.report(b, "bare-back")
}

// roundTrip is an order from the node "0" and back to it.
func roundTrip(edgeCount int) []byte {
	nodes, edges := []fields{{"nodeId": "0"}}, []fields{}
	for i := 1; i <= edgeCount; i++ {
		nodes = append(nodes, fields{"nodeId": fmt.Sprint(i % edgeCount), "nodePosition": fields{"x": 1000 * rand.Float64(), "y": 300 * rand.Float64(), "mapId": "yard"}})
		edges = append(edges, fields{"edgeId": fmt.Sprint("edge-", i)})
	}
	return encode(fields{"nodes": nodes, "edges": edges})
}
