//go:build long

package release

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/test/release/depot"
)

func TestAnOldTractorIsRefusedAndSyncsOnceItIsUpgraded(t *testing.T) {
	for _, version := range []int{1, 3, 5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { upgradeUnderOldTractors(t, version, buildRelease(t, version)) })
	}
}

func upgradeUnderOldTractors(t *testing.T, version int, old release) {
	const lease = 10 * time.Second
	s := startSite(t, old.depot)
	for _, name := range []string{"t1", "gone"} {
		s.addTractor(name, old.depot)
		s.hosts[name].Stop()
		s.hosts[name].Prepare = func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, "TESSEL_LEASE="+lease.String()) }
		s.start(old.depot, name)
		s.awaitOldHolder(name, lease)
	}
	orders := []depot.Order{{Note: "before"}}
	s.await("both are linked", func() bool {
		return s.sendToOld("t1", orders[0]) == tesselv1.Status_SAVED && s.sendToOld("gone", depot.Order{Note: "gone"}) == tesselv1.Status_SAVED
	})
	s.requireRefusedAsTooOld()

	for _, name := range servers {
		s.hosts[name].Stop()
	}
	s.requireLeftAlone(servers[0])
	for _, name := range servers {
		var out strings.Builder
		require.Zero(t, cli.Run(t.Context(), []string{"upgrade", "folder", filepath.Join(s.Dir, name)}, nil, &out, &out), &out)
	}
	s.start("1", servers...)
	s.await("the site is whole", s.serversAreWhole)
	s.awaitLog("t1", fmt.Sprintf("the tractor runs version %d of Tessel", version))
	require.EqualValues(t, lease.Milliseconds(), s.describe("t1").Holder.LeaseMs)
	orders = append(orders, depot.Order{Note: "refused", To: id("box"), After: time.Millisecond, Lift: true}, depot.Order{Note: "queued"})
	require.Equal(t, tesselv1.Status_PROVISIONAL, s.sendToOld("t1", orders[1]))
	queued := request("t1", orders[2])
	queued.QueueSeconds = 600
	require.Equal(t, tesselv1.Status_QUEUED, s.sendVia(s.client, queued).Status)

	time.Sleep(lease * 3 / 2)
	require.Equal(t, "t1", s.describe("t1").Holder.GetName(), "its lease has lapsed")
	warnings := func() string { return strings.Join(s.status().Warnings, "\n") }
	require.Regexp(t, fmt.Sprintf(`too old.*: gone \(version %d\), t1 \(version %[1]d\)`, version), warnings())
	require.Contains(t, s.tessel("", "host", "list"), fmt.Sprint("refused until it is upgraded from version ", version))

	s.await("both block the finish", func() bool { return strings.Count(s.tessel("", "upgrade", "status"), "holds its subject") == 2 })
	s.tessel("", "subject", "takeover", id("gone"), "--reason", "it is scrapped")
	s.hosts["t1"].Kill()
	s.start("1", "t1")
	s.awaitOnBoard("t1")
	s.requireCarriedOut([]string{"t1", "box"}, orders...)
	require.Zero(t, s.describe("t1").RejectedCount)
	s.await("neither is named", func() bool { return !strings.Contains(warnings(), "too old") })
}

// oldAPI does without the client, which refuses an old tractor too.
func (s *realSite) oldAPI(tractor string) tesselv1.SubjectsClient {
	conn, err := apiwire.Dial(env.Real().Net, nil, s.tractors[tractor].API)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return tesselv1.NewSubjectsClient(conn)
}

// awaitOldHolder must come before a request, which the tractor would otherwise forward, so that a server might begin its subject.
func (s *realSite) awaitOldHolder(tractor string, lease time.Duration) {
	s.await(tractor+" holds its subject", func() bool {
		d, _ := s.oldAPI(tractor).Describe(s.t.Context(), &tesselv1.DescribeRequest{Subject: id(tractor)})
		return d.GetHolder().IsTractor() && int64(d.Holder.LeaseMs) == lease.Milliseconds()
	})
}

func (s *realSite) sendToOld(tractor string, order depot.Order) tesselv1.Status {
	req := request(tractor, order)
	req.RequestId = order.Note
	receipt, _ := s.oldAPI(tractor).Send(s.t.Context(), req)
	return receipt.GetStatus()
}

func (s *realSite) requireRefusedAsTooOld() {
	const reason = "the server runs a version of Tessel before 6"
	_, err := s.client.API().ListCommitments(s.t.Context(), &tesselv1.ListCommitmentsRequest{Action: "no such action"})
	require.ErrorContains(s.t, err, reason)
	_, err = s.client.Send(s.t.Context(), request("box", depot.Order{Note: "never sent"}))
	require.ErrorContains(s.t, err, reason)
	var out strings.Builder
	require.NotZero(s.t, cli.Run(s.t.Context(), []string{"subject", "list", "--server", s.Servers[0].API}, nil, &out, &out))
	require.Contains(s.t, out.String(), reason)
}

func (s *realSite) eachFile(host string, visit func(name string, data []byte)) {
	folder := os.DirFS(filepath.Join(s.Dir, host))
	require.NoError(s.t, fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(folder, name)
		visit(name, data)
		return err
	}))
}

func TestAPowerCutAtAnyEarlyWriteOfTheFirstStartLosesNothing(t *testing.T) {
	var writes []int
	for before := 1; before < 600; before += 1 + before/16 {
		writes = append(writes, before)
	}
	cutPowerDuringFirstStart(t, writes...)
}

func TestAnOldTractorKeepsItsSubjectWhileTheLastReleaseLeadsItsShard(t *testing.T) {
	last := lastRelease(t)
	for _, version := range []int{4, 5} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { rollUnderAnOldTractor(t, buildRelease(t, version), last) })
	}
}

func rollUnderAnOldTractor(t *testing.T, old, last release) {
	const lease = 10 * time.Second
	s := startSite(t, last.depot)
	s.addTractor("t1", old.depot)
	s.await("its first run has begun", func() bool { return s.describe("t1").GetHolder().IsTractor() })
	s.hosts["t1"].Stop()
	s.hosts["t1"].Prepare = func(cmd *exec.Cmd) { cmd.Env = append(cmd.Env, "TESSEL_LEASE="+lease.String()) }
	s.start(old.depot, "t1")
	s.awaitOldHolder("t1", lease)
	orders := []depot.Order{{Note: "before"}, {Note: "refused", Lift: true}}
	s.await("it is linked", func() bool { return s.sendToOld("t1", orders[0]) == tesselv1.Status_SAVED })

	// To the leader, a tractor that its uplinks refuse is only silent.
	s.tractors["t1"].SetWiFi(false)
	s.await("it is offline", func() bool { return s.describe("t1").Tractor.Server == "" })
	require.Equal(t, tesselv1.Status_PROVISIONAL, s.sendToOld("t1", orders[1]))
	leader := func() string { return s.status().Shards[subject.Shard(id("t1"), depot.Shards)].Leader }
	upgraded := servers[(slices.Index(servers, leader())+1)%len(servers)]
	s.deploy("1", upgraded)
	time.Sleep(lease * 3 / 2)
	t.Logf("%s is upgraded, and %s leads", upgraded, leader())
	require.Equal(t, "t1", s.describe("t1").Holder.GetName(), "its lease has lapsed")

	s.hosts["t1"].Kill()
	s.start("1", "t1")
	s.tractors["t1"].SetWiFi(true)
	s.requireCarriedOut([]string{"t1"}, orders...)
	require.Zero(t, s.describe("t1").RejectedCount)
}
