package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func TestNoClaimWaitsForKeysThatOnlyAbandonedServersHad(t *testing.T) {
	longtest.Only(t)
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
		used, err := s.claim(0)
		require.NoError(t, err)
		s.CloseLoss()
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(unused), "no file is given up unasked")
		s.awaitProblem("claims of keys wait")
		require.NotEmpty(t, s.Loss().Waiting)

		loss := s.WriteOff("key-0")
		require.NotEmpty(t, loss.WrittenOff)
		require.Empty(t, loss.Waiting)
		require.Equal(t, fulfilled, s.await(unused))
		require.Equal(t, cancelled, s.await(used))
		for key := usedKeys + 1; key < 2*usedKeys; key += keysInRound { // More keys are sealed.
			s.requireClaims(key, key+keysInRound, fulfilled)
			s.write(5)
			time.Sleep(2 * time.Second)
		}
		s.requireClaims(usedKeys, 2*usedKeys, cancelled)
	})
}

func TestKeysWhoseRowsAreWrittenOffStayUsedByTheirDigests(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		servers := s.Servers()
		s.Kill(servers...)
		for _, server := range servers {
			for _, info := range s.files(server, isRows) {
				require.NoError(t, s.Disks[server].Remove("/data/segments/"+info.Name()))
			}
		}
		s.Start(servers...)
		used, err := s.claim(0)
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(used))
		require.NotEmpty(t, s.WriteOff().WrittenOff)
		require.Equal(t, cancelled, s.await(used))

		s.Kill(servers...)
		s.Start(servers...)
		s.requireClaims(0, usedKeys, cancelled)
		s.requireClaims(usedKeys, usedKeys+keysInRound, fulfilled)
	})
}

func TestNoKeyIsGrantedBetweenAWriteOffAndTheImportOfItsKeys(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		s.Found()
		s.useKeys()
		servers := s.Servers()
		s.Kill(servers...)
		for _, server := range servers {
			for _, info := range s.files(server, segment.Info.OfKeys) {
				require.NoError(t, s.Disks[server].Remove("/data/segments/"+info.Name()))
			}
		}
		s.Start(servers...)
		used, err := s.claim(0)
		require.NoError(t, err)
		unused, err := s.claim(usedKeys)
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(used))

		// As the command does with a long file.
		loss, err := s.client.Admin().CloseLoss(t.Context(), &tesselv1.CloseLossRequest{By: "ops", Reason: "all copies are gone", WriteOff: true, StaysOpen: true})
		require.NoError(t, err)
		require.NotEmpty(t, loss.WrittenOff)
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(used))

		require.Empty(t, s.WriteOff("key-0").OpenShards)
		require.Equal(t, cancelled, s.await(used))
		require.Equal(t, fulfilled, s.await(unused))
	})
}
