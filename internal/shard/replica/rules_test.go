package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestALeaderWritesANewFormatOnlyOnTheSitesWord(t *testing.T) {
	for name, c := range map[string]struct{ applied, logs, active, want uint32 }{
		"after the first release":       {1, 0, 4, 4},
		"not finished":                  {4, 0, 4, 4},
		"the finish has begun":          {4, 5, 4, 5},
		"another server has heard that": {4, 0, 5, 5},
		"the map is behind the shard":   {5, 0, 4, 5},
	} {
		require.Equal(t, c.want, rulesToWrite(version.Range{Oldest: 4, Newest: 5}, c.applied, &pb.SiteMap{LogFormat: c.logs}, c.active), name)
	}
}
