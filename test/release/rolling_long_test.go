//go:build long

package release

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// current is a build of this release that reads what the last release's depot writes, and writes the same.
const current = "buggy"

// twoSites is a yard of five servers and a quay of three, which hosts subjects for it. Each has a worker. Callers are at the yard.
type twoSites struct {
	*realSite
	old release
	// apis is by server.
	apis map[string]string
}

var (
	yardServers = []string{"s1", "s2", "s3", "s4", "s5"}
	quayServers = []string{"q1", "q2", "q3"}
	workers     = map[string]string{"yard": "yard-worker", "quay": "quay-worker"}
)

func startTwoSites(t *testing.T, old release) *twoSites {
	s := &twoSites{realSite: newSite(t), old: old, apis: map[string]string{}}
	s.Cluster = &devcluster.Cluster{Dir: t.TempDir()}
	require.NoError(t, os.Mkdir(s.archive(), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(s.archive(), "archive.confirmed"), nil, 0o600))
	sites := map[string]config.Site{}
	targets := map[string]config.Target{"absent": {URL: "http://" + s.freeAddress()}}
	for site, names := range map[string][]string{"yard": yardServers, "quay": quayServers} {
		known := config.Site{Shards: depot.Shards, Host: site == "yard"}
		for _, name := range names {
			known.Servers, s.apis[name] = append(known.Servers, config.Member{Name: name, Address: s.freeAddress()}), s.freeAddress()
		}
		sites[site] = known
	}
	for site, other := range map[string]string{"yard": "quay", "quay": "yard"} {
		as := func(name string) config.Process {
			return config.Process{Cluster: "local", Site: site, Name: name, Servers: sites[site].Servers, CacheMiB: 128}
		}
		s.add(workers[site], "work", as(workers[site]))
		for _, member := range sites[site].Servers {
			name := member.Name
			s.add(name, "serve", config.Server{
				Process: as(name), DataDir: filepath.Join(s.Dir, name), APIListen: s.apis[name], Sites: map[string]config.Site{other: sites[other]}, Targets: targets,
				Archive: "file://" + s.archive(), ContinuousBackup: new(true), SegmentKiB: 64,
			})
			if site == "yard" {
				s.Servers = append(s.Servers, &devcluster.Server{Process: s.hosts[name], API: s.apis[name]})
			}
		}
	}
	s.adoptServers()
	for name := range s.hosts {
		s.start(old.depot, name)
	}
	s.awaitWhole()
	return s
}

func (s *twoSites) archive() string { return filepath.Join(s.Dir, "archive") }

func (s *twoSites) awaitBackup() {
	s.t.Helper()
	asked := time.Now()
	s.await("the backup has caught up", func() bool { return s.status().GetArchive().GetBackedUp().AsTime().After(asked) })
}

// requireSoundBackup has a release's program replay the yard's continuous backup, which both releases have written to.
func (s *twoSites) requireSoundBackup(program string) {
	s.t.Helper()
	s.awaitBackup()
	require.Positive(s.t, s.status().Archive.ArchivedSegments)
	args := []string{"backup", "verify", "file://" + s.archive(), "--cluster", "local", "--site", "yard"}
	var out strings.Builder
	if program == "" {
		require.Zero(s.t, cli.Run(s.t.Context(), args, nil, &out, &out), &out)
		return
	}
	verify := exec.Command(program, args...)
	verify.Stdout, verify.Stderr = &out, &out
	require.NoError(s.t, verify.Run(), &out)
}

func (s *twoSites) freeAddress() string {
	address, release, err := devcluster.ReservePort(0)
	require.NoError(s.t, err)
	s.t.Cleanup(release)
	return address
}

func (s *twoSites) add(name, command string, settings any) {
	text, err := config.Format(settings)
	require.NoError(s.t, err)
	path := filepath.Join(s.Dir, name+".generated.yaml")
	require.NoError(s.t, os.WriteFile(path, text, 0o600))
	s.hosts[name] = &devcluster.Process{Name: name, Args: []string{command, "--config", path}, LogPath: filepath.Join(s.Dir, name+".log")}
}

// try runs a command of this release.
func (s *twoSites) try(args ...string) (output string, succeeded bool) {
	var out strings.Builder
	code := cli.Run(s.t.Context(), append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "10s"), nil, &out, &out)
	return out.String(), code == 0
}

func (s *twoSites) awaitOutput(text string, args ...string) {
	s.t.Helper()
	var out string
	defer func() {
		if s.t.Failed() {
			s.t.Log(out)
		}
	}()
	s.await(fmt.Sprintf("%v says %q", args, text), func() (ok bool) {
		out, ok = s.try(args...)
		return ok && strings.Contains(out, text)
	})
}

func (s *twoSites) awaitWhole() {
	s.t.Helper()
	s.awaitOutput("", "status", "yard", "quay")
}

func (s *twoSites) awaitProbe(server, path string) {
	s.t.Helper()
	s.await(path+" of "+server+" passes", func() bool {
		response, err := http.Get("http://" + s.apis[server] + path)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// replace follows the manual. A server is asked only by its probes.
func (s *twoSites) replace(build string, hosts ...string) {
	s.t.Helper()
	for _, name := range hosts {
		if s.apis[name] != "" {
			s.awaitProbe(name, "/safe-to-stop")
		} else {
			s.awaitWhole()
		}
		s.hosts[name].Stop()
		s.start(build, name)
		if s.apis[name] != "" {
			s.awaitProbe(name, "/readyz")
		}
	}
}

// requireBlocked waits for a blocker to show, and then checks that the finish is refused for it.
func (s *twoSites) requireBlocked(blocker string) {
	s.t.Helper()
	s.awaitOutput(blocker, "upgrade", "status")
	out, finished := s.try("upgrade", "finish")
	require.False(s.t, finished, out)
	require.Contains(s.t, out, "cannot be finished yet")
}

func (s *twoSites) pin(name, host string) {
	s.t.Helper()
	s.await(host+" holds "+name, func() bool { return s.move(name, host) == nil && s.describe(name).GetHolder().GetName() == host })
}

func TestSitesWithWorkersGuestsAndTractorsUpgradeAsTheManualSays(t *testing.T) {
	old := lastRelease(t)
	s := startTwoSites(t, old)
	for _, name := range []string{"renewed", "kept", "away"} {
		s.addTractor(name, old.depot)
		s.awaitOnBoard(name)
	}
	s.tractors["away"].SetWiFi(false)
	keyed := func(order *depot.Order) {
		if order.Lift && len(order.Note)%2 == 0 {
			order.Key = order.Note
		}
	}
	names := []string{"a", "b", "worked", "visitor", "kept", "quay:a", "quay:b"}
	for _, name := range names {
		s.order(name, depot.Order{Note: "first of " + name})
	}
	traffic := s.startLoad("rolling", names, 50*time.Millisecond, keyed)
	offline := s.startLoad("offline", []string{"away"}, 500*time.Millisecond, keyed)

	var recorded []depot.Order
	for round, build := range []string{current, old.depot, current} {
		s.pin("worked", workers["yard"])
		s.pin("visitor", "quay.q1")
		s.replace(build, yardServers[:2]...)
		s.requireBlocked(map[string]string{current: old.says("the server s3 runs version %d"), old.depot: old.says("the server s1 runs version %d")}[build])
		s.replace(build, yardServers[2:]...)
		if round == 0 {
			s.requireBlocked(old.says("the worker yard-worker runs version %d"))
			s.requireBlocked(old.says("the guest quay.q1 runs version %d"))
			s.awaitOutput("guests (3): quay.q1, quay.q2, quay.q3", "upgrade", "status")
			s.awaitOutput("workers (1): yard-worker\n", "upgrade", "status")
		}
		s.replace(build, slices.Concat(quayServers, []string{workers["yard"], workers["quay"]})...)

		// A tractor changes its program with steps that it has not synced.
		s.tractors["renewed"].SetWiFi(false)
		recorded = append(recorded, depot.Order{Note: fmt.Sprint("on board ", round), To: id("quay:a"), After: time.Millisecond, Lift: true})
		s.sendVia(s.onBoard["renewed"], request("renewed", recorded[round]))
		s.replace(build, "renewed")
		s.tractors["renewed"].SetWiFi(true)
		s.requireCarriedOut([]string{"renewed", "quay:a"}, recorded...)
	}

	s.requireSoundBackup(old.tessel)
	s.awaitProbe("s5", "/safe-to-stop")
	s.hosts["s5"].Stop()
	s.requireBlocked("the server s5 is silent")
	s.start(current, "s5")
	s.awaitOutput("ready to finish", "upgrade", "status")
	s.awaitOutput("finished: the site uses format 7", "upgrade", "finish")

	// The quay can still go back, and exchanges messages meanwhile. Neither its guest nor an old worker gets a subject of the yard's.
	s.awaitOutput("is not finished", "status", "quay")
	s.replace(old.depot, slices.Concat(quayServers, []string{workers["yard"]})...)
	for _, host := range []string{"quay.q1", workers["yard"]} {
		s.awaitProblem(host + old.says(" runs version %d, and is given no subjects"))
		_, err := paging.Call(t.Context(), time.Second, s.client.Admin().MoveSubject, &tesselv1.MoveSubjectRequest{Subject: id("b"), To: host})
		require.ErrorContains(t, err, "cannot run")
	}
	s.requireCarriedOut([]string{"a", "quay:b"}, s.exchange("a", "quay:b")...)
	s.replace(current, slices.Concat(quayServers, []string{workers["yard"]})...)
	s.awaitOutput("finished: the site uses format 7", "upgrade", "finish", "--site", "quay")

	s.requireKeptOut("s5")
	offline.end()
	s.tractors["away"].SetWiFi(true)
	s.judge(traffic, names)
	s.judge(offline, []string{"away"})
	s.requireSoundBackup("")
	finished := filepath.Join(t.TempDir(), "finished.backup")
	s.tessel("", "backup", "take", finished)
	out, err := exec.Command(old.tessel, "backup", "verify", finished).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "format 7")
	require.Empty(t, s.crane.checked, "these were put in doubt")
}

func (s *twoSites) exchange(a, b string) []depot.Order {
	there, back := depot.Order{Note: "there", To: id(b)}, depot.Order{Note: "back", To: id(a)}
	s.order(a, there)
	s.order(b, back)
	return []depot.Order{there, back}
}

// requireKeptOut starts the last release on a finished server's folder, and then on an empty one.
func (s *twoSites) requireKeptOut(server string) {
	s.awaitProbe(server, "/safe-to-stop")
	s.hosts[server].Stop()
	files := func() map[string][sha256.Size]byte {
		sums := map[string][sha256.Size]byte{}
		s.eachFile(server, func(name string, data []byte) { sums[name] = sha256.Sum256(data) })
		return sums
	}
	before := files()
	s.start(s.old.depot, server)
	s.awaitLog(server, s.old.says("it has format 7, and this version reads formats 1 to %d"))
	s.hosts[server].Kill()
	require.Equal(s.t, before, files())

	folder := filepath.Join(s.Dir, server)
	require.NoError(s.t, os.Rename(folder, folder+".kept"))
	s.start(s.old.depot, server)
	s.awaitProblem(server + " last answered with another release's version")
	require.False(s.t, slices.ContainsFunc(s.status().Hosts, func(h *tesselv1.HostStatus) bool { return h.Name == server && h.Heard }))
	s.hosts[server].Kill()

	require.NoError(s.t, os.RemoveAll(folder))
	require.NoError(s.t, os.Rename(folder+".kept", folder))
	s.start(current, server)
	s.awaitWhole()
}
