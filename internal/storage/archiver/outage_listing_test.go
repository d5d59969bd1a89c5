package archiver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAListingByAgeThatNeedsTheArchiveIsRefusedAndNotCutShort(t *testing.T) {
	onSite(t, limit, func(t *testing.T, s *site) {
		adjust := s.Adjust
		s.Adjust = func(cfg *node.Config) {
			adjust(cfg)
			cfg.Kinds = []kind.Hosted{builtin.Log(map[string]builtin.Target{"crane": {Counts: true}}).Hosted()}
		}
		s.restart()
		open := func() {
			request := nodetest.Append(subject(0), "")
			request.Data = pb.Encode(&tesselv1.Append{Commitments: []*tesselv1.Call{{Target: "crane"}}})
			_, err := s.client.Send(t.Context(), request)
			require.NoError(t, err)
		}
		open()
		s.write(60)
		between := timestamppb.Now()
		s.awaitLevelling()
		time.Sleep(time.Second)
		open()
		s.archive.Set(hung)
		_, err := s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between})
		require.ErrorContains(t, err, "old entries cannot be read now")
		unsettled, err := s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between, States: []tesselv1.CommitmentState{tesselv1.CommitmentState_OPEN, tesselv1.CommitmentState_IN_DOUBT}})
		require.NoError(t, err, "unsettled work needs no archive")
		require.Zero(t, unsettled)

		s.archive.Set(fault.ArchiveFaults{})
		time.Sleep(time.Minute)
		count, err := s.countCommitments(&tesselv1.ListCommitmentsRequest{OpenedBefore: between})
		require.NoError(t, err)
		require.Equal(t, 1, count)
	})
}
