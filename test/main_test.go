// Package test runs servers and workers as real processes, and judges them by
// what clients, readers and the crane saw.
package test

import (
	"context"
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/crane"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// patience bounds every wait. It is far above what any should take.
const patience = time.Minute

var withTLS = flag.Bool("tls", false, "start sites with mutual TLS, for the benchmarks")

// shortHistory names a variable that lets servers keep their history for seconds.
const shortHistory = "TEST_SHORT_HISTORY"

// TestMain lets the test binary play the tessel command, and a worker.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		m.Run()
	case os.Args[1] == workCommand:
		work(os.Args[2:])
	case os.Args[1] == truckCommand:
		runTruck(os.Args[2:])
	case os.Args[1] == "serve" && os.Getenv(serversHostPads) != "":
		servePads(os.Args[2:])
	default:
		lowerFileLimit()
		if os.Getenv(shortHistory) != "" {
			limits.LeastHistory = time.Second
		}
		os.Exit(cli.Main(os.Args[1:]))
	}
}

// site is a cluster with a crane and a client.
type site struct {
	*devcluster.Cluster
	t      testing.TB
	crane  *crane.Crane
	client *client.Client
	reader paging.Reader
	// others are the processes whose CPU a benchmark counts with the servers'.
	others []*devcluster.Process
}

func startSite(t testing.TB) *site {
	c, err := crane.Start()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	s := startSiteWith(t, c.Targets())
	s.crane = c
	return s
}

// startSiteWith starts one with no crane.
func startSiteWith(t testing.TB, targets map[string]config.Target) *site {
	// The first call decides when all of a test's folders are deleted, which must be after the servers have stopped.
	t.TempDir()
	s := &site{t: t}
	var err error
	s.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{Targets: targets, TLS: *withTLS, Adjust: devcluster.WithoutBackup})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, server := range s.Servers {
			showLogOnFailure(t, server.Process)
		}
		require.NoError(t, s.Close())
	})

	s.client, err = client.New(s.Addresses(), client.WithCredential(s.Credential))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.client.Close()) })
	s.reader = paging.Reader{API: s.client.API(), Timeout: patience}
	return s
}

// showLogOnFailure also fails the test if the race detector spoke in the child.
func showLogOnFailure(t testing.TB, p *devcluster.Process) {
	const shown = 6000
	log := logOf(t, p)
	if _, race, found := strings.Cut(log, "WARNING: DATA RACE"); found {
		t.Errorf("%s has a data race: %s", p.Name, race[:min(len(race), shown)])
	}
	if t.Failed() {
		t.Logf("the log of %s ends:\n%s", p.Name, log[max(0, len(log)-shown):])
	}
}

func logOf(t testing.TB, p *devcluster.Process) string {
	log, err := os.ReadFile(p.LogPath)
	require.NoError(t, err)
	return string(log)
}

func await(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(patience); !happened(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(giveUp), "waited in vain until %s", what)
	}
}

func (s *site) context() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

func appendRequest(subject, data string) *tesselv1.SendRequest {
	return &tesselv1.SendRequest{Subject: subject, Command: "append", Data: []byte(data)}
}

func (s *site) append(subject, data string) *tesselv1.Receipt {
	s.t.Helper()
	receipt, err := s.client.Send(s.context(), appendRequest(subject, data))
	require.NoError(s.t, err)
	require.Equal(s.t, tesselv1.Status_SAVED, receipt.Status)
	return receipt
}

func (s *site) describe(subject string) *tesselv1.Description {
	s.t.Helper()
	description, err := paging.Call(s.t.Context(), patience, s.reader.API.Describe, &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(s.t, err)
	return description
}

func (s *site) holder(subject string) (server *devcluster.Server) {
	await(s.t, subject+" has a holder", func() bool {
		server = s.Server(s.describe(subject).Holder.GetName())
		return server != nil
	})
	return server
}

func (s *site) awaitCommitment(subject, id string, reached func(tesselv1.CommitmentState) bool) (c *tesselv1.Commitment) {
	s.t.Helper()
	await(s.t, "commitment "+id+" reaches its state", func() bool {
		var err error
		c, err = paging.Call(s.t.Context(), patience, s.reader.API.GetCommitment, &tesselv1.GetCommitmentRequest{Subject: subject, Id: id})
		require.NoError(s.t, err)
		return reached(c.State)
	})
	return c
}

var settled = tesselv1.CommitmentState.Settled

func inDoubt(state tesselv1.CommitmentState) bool { return state == tesselv1.CommitmentState_IN_DOUBT }

// journal reads a whole journal, checking its hash chain and that each epoch had one writer.
func (s *site) journal(subject string) []*tesselv1.JournalEntry {
	s.t.Helper()
	entries, err := s.reader.VerifiedJournal(s.t.Context(), subject)
	require.NoError(s.t, err)
	previous := &tesselv1.Entry{}
	for _, e := range entries {
		if e.Entry.Begin != nil {
			require.Equal(s.t, previous.Epoch+1, e.Entry.Epoch, "%s: %v", subject, e.Entry)
		} else {
			require.Equal(s.t, [2]uint64{previous.Epoch, previous.Run}, [2]uint64{e.Entry.Epoch, e.Entry.Run}, "%s has a second writer: %v", subject, e.Entry)
		}
		previous = e.Entry
	}
	return entries
}
