package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

func TestALeaderWritesANewFormatOnlyOnTheSitesWord(t *testing.T) {
	for name, c := range map[string]struct{ applied, logs, active, want uint32 }{
		"after the first release":       {1, 0, 6, 6},
		"not finished":                  {6, 6, 6, 6},
		"the finish has begun":          {6, 7, 6, 7},
		"another server has heard that": {6, 6, 7, 7},
		"the map is behind the shard":   {7, 6, 6, 7},
	} {
		require.Equal(t, c.want, rulesToWrite(version.Range{Oldest: 6, Newest: 7}, c.applied, &pb.SiteMap{LogFormat: c.logs}, c.active), name)
	}
}
