//go:build long

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

const craneVariable = "FREIGHT_TEST_CRANE"

// TestMain lets the test binary play this command, for the arguments that package devcluster gives its children.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
		return
	}
	role, config := "server", os.Args[3]
	if os.Args[1] == "edge" {
		name, _, _ := strings.Cut(filepath.Base(config), ".")
		role, _ = "tractor", os.Setenv("TESSEL_SUBJECT", freight.Tractors.Subject(devcluster.Site, name))
	}
	os.Args = []string{"freight", role, config, os.Getenv(craneVariable)}
	main()
}

// crane refuses closed keys, and does not drop repeats. The test plays the first hand-off of each container.
type crane struct {
	mu      sync.Mutex
	keys    map[string]int // the status for a lookup
	lifts   map[string][]string
	scripts map[string]func(lift func() int) int
	// stops takes the token of each lift that it is told to stop.
	stops chan string
}

func (c *crane) handOff(w http.ResponseWriter, r *http.Request) {
	var move freight.Move
	if json.NewDecoder(r.Body).Decode(&move) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	lift := func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		if key := r.PathValue("key"); c.keys[key] != http.StatusGone {
			c.keys[key], c.lifts[move.Container] = http.StatusOK, append(c.lifts[move.Container], filepath.Base(r.Header.Get("From")))
		}
		return c.keys[r.PathValue("key")]
	}
	c.mu.Lock()
	script := c.scripts[move.Container]
	delete(c.scripts, move.Container)
	c.mu.Unlock()
	if script == nil {
		time.Sleep(time.Second)
		w.WriteHeader(lift())
	} else {
		w.WriteHeader(script(lift))
	}
}

func (c *crane) lookUp(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if key := r.PathValue("key"); c.keys[key] == 0 {
		c.keys[key] = http.StatusGone
	}
	w.WriteHeader(c.keys[r.PathValue("key")])
}

func (c *crane) stop(_ http.ResponseWriter, r *http.Request) {
	c.lookUp(httptest.NewRecorder(), r)
	select {
	case c.stops <- r.Header.Get("Tessel-Token"):
	default:
	}
}

// terminal has three servers, with default settings.
type terminal struct {
	*devcluster.Cluster
	crane  *crane
	client *client.Client
}

func startTerminal(t *testing.T) *terminal {
	c := &crane{keys: map[string]int{}, lifts: map[string][]string{}, scripts: map[string]func(func() int) int{}, stops: make(chan string, 1)}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /lifts/{key}", c.handOff)
	mux.HandleFunc("POST /lifts/{key}/close", c.lookUp)
	mux.HandleFunc("POST /lifts/{key}/stop", c.stop)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Setenv(craneVariable, server.URL)
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	caller, err := client.New(cluster.Addresses())
	require.NoError(t, err)
	t.Cleanup(func() { _ = caller.Close() })
	return &terminal{cluster, c, caller}
}

func (y *terminal) tractor(t *testing.T, name string) *devcluster.Tractor {
	tractor, err := y.AddTractor(name, 0, nil)
	require.NoError(t, err)
	tractor.Subject = freight.Tractors.Subject(devcluster.Site, name)
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	return tractor
}

type mishap struct {
	// play is the first tractor's hand-off. It returns the crane's answer.
	play func(first *devcluster.Tractor, by time.Time, lift func() int) int
	// spareLifts says that the spare does the move, and the first tractor does not.
	spareLifts bool
}

var mishaps = map[string]mishap{
	"dies before the lift": {spareLifts: true, play: func(first *devcluster.Tractor, _ time.Time, _ func() int) int {
		first.Kill()
		return http.StatusRequestTimeout
	}},
	"dies after the lift": {play: func(first *devcluster.Tractor, _ time.Time, lift func() int) int {
		defer first.Kill()
		return lift()
	}},
	"is held up in a lane": {spareLifts: true, play: func(first *devcluster.Tractor, by time.Time, lift func() int) int {
		first.SetWiFi(false)
		time.Sleep(time.Until(by) + 3*time.Second)
		return lift()
	}},
	"finishes in a lane": {play: func(first *devcluster.Tractor, _ time.Time, lift func() int) int {
		first.SetWiFi(false)
		return lift()
	}},
	"dies just before the deadline": {spareLifts: true, play: func(first *devcluster.Tractor, by time.Time, _ func() int) int {
		time.Sleep(time.Until(by))
		first.Kill()
		return http.StatusRequestTimeout
	}},
}

func TestAJobIsFinishedOnceAndSoonWhateverBecomesOfItsTractor(t *testing.T) {
	y, count := startTerminal(t), 0
	for name, m := range mishaps {
		count++
		first, spare := y.tractor(t, fmt.Sprint("first", count)), y.tractor(t, fmt.Sprint("spare", count))
		t.Run("the tractor "+name, func(t *testing.T) {
			t.Parallel()
			y.run(t, m, first, spare)
		})
	}
}

func (y *terminal) run(t *testing.T, m mishap, first, spare *devcluster.Tractor) {
	job, by, played := freight.Jobs.Subject(devcluster.Site, first.Name), time.Now().Add(8*time.Second), make(chan struct{})
	y.crane.mu.Lock()
	y.crane.scripts[first.Name] = func(lift func() int) int {
		defer close(played)
		return m.play(first, by, lift)
	}
	y.crane.mu.Unlock()
	order := freight.Order{Move: freight.Move{Container: first.Name, Crane: "14", By: by}, Assignment: freight.Assignment{Tractor: first.Name}, Spares: []string{spare.Name}}
	_, _, err := freight.Dispatch.Send(t.Context(), y.client, job, order)
	require.NoError(t, err)

	require.Eventually(t, func() bool {
		state, _, _ := freight.Jobs.Load(t.Context(), y.client, job)
		return state.Status == freight.Done
	}, time.Until(by)+30*time.Second, 20*time.Millisecond)
	t.Logf("the job ended %v after its deadline", time.Since(by).Round(10*time.Millisecond))

	// The first tractor comes back, with all that it recorded, and is free again.
	<-played
	if first.SetWiFi(true); !first.Running() {
		require.NoError(t, first.Start())
	}
	require.Eventually(t, func() bool {
		state, _, err := freight.Tractors.Load(t.Context(), y.client, first.Subject)
		return err == nil && state == freight.Tractor{}
	}, 30*time.Second, 50*time.Millisecond)
	now, err := y.client.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: first.Subject})
	require.NoError(t, err)
	require.Equal(t, first.Name, now.Holder.GetName())
	require.Zero(t, now.RejectedCount)
	require.Zero(t, now.OwesCount)

	lifter := first.Name
	if m.spareLifts {
		lifter = spare.Name
	}
	y.crane.mu.Lock()
	defer y.crane.mu.Unlock()
	require.Equal(t, []string{lifter}, y.crane.lifts[first.Name])
}

func TestAReassignedJobHasItsLiftStoppedAndDoneByTheOtherTractor(t *testing.T) {
	y, accepted := startTerminal(t), make(chan struct{})
	y.tractor(t, "first")
	y.tractor(t, "second")
	y.crane.mu.Lock()
	y.crane.scripts["K-1"] = func(func() int) int {
		close(accepted)
		return http.StatusAccepted
	}
	y.crane.mu.Unlock()
	job := freight.Jobs.Subject(devcluster.Site, "J-1")
	_, _, err := freight.Dispatch.Send(t.Context(), y.client, job, freight.Order{Move: freight.Move{Container: "K-1", Crane: "14"}, Assignment: freight.Assignment{Tractor: "first"}})
	require.NoError(t, err)
	<-accepted
	_, _, err = freight.Reassign.Send(t.Context(), y.client, job, freight.Assignment{Tractor: "second"})
	require.NoError(t, err)
	_, err = y.client.ReportFailed(t.Context(), <-y.crane.stops, freight.KeyIsClosed)
	require.NoError(t, err)

	require.Eventually(t, func() bool {
		state, _, _ := freight.Jobs.Load(t.Context(), y.client, job)
		return state.Status == freight.Done
	}, time.Minute, 20*time.Millisecond)
	y.crane.mu.Lock()
	defer y.crane.mu.Unlock()
	require.Equal(t, []string{"second"}, y.crane.lifts["K-1"])
}
