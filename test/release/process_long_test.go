//go:build long

package release

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// commits has each release's, by its version.
var commits = map[int]string{1: "09dcc66", 3: "72dbc1e", 4: "6b0192b", 5: "44e844a", 6: "79a66c72"}

// stock names this release's tessel program as a host's build.
const stock = "stock"

// TestMain lets the test binary play a host. A file beside the host's config names its build, or another program to become.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[2] != "--config" {
		m.Run()
		return
	}
	limits.LeastHistory = time.Second
	runs, err := os.ReadFile(strings.TrimSuffix(os.Args[3], ".generated.yaml") + ".runs")
	if err != nil {
		log.Fatal(err)
	}
	if build, ours := builds[string(runs)]; ours {
		err = build.Run(os.Args[1:])
	} else if string(runs) == stock {
		os.Exit(cli.Run(context.Background(), os.Args[1:], nil, os.Stdout, os.Stderr))
	} else {
		err = syscall.Exec(string(runs), os.Args, os.Environ())
	}
	if err != nil {
		log.Fatal(err)
	}
}

// release is the programs of an earlier release.
type release struct {
	depot, tessel, simulator string
	version                  int
}

// says puts the release's version into a text.
func (r release) says(format string) string { return fmt.Sprintf(format, r.version) }

// lastRelease is the only one that can run beside this one.
func lastRelease(t *testing.T) release { return buildRelease(t, version.Previous) }

func buildRelease(t *testing.T, number int) release {
	return buildCommit(t, commits[number], number)
}

func buildCommit(t *testing.T, commit string, number int) release {
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Fatalf("this test builds commit %s, which this clone lacks (a shallow one needs git fetch --unshallow): %v", commit, err)
	}
	dir := t.TempDir()
	const script = `set -euo pipefail
		git -C ../.. archive "$1" | tar -x -C "$2"
		mkdir -p "$2/test/release" "$2/bin" && cp -r depot "$2/test/release/"
		go build -C "$2" -tags before7 -trimpath -o bin/ ./cmd/tessel ./cmd/tessel-sim ./test/release/depot/cmd`
	out, err := exec.Command("bash", "-c", script, "build", commit, dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return release{depot: filepath.Join(dir, "bin", "cmd"), tessel: filepath.Join(dir, "bin", "tessel"), simulator: filepath.Join(dir, "bin", "tessel-sim"), version: number}
}

// realSite is some servers and tractors, each a process.
type realSite struct {
	yard
	*devcluster.Cluster
	tractors map[string]*devcluster.Tractor
	onBoard  map[string]*client.Client
	// hosts has the servers and the tractors.
	hosts map[string]*devcluster.Process
}

// newSite has only a crane.
func newSite(t *testing.T) *realSite {
	s := &realSite{
		yard:     yard{t: t, crane: newCrane()},
		tractors: map[string]*devcluster.Tractor{}, onBoard: map[string]*client.Client{}, hosts: map[string]*devcluster.Process{},
	}
	crane := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, s.crane.ask(r.Context(), r.FormValue("verb"), r.FormValue("key"), r.FormValue("job")))
	}))
	t.Cleanup(crane.Close)
	t.Setenv(depot.CraneVariable, crane.URL)
	return s
}

func startSite(t *testing.T, build string) *realSite {
	return startSiteWith(t, build, devcluster.Options{})
}

func startSiteWith(t *testing.T, build string, options devcluster.Options) *realSite {
	s := newSite(t)
	options.Dir = t.TempDir()
	for _, name := range servers {
		install(t, options.Dir, name, build)
	}
	var err error
	s.Cluster, err = devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	s.adoptServers()
	return s
}

// adoptServers ends the hosts with the test, and dials the servers.
func (s *realSite) adoptServers() {
	t := s.t
	for _, server := range s.Servers {
		s.hosts[server.Name] = server.Process
	}
	t.Cleanup(func() {
		for name, host := range s.hosts {
			host.Kill()
			text := s.log(name)
			if strings.Contains(text, "DATA RACE") || t.Failed() {
				t.Errorf("the log of %s ends:\n%s", name, text[max(0, len(text)-3000):])
			}
		}
		require.NoError(t, s.Close())
	})
	s.client = s.dial(s.Addresses()...)
}

func install(t *testing.T, dir, host, build string) {
	require.NoError(t, os.WriteFile(filepath.Join(dir, host+".runs"), []byte(build), 0o600))
}

func (s *realSite) dial(addresses ...string) *client.Client {
	c, err := client.New(addresses)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *realSite) dialOnBoard(tractor *devcluster.Tractor) *client.Client {
	c, err := tractor.Dial()
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *realSite) log(host string) string {
	text, err := os.ReadFile(s.hosts[host].LogPath)
	require.NoError(s.t, err)
	return string(text)
}

func (s *realSite) awaitLog(host, text string) {
	s.t.Helper()
	s.await(host+" logs "+text, func() bool { return strings.Contains(s.log(host), text) })
}

func (s *realSite) addTractor(name, build string) {
	install(s.t, s.Dir, name, build)
	tractor, err := s.AddTractor(name, 0, nil)
	require.NoError(s.t, err)
	s.tractors[name], s.hosts[name], s.onBoard[name] = tractor, tractor.Process, s.dialOnBoard(tractor)
}

// start starts hosts that do not run.
func (s *realSite) start(build string, hosts ...string) {
	for _, name := range hosts {
		install(s.t, s.Dir, name, build)
		require.NoError(s.t, s.hosts[name].Start())
	}
}

// deploy restarts hosts, one by one, with another build.
func (s *realSite) deploy(build string, hosts ...string) {
	for _, name := range hosts {
		s.hosts[name].Stop()
		s.start(build, name)
		s.await(name+" has caught up", s.serversAreWhole)
	}
}

// tessel runs a command of this release, or of the one whose program is given.
func (s *realSite) tessel(program string, args ...string) string {
	s.t.Helper()
	args = append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
	if program != "" {
		out, err := exec.Command(program, args...).CombinedOutput()
		require.NoError(s.t, err, "%s", out)
		return string(out)
	}
	var out strings.Builder
	require.Zero(s.t, cli.Run(s.t.Context(), args, nil, &out, &out), out.String())
	return out.String()
}

// load sends orders to subjects, each with a message, a timer and a commitment in turn, and keeps those that were accepted.
type load struct {
	stop    context.CancelFunc
	senders sync.WaitGroup

	mu       sync.Mutex
	accepted []depot.Order
	failures []error
	slowest  time.Duration
}

// startLoad sends a tractor's orders on board.
func (s *realSite) startLoad(prefix string, names []string, gap time.Duration, adjust ...func(*depot.Order)) *load {
	running, stop := context.WithCancel(s.t.Context())
	l := &load{stop: stop}
	s.t.Cleanup(l.end)
	for i, name := range names {
		via := s.client
		if s.onBoard[name] != nil {
			via = s.onBoard[name]
		}
		l.senders.Go(func() {
			for n := 0; running.Err() == nil; n++ {
				order := depot.Order{Note: fmt.Sprintf("%s %s %d", prefix, name, n), Lift: n%3 == 0}
				switch n % 3 {
				case 1:
					order.To = id(names[(i+n)%len(names)])
				case 2:
					order.After = 300 * time.Millisecond
				}
				for _, change := range adjust {
					change(&order)
				}
				l.send(running, via, name, order)
				time.Sleep(gap)
			}
		})
	}
	return l
}

func (l *load) send(running context.Context, via *client.Client, name string, order depot.Order) {
	ctx, cancel := context.WithTimeout(running, patience)
	defer cancel()
	began := time.Now()
	_, err := via.Send(ctx, request(name, order))
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.accepted, l.slowest = append(l.accepted, order), max(l.slowest, time.Since(began))
	} else if running.Err() == nil {
		l.failures = append(l.failures, fmt.Errorf("%s: %w", order.Note, err))
	}
}

func (l *load) end() {
	l.stop()
	l.senders.Wait()
}

// judge ends a load, and checks that all that it was promised happens, once.
func (s *realSite) judge(l *load, names []string) {
	s.t.Helper()
	l.end()
	require.NoError(s.t, errors.Join(l.failures...))
	require.Greater(s.t, len(l.accepted), 10*len(names))
	s.requireCarriedOut(names, l.accepted...)
	for name := range s.tractors {
		require.Zero(s.t, s.describe(name).GetRejectedCount(), name)
	}
	s.t.Logf("%d orders, of which the slowest took %v", len(l.accepted), l.slowest.Round(time.Millisecond))
}
