package archiver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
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
		s.loseKeyFiles(segment.Info.OfKeys)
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

// No outside system has seen that key, so no operator could list it.
func TestAWriteOffFreesNoKeyThatAnOpenCommitmentHolds(t *testing.T) {
	longtest.Only(t)
	onKeyedSite(t, false, func(t *testing.T, s *keyedSite) {
		const held = 3 * usedKeys
		s.Found()
		request := nodetest.Append(subject(0), "")
		booked := &tesselv1.Call{Target: "counter", Key: fmt.Sprint("key-", held), EarliestStart: timestamppb.New(time.Now().Add(time.Hour))}
		request.Data = pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{booked}})
		_, err := s.Client().Send(t.Context(), request)
		require.NoError(t, err)
		s.useKeys()
		s.loseKeyFiles(segment.Info.OfKeys)
		rival, err := s.claim(held)
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_OPEN, s.await(rival))
		require.NotEmpty(t, s.WriteOff("key-0").WrittenOff)
		require.Equal(t, cancelled, s.await(rival))
	})
}

// loseKeyFiles restarts the site without any copy of some.
func (s *keyedSite) loseKeyFiles(match func(segment.Info) bool) {
	servers := s.Servers()
	s.Kill(servers...)
	for _, server := range servers {
		for _, info := range s.files(server, match) {
			require.NoError(s.T, s.Disks[server].Remove("/data/segments/"+info.Name()))
		}
	}
	s.Start(servers...)
}
