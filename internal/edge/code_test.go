package edge_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

func TestARestartedServerSoonKnowsWhatEachTractorReads(t *testing.T) {
	inYard(t, 55, func(t *testing.T, y *yard) {
		y.tractor("t1")
		for _, server := range y.Servers() {
			y.Kill(server)
			time.Sleep(3 * time.Second)
			y.Start(server)
			time.Sleep(2 * time.Second)
			only, err := client.New([]string{server + ":2"}, client.WithDialer(y.Net.Boot("ops").Dial))
			require.NoError(t, err)
			t.Cleanup(func() { _ = only.Close() })
			site, err := only.Admin().GetSite(y.ctx, new(tesselv1.GetSiteRequest))
			require.NoError(t, err)
			require.Len(t, site.Tractors, 1)
			for _, inUse := range site.Code {
				require.NotEmpty(t, inUse.Code.Kinds, "%s, about %v", server, inUse.Tractors)
			}
		}
	})
}
