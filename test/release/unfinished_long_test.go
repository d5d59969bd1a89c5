//go:build long

package release

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/release/depot"
)

// requireLeftAlone starts this release on a stopped server's folder from before the last release's finish.
func (s *realSite) requireLeftAlone(server string) {
	sums := s.sums(server)
	require.NotEmpty(s.t, sums)
	s.start(current, server)
	s.await("this release gives up", func() bool { return !s.hosts[server].Running() })
	require.Contains(s.t, s.log(server), "tessel upgrade folder")
	require.Equal(s.t, sums, s.sums(server))
}

func TestASiteThatNeverFinishedItsLastUpgradeIsLeftAloneUntilItHas(t *testing.T) {
	fifth, last := buildRelease(t, 5), lastRelease(t)
	s := startSite(t, fifth.depot)
	s.addTractor("t1", fifth.depot)
	for _, name := range servers {
		s.hosts[name].Stop()
	}
	s.start(last.depot, servers...)
	s.await("the site is whole", s.serversAreWhole)
	s.awaitOnBoard("t1")
	require.EqualValues(t, 5, s.status().Upgrade.Format)
	names := []string{"a", "b"}
	traffic := s.startLoad("rolling", names, 20*time.Millisecond)
	finish := func(program string) string {
		s.await("it can be finished", func() bool { return strings.Contains(s.tessel(program, "upgrade", "status"), "ready to finish") })
		return s.tessel(program, "upgrade", "finish")
	}

	t.Log("A server of this release joins neither on its folder nor on an empty one.")
	s.hosts["s1"].Stop()
	s.requireLeftAlone("s1")
	folder := filepath.Join(s.Dir, "s1")
	require.NoError(t, os.Rename(folder, folder+".kept"))
	s.start(current, "s1")
	s.awaitLog("s1", "its site has not finished the upgrade to version 6")
	s.hosts["s1"].Kill()
	require.NoError(t, os.RemoveAll(folder))
	require.NoError(t, os.Rename(folder+".kept", folder))
	s.start(last.depot, "s1")
	s.await("the site is whole", s.serversAreWhole)

	t.Log("A tractor of this release keeps its steps until the finish.")
	s.hosts["t1"].Kill()
	s.start(current, "t1")
	s.awaitLog("t1", "keeps its steps until its site has finished an upgrade")
	s.onBoard["t1"] = s.dialOnBoard(s.tractors["t1"]) // The last client still knows it as too old.
	kept := depot.Order{Note: "kept", To: id("a"), After: time.Millisecond, Lift: true}
	require.Equal(t, tesselv1.Status_PROVISIONAL, s.sendVia(s.onBoard["t1"], request("t1", kept)).Status)
	require.Contains(t, finish(last.tessel), "finished: the site uses format 6")
	s.requireCarriedOut([]string{"t1", "a"}, kept)

	s.deploy(current, servers...)
	require.Contains(t, finish(""), "finished: the site uses format 7")
	s.judge(traffic, names)
}
