//go:build long

package release

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/release/depot"
)

func TestWithTheFirstReleasesPrograms(t *testing.T) {
	old := buildRelease(t, firstRelease)
	t.Run("a site is upgraded under its tractors", func(t *testing.T) { upgradeSite(t, old) })
	t.Run("an old tractor meets all that is new", func(t *testing.T) { oldTractor(t, old) })
}

func upgradeSite(t *testing.T, old release) {
	s := startSite(t, old.depot)
	names := []string{"t1", "t2", "box0", "box1", "box2", "box3"}
	for _, name := range names[:2] {
		s.addTractor(name, old.depot)
		s.awaitOnBoard(name)
	}
	// The first release gives up some commitments when a host stops, so this load opens none.
	l := s.startLoad("order", names, 20*time.Millisecond, func(order *depot.Order) { order.Lift = false })
	_, err := s.client.API().ListCommitments(t.Context(), &tesselv1.ListCommitmentsRequest{Action: "no such action"})
	require.ErrorContains(t, err, "does not know these filters")
	s.addTractor("early", "1")
	s.awaitLog("early", "the tractor's link has version 4, and this server speaks version 1")

	s.hosts["s3"].Kill()
	s.start("1", "s3")
	s.awaitLog("s3", "the other end speaks version 1, and this process version 4")
	s.awaitLog("s1", "the other end speaks version 2, and this process version 1")
	beside := depot.Order{Note: "beside a new server", Lift: true}
	s.sendVia(s.dial(s.Servers[0].API, s.Servers[1].API), request("box0", beside))
	s.await("the crane has lifted", func() bool { return s.crane.started(beside.Note) == 1 })

	s.hosts["s3"].Stop()
	s.requireRefusedFolder(old, "s3")
	s.hosts["s1"].Stop()
	s.hosts["s2"].Kill()
	s.start("1", servers...)
	s.await("the site is whole", s.serversAreWhole)
	s.awaitOnBoard("early")
	require.Regexp(t, `Tessel version 1, which has not said what it reads\n  tractors \(2\): t1, t2`, s.tessel("", "host", "versions"))
	require.Contains(t, s.tessel(old.tessel, "subject", "describe", id("t1")), "tractor t1")

	s.tractors["t2"].SetWiFi(false)
	time.Sleep(2 * time.Second)
	s.hosts["t2"].Kill()
	s.start("1", "t2")
	s.tractors["t2"].SetWiFi(true)
	s.awaitOnBoard("t2")
	s.judge(l, names)
	s.requireCarriedOut(names, beside)
	s.judge(s.startLoadFor(2*time.Second, "later", names), names)
	s.await("all is well", func() bool { return s.problems() == "" })

	s.hosts["t2"].Stop()
	s.requireRefusedFolder(old, "t2")
	file := filepath.Join(t.TempDir(), "new.backup")
	s.tessel("", "backup", "take", file)
	out, err := exec.Command(old.tessel, "backup", "verify", file).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(out), "it has format 3, and this version reads format 1")
}

func (s *realSite) startLoadFor(span time.Duration, prefix string, names []string) *load {
	l := s.startLoad(prefix, names, 20*time.Millisecond)
	time.Sleep(span)
	return l
}

func (s *realSite) requireRefusedFolder(old release, host string) {
	before := s.sums(host)
	s.start(old.depot, host)
	s.await("the old program gives up", func() bool { return !s.hosts[host].Running() })
	require.Contains(s.t, s.log(host), "it has format 4, and this version reads format 1")
	require.Equal(s.t, before, s.sums(host))
}

func (s *realSite) sums(host string) map[string]uint64 {
	sums := map[string]uint64{}
	s.eachFile(host, func(name string, data []byte) { sums[name] = xxhash.Sum64(data) })
	return sums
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

func oldTractor(t *testing.T, old release) {
	s := startSite(t, "buggy")
	s.addTractor("t1", old.depot)
	s.awaitOnBoard("t1")
	names := []string{"t1", "box", "box2"}
	onBoard := func(order depot.Order) *tesselv1.Receipt { return s.sendVia(s.onBoard["t1"], request("t1", order)) }
	step := 0
	requireWorking := func() {
		t.Helper()
		step++
		own := depot.Order{Note: fmt.Sprint("own ", step), To: id("box"), After: 50 * time.Millisecond, Lift: true}
		keyed := depot.Order{Note: fmt.Sprint("keyed ", step), Lift: true, Key: fmt.Sprint("key ", step)}
		told := depot.Order{Note: fmt.Sprint("other ", step), To: id("t1")}
		onBoard(own)
		s.order("t1", keyed)
		s.order("box2", told)
		s.requireCarriedOut(names, own, keyed, told)
		s.awaitOnBoard("t1")
		require.Zero(t, s.describe("t1").RejectedCount)
	}
	dock := func() {
		require.NoError(t, s.move("t1", ""))
		s.await("it is docked", func() bool { return !s.describe("t1").Holder.IsTractor() })
	}
	undock := func() {
		require.NoError(t, s.move("t1", "t1"))
		s.awaitOnBoard("t1")
	}
	requireWorking()

	t.Log("Its own handlers fail.")
	onBoard(depot.Order{Note: "a bug on board", To: id("t1"), After: time.Millisecond, Lift: true})
	requireWorking()

	t.Log("A server parks a message and a timer, and they come up again while the tractor has the subject.")
	dock()
	onBoard(depot.Order{Note: "forwarded"})
	parked := depot.Order{Note: "a bug ashore", To: id("t1"), After: time.Millisecond}
	s.order("t1", parked)
	s.await("both are parked", func() bool { return s.describe("t1").ParkedCount >= 2 })
	undock()
	time.Sleep(4 * time.Second)
	s.order("t1", depot.Order{Note: "past what is parked"})
	told := depot.Order{Note: "another sender", To: id("t1")}
	s.order("box2", told)
	s.requireCarriedOut(names, told)

	t.Log("Mended code runs them after all.")
	s.deploy("1", servers...)
	dock()
	s.requireCarriedOut(names, parked)
	undock()
	requireWorking()

	t.Log("Releases are handed back and forth, and cancelled.")
	waiting := depot.Order{Note: "wait", Lift: true}
	onBoard(waiting)
	unwanted := onBoard(depot.Order{Note: "wait in vain", Lift: true}).Commitments[0]
	dock()
	time.Sleep(time.Second)
	undock()
	_, err := s.onBoard["t1"].API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: id("t1"), Id: unwanted, By: "the driver"})
	require.NoError(t, err)
	s.awaitNotes(names, "dropped wait in vain")

	t.Log("An operator rules on a doubt, and it is killed while offline.")
	lost := onBoard(depot.Order{Note: "lost", Lift: true}).Commitments[0]
	s.awaitDoubt("t1", lost)
	s.tessel("", "commitment", "resolve", id("t1"), lost, "fulfilled", "--reason", "seen")
	s.awaitNotes(names, "lifted lost")
	s.crane.proceed()
	s.requireCarriedOut(names, waiting)
	s.tractors["t1"].SetWiFi(false)
	offline := depot.Order{Note: "offline", To: id("box"), After: time.Millisecond, Lift: true}
	s.await("it knows that it is offline", func() bool { return s.describe("t1").Tractor.Server == "" })
	onBoard(offline)
	queued := request("t1", depot.Order{Note: "queued"})
	queued.QueueSeconds = 600
	require.Equal(t, tesselv1.Status_QUEUED, s.sendVia(s.client, queued).Status)
	s.hosts["t1"].Kill()
	s.start(old.depot, "t1")
	s.tractors["t1"].SetWiFi(true)
	s.requireCarriedOut(names, offline, depot.Order{Note: "queued"})
	requireWorking()

	t.Log("It is taken over, and given its subject back.")
	s.tessel("", "subject", "takeover", id("t1"), "--reason", "a drill")
	s.order("t1", depot.Order{Note: "taken over"})
	undock()
	requireWorking()
	require.NotContains(t, s.log("t1"), "a subject stopped")
}

func TestAPowerCutAtAnyEarlyWriteOfTheFirstStartLosesNothing(t *testing.T) {
	var writes []int
	for before := 1; before < 600; before += 1 + before/16 {
		writes = append(writes, before)
	}
	cutPowerDuringFirstStart(t, writes...)
}
