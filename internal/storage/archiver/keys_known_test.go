package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// The operator has accepted the loss, so the commitment should start, or be in doubt until a ruling.
func TestNoClaimWaitsForKeysThatOnlyAbandonedServersHad(t *testing.T) {
	longtest.Only(t)
	knownbug.Expect(t, "the claim of a new key still waits")
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		s.Kill(s.Servers()...)
		for _, info := range s.files("s3", segment.Info.OfKeys) {
			require.NoError(t, s.Disks["s3"].Remove("/data/segments/"+info.Name()))
		}
		s.Start("s3")
		time.Sleep(3 * time.Second)
		s.client = s.Client()
		_, err := s.client.Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true})
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		unused, err := s.claim(usedKeys)
		require.NoError(t, err)
		if s.await(unused) == tesselv1.CommitmentState_OPEN {
			s.awaitProblem("claims of keys wait")
			t.Fatal("the claim of a new key still waits")
		}
	})
}
