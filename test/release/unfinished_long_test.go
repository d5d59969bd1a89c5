//go:build long

package release

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASiteThatNeverFinishedItsLastUpgradeRollsOnBackAndOn(t *testing.T) {
	fourth, fifth := buildRelease(t, fourthRelease), buildRelease(t, fifthRelease)
	for name, finishesTheFifth := range map[string]bool{"with one finish": false, "with the last finish made among mixed programs": true} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, fourth.depot)
			s.deploy(fifth.depot, servers...)
			s.addTractor("t1", fifth.depot)
			s.awaitOnBoard("t1")
			finish := func(program string) string {
				s.await("it can be finished", func() bool { return strings.Contains(s.tessel(program, "upgrade", "status"), "ready to finish") })
				return s.tessel(program, "upgrade", "finish")
			}
			names := []string{"t1", "a", "b"}
			traffic := s.startLoad("rolling", names, 20*time.Millisecond)
			s.deploy(current, servers...)
			s.deploy(fifth.depot, servers[0])
			require.EqualValues(t, 4, s.status().Upgrade.Format)
			s.deploy(fifth.depot, servers[1:]...)
			if finishesTheFifth {
				s.await("it can be finished", func() bool { return strings.Contains(s.tessel(fifth.tessel, "upgrade", "status"), "ready to finish") })
				s.tessel(fifth.tessel, "upgrade", "finish", "--no-wait")
				for _, server := range servers {
					s.hosts[server].Kill()
				}
				s.start(fifth.depot, servers[0])
				s.start(current, servers[1:]...)
				s.await("that finish has ended", func() bool { return s.status().GetUpgrade().GetFormat() == 5 && s.serversAreWhole() })
				s.deploy(fifth.depot, servers[1:]...)
			}
			s.deploy(current, servers...)
			require.Contains(t, finish(""), "finished: the site uses format 6")
			s.judge(traffic, names)
		})
	}
}
