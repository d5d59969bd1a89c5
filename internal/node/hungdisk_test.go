package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestAServerGivesWayWhileACallOnItsSegmentsHangs(t *testing.T) {
	for name, c := range map[string]struct {
		sick  []string
		calls []errorfs.OpKind
	}{
		"the leader's reads":   {[]string{"s1"}, readOps},
		"the leader's renames": {[]string{"s1"}, []errorfs.OpKind{errorfs.OpRename}},
		"a follower's reads":   {[]string{"s2"}, readOps},
		"every server's reads": {[]string{"s1", "s2", "s3"}, readOps},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var hanging atomic.Bool
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				s.Adjust = func(cfg *node.Config) {
					if cfg.Shards, cfg.SegmentBytes = 1, 4<<10; !slices.Contains(c.sick, cfg.Name) {
						return
					}
					cfg.Env.FS = errorfs.Wrap(cfg.Env.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
						for hanging.Load() && strings.HasPrefix(op.Path, "/data/segments") && slices.Contains(c.calls, op.Kind) {
							time.Sleep(100 * time.Millisecond)
						}
						return nil
					}))
				}
				s.Found()
				defer hanging.Store(false)
				load := s.StartLoad(4, 200*time.Millisecond)
				hanging.Store(true)
				for _, server := range c.sick {
					awaitProblem(s, server+": its disk has stalled")
				}
				if len(c.sick) < len(s.Founders) {
					s.Await("a sound leader", func(status *tesselv1.SiteStatus) bool {
						leader := status.Shards[0].Leader
						return leader != "" && !slices.Contains(c.sick, leader)
					})
					require.False(t, passes(t, s, c.sick[0], "/readyz"))
				} else {
					time.Sleep(time.Second)
					for _, server := range c.sick {
						require.True(t, passes(t, s, server, "/readyz"), "no other serves callers better than %s", server)
					}
					hanging.Store(false) // Servers that are all on probation still work.
				}
				_, err := trySend(t, s.Client(), "s/log/new", "meanwhile", 10*time.Second)
				require.NoError(t, err)
				load.Verify()
				hanging.Store(false)
				s.AwaitHealth()
			})
		})
	}
}
