//go:build long

package conformance

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/edge"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/server"
	"github.com/tessel-freight/tessel/worker"
)

var app = flag.String("app", "", "the absolute path of a probe in another language")

const (
	patience = 3 * time.Minute
	// goHosts lists, in the environment, the commands whose processes have Go's probe.
	goHosts = "GO_PROBE_HOSTS"
)

// TestMain lets the test binary play the tessel command, with Go's probe or without.
func TestMain(m *testing.M) {
	limits.LeastHistory = time.Second
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		undo := trustTargets()
		m.Run()
		undo()
	case !strings.Contains(os.Getenv(goHosts), os.Args[1]):
		os.Exit(cli.Main(os.Args[1:]))
	case os.Args[1] == "serve":
		log.Fatal(hostProbe(server.LoadConfig, server.Run))
	case os.Args[1] == "work":
		log.Fatal(hostProbe(worker.LoadConfig, worker.Run))
	default:
		log.Fatal(hostProbe(edge.LoadConfig, edge.Run))
	}
}

func hostProbe[C any](load func(string) (C, error), run func(context.Context, C, ...tessel.Hostable) error) error {
	settings, err := load(os.Args[3])
	if err != nil {
		return err
	}
	bound, err := boundProbe()
	if err != nil {
		return err
	}
	return run(context.Background(), settings, bound)
}

// rig is a site, and one subject on the host that is being tried.
type rig struct {
	*testing.T
	subject string
	host    *devcluster.Process
	// sender is the tractor's own client, if the host is one.
	client, sender *client.Client
	onBoard        bool
	// setWiFi is nil unless the host is a tractor.
	setWiFi func(bool)
}

// startRig has the subject run by a process of that command.
func startRig(t *testing.T, command string) rig { return startRigWith(t, command, nil) }

func startRigWith(t *testing.T, command string, adjust func(*config.Server)) rig {
	hosts := map[string]string{"serve": "serve", "work": "work", "edge": "serve edge"}[command]
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Adjust: adjust, Prepare: func(cmd *exec.Cmd) {
		if *app == "" {
			cmd.Env = append(cmd.Env, goHosts+"="+hosts)
		} else if strings.Contains(hosts, cmd.Args[1]) {
			cmd.Args = append(cmd.Args, "--app", *app)
		}
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	r := rig{T: t, subject: "yard/probe/p/é", onBoard: command == "edge"}
	r.client = r.dial(cluster.Addresses())
	r.sender = r.client
	switch command {
	case "work":
		r.host, err = cluster.NewWorker("w1", command)
		require.NoError(t, err)
		require.NoError(t, r.host.Start())
		t.Cleanup(r.host.Kill)
	case "edge":
		tractor, err := cluster.NewTractor("t1", command, 0, func(settings *config.Tractor) { settings.Subject = r.subject })
		require.NoError(t, err)
		r.setWiFi = tractor.SetWiFi
		r.host, r.sender = tractor.Process, r.dial([]string{tractor.API}, client.WithAPIToken(tractor.TokenFile))
		require.NoError(t, r.host.Start())
		require.NoError(t, tractor.AwaitHolding(t.Context()))
	}
	return r
}

func (r rig) dial(addresses []string, options ...client.Option) *client.Client {
	c, err := client.New(addresses, options...)
	require.NoError(r, err)
	r.Cleanup(func() { _ = c.Close() })
	return c
}

func (r rig) each(cases map[string]func(rig)) {
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		r.Run(name, func(t *testing.T) {
			within := r
			within.T = t
			cases[name](within)
		})
	}
}

func (r rig) await(what string, ok func() bool) {
	r.Helper()
	for end := time.Now().Add(patience); !ok(); time.Sleep(20 * time.Millisecond) {
		require.True(r, time.Now().Before(end), "waited in vain for %s", what)
	}
}

// send returns a request's final receipt.
func (r rig) send(command string, data []byte) (receipt *tesselv1.Receipt) {
	request := &tesselv1.SendRequest{Subject: r.subject, Command: command, Data: data, RequestId: rand.Text()}
	r.await("a final receipt", func() bool {
		receipt, _ = r.sender.Send(r.Context(), request)
		return !receipt.Refusal.Retryable() && receipt.ProvisionalRun == 0
	})
	return receipt
}

func (r rig) try(s script) *tesselv1.Receipt {
	data, err := json.Marshal(s)
	require.NoError(r, err)
	return r.send("run", data)
}

func (r rig) run(s script) (got reply) {
	receipt := r.try(s)
	require.Nil(r, receipt.Refusal)
	require.NoError(r, json.Unmarshal(receipt.Data, &got))
	require.True(r, slices.Equal(receipt.Commitments, got.IDs))
	return got
}

func (r rig) notes() []string {
	var n notebook
	r.await("a state", func() bool {
		state, err := r.client.API().GetState(r.Context(), &tesselv1.GetStateRequest{Subject: r.subject})
		return err == nil && json.Unmarshal(state.Data, &n) == nil
	})
	return n.Notes
}

// awaitNote returns the rest of the one note that starts so.
func (r rig) awaitNote(prefix string) string {
	var found []string
	r.await("the note "+prefix, func() bool {
		found = slices.DeleteFunc(r.notes(), func(note string) bool { return !strings.HasPrefix(note, prefix) })
		return len(found) > 0
	})
	require.Len(r, found, 1)
	return strings.TrimPrefix(found[0], prefix)
}

func (r rig) outcome(id string) string { return r.awaitNote("settled " + id + ": ") }

func (r rig) owe(o order) string { return r.run(script{Owe: []order{o}}).IDs[0] }

// target is an outside system. It closes a key that is checked before it is used.
type target struct {
	url    string
	mu     sync.Mutex
	keys   []string
	status map[string]int
}

// target answers its calls with the statuses in turn, and then with 200. It runs meanwhile during each, if that is not nil.
func (r rig) target(meanwhile func(http.Header), statuses ...int) *target {
	t := &target{status: map[string]int{}}
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		check := request.URL.RawQuery == "check"
		status := t.take(request.Header.Get("Idempotency-Key"), check, statuses)
		if meanwhile != nil && !check && status != http.StatusUnprocessableEntity {
			meanwhile(request.Header)
		}
		w.WriteHeader(status)
		fmt.Fprint(w, "lifted")
	}))
	r.Cleanup(listener.Close)
	t.url = listener.URL
	return t
}

func (t *target) take(key string, check bool, statuses []int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch last := t.status[key]; {
	case check && (last == http.StatusOK || last == http.StatusBadGateway):
		return http.StatusOK
	case check && last == http.StatusAccepted:
	case check, last == http.StatusUnprocessableEntity:
		t.status[key] = http.StatusUnprocessableEntity
	default:
		t.status[key] = slices.Concat(statuses, []int{http.StatusOK})[min(len(t.keys), len(statuses))]
		t.keys = append(t.keys, key)
	}
	return t.status[key]
}

func (t *target) calls() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.keys)
}
