package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestALogOrStoreOfAnEarlierSiteOrAnotherServerIsRefused(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		backup, earlier := s.Backup(), s.Copy("s1")
		s.Restore(backup)
		s.AwaitHealth()
		s.Kill("s1")
		own := s.Disks["s1"]
		for _, foreign := range []vfs.FS{earlier, s.Copy("s2")} {
			for _, part := range []string{"/data/log", "/data/store"} {
				s.Disks["s1"] = own
				disk := s.Copy("s1")
				s.Disks["s1"] = disk
				require.NoError(t, disk.RemoveAll(part))
				_, err := vfs.Clone(foreign, disk, part, part)
				require.NoError(t, err)
				started, err := s.TryStart("s1")
				if err == nil {
					require.NoError(t, started.Close())
				}
				require.ErrorContains(t, err, part+" is from another server")
				require.Equal(t, filesUnder(t, foreign, part), filesUnder(t, disk, part))
			}
		}
	})
}
