//go:build long

package release

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/test/release/depot"
)

func TestTheLastReleaseOnAFinishedSite(t *testing.T) {
	old := lastRelease(t)
	t.Run("it refuses folders and backups, and changes nothing", func(t *testing.T) { refuseFinishedData(t, old) })
	t.Run("its tractor meets parked work, rulings and a takeover", func(t *testing.T) { workOldTractor(t, old) })
	t.Run("its tractor holds expiry back", func(t *testing.T) { expireBesideOldTractor(t, old) })
}

func refuseFinishedData(t *testing.T, old release) {
	reason := old.says("it has format 7, and this version reads formats 1 to %d")
	s := startSite(t, old.depot)
	s.addTractor("t1", old.depot)
	s.awaitOnBoard("t1")
	names := []string{"t1", "box"}
	var orders []depot.Order
	workAndBackUp := func(note string) string {
		order := depot.Order{Note: note, To: id("box"), Lift: true}
		orders = append(orders, order)
		s.order("t1", order)
		s.requireCarriedOut(names, orders...)
		file := filepath.Join(t.TempDir(), "yard.backup")
		s.tessel("", "backup", "take", file)
		return file
	}
	s.deploy(current, servers...)
	before := workAndBackUp("before")
	s.await("it can be finished", func() bool { return strings.Contains(s.tessel("", "upgrade", "status"), "ready to finish") })
	s.tessel("", "upgrade", "finish")
	s.deploy(current, "t1")
	after := workAndBackUp("after")

	restored := config.Server{Process: config.Process{Cluster: "local", Site: "yard", Name: "s1", Shards: depot.Shards}, DataDir: filepath.Join(t.TempDir(), "data")}
	for _, server := range s.Servers {
		restored.Servers = append(restored.Servers, config.Member{Name: server.Name, Address: server.API}) // A restore dials none.
	}
	text, err := config.Format(restored)
	require.NoError(t, err)
	settings := filepath.Join(t.TempDir(), "restored.yaml")
	require.NoError(t, os.WriteFile(settings, text, 0o600))
	for _, args := range [][]string{{"backup", "verify"}, {"backup", "restore", "--config", settings}} {
		out, err := exec.Command(old.tessel, append(args, after)...).CombinedOutput()
		require.Error(t, err, "%s", out)
		require.Contains(t, string(out), old.says("format 7, and this version knows only up to %d"))
		out, err = exec.Command(old.tessel, append(args, before)...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}

	// A kill leaves a log to replay, which a start would write to.
	s.hosts["t1"].Kill()
	s.hosts["s1"].Kill()
	s.hosts["s2"].Stop()
	for _, host := range []string{"t1", "s1", "s2"} {
		sums := s.sums(host)
		require.NotEmpty(t, sums)
		s.start(old.depot, host)
		s.await("the old program gives up", func() bool { return !s.hosts[host].Running() })
		require.Contains(t, s.log(host), reason)
		require.Equal(t, sums, s.sums(host), host)
	}
	s.start(current, "t1", "s1", "s2")
	s.await("the site is whole", s.serversAreWhole)
	s.requireCarriedOut(names, orders...)
}

func (s *realSite) sums(host string) map[string]uint64 {
	sums := map[string]uint64{}
	s.eachFile(host, func(name string, data []byte) { sums[name] = xxhash.Sum64(data) })
	return sums
}

func workOldTractor(t *testing.T, old release) {
	s := startSite(t, "buggy")
	s.addTractor("t1", old.depot)
	s.awaitOnBoard("t1")
	require.EqualValues(t, version.Current, s.status().Upgrade.Format)
	require.EqualValues(t, old.version, s.describe("t1").Tractor.Version)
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

// Such a tractor cannot go on from a beginning, so it would never get its subject back.
func expireBesideOldTractor(t *testing.T, old release) {
	s := startSiteWith(t, current, devcluster.Options{Adjust: func(s *config.Server) { s.KeepHistory = "2s" }})
	s.addTractor("t1", old.depot)
	s.awaitOnBoard("t1")
	s.order("t1", depot.Order{Note: "on board"})
	s.await("the period is confirmed", func() bool {
		_, err := s.client.Admin().ConfirmExpiry(t.Context(), &tesselv1.ConfirmExpiryRequest{PeriodMs: 2000})
		return err == nil
	})
	expired := func() bool { return s.describe("t1").GetHistoryBegins() != nil }
	dock := func() {
		require.NoError(t, s.move("t1", ""))
		s.awaitAshore("t1")
	}
	s.await("expiry is held or goes on", func() bool {
		return expired() || strings.Contains(s.problems(), old.says("the tractor t1 runs version %d"))
	})
	dock()
	time.Sleep(time.Second)
	require.NoError(t, s.move("t1", "t1"))
	s.awaitOnBoard("t1")
	require.False(t, expired())

	t.Log("One that is docked and off holds nothing back. It is told why it gets no subject.")
	dock()
	s.hosts["t1"].Stop()
	s.await("its entries expire", expired)
	s.start(old.depot, "t1")
	s.await("it is linked", func() bool { return s.describe("t1").GetTractor().GetServer() != "" })
	s.await("the reason shows", func() bool { return strings.Contains(s.describe("t1").GetTractor().GetCannotRead(), "needs version 7") })
	s.order("t1", depot.Order{Note: "ashore"})
	s.deploy(current, "t1")
	s.await("it may have its subject", func() bool { return s.move("t1", "t1") == nil })
	s.awaitOnBoard("t1")
	state, err := s.dialOnBoard(s.tractors["t1"]).API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: id("t1"), Provisional: true})
	require.NoError(t, err)
	require.JSONEq(t, `{"Notes": 2}`, string(state.Data))
}
