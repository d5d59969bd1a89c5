package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const busyDock, idleDock, laterDock = "north/dock/busy", "north/dock/idle", "north/dock/later"

// gapsAfterAnUpgrade has format 3 deliver more than it keeps, and format 4 some more. The receivers' site is then restored.
func gapsAfterAnUpgrade(t *testing.T, later int) map[string][]*pb.Unkept {
	r, format := newRig(t), uint32(3)
	do := func(command *pb.Command) {
		batch := st.Batch(r.clock, r.wall, command)
		batch.Format = format
		require.Equal(t, pb.Verdict_ACCEPTED, r.apply(batch)[0].Verdict)
	}
	hear := func(era uint64) {
		do(&pb.Command{Command: &pb.Command_Sending{Sending: &pb.Sending{Site: "north", Era: era}}})
	}
	deliver := func(to string, count int) {
		for range count {
			do(r.send(to, 1, 200<<10))
			do(st.Delivered(&pb.Delivered{From: job, Destination: &pb.Delivered_To{To: to}, Position: r.fronts()[0].Parcels[0].Position, ToEra: 1}))
		}
	}
	do(r.begin(job, runA))
	hear(1)
	deliver(idleDock, 1)
	deliver(busyDock, 30)
	format = 4
	deliver(laterDock, later)
	hear(2)
	gaps, _, err := shard.Gaps(r.tables, shard.Queue{})
	require.NoError(t, err)
	stretches := map[string][]*pb.Unkept{}
	for _, gap := range gaps {
		stretches[gap.Envelope.GetTo()] = gap.Unkept.Stretches
	}
	return stretches
}

func TestARestoredSiteIsSentWhatAnEarlierReleaseNoLongerKept(t *testing.T) {
	for _, later := range []int{0, 1, 5, 30} {
		stretches := gapsAfterAnUpgrade(t, later)
		// Positions 3 to 32 are for the busy dock, and twenty deliveries are kept.
		require.True(t, slices.ContainsFunc(stretches[busyDock], func(s *pb.Unkept) bool {
			return s.FirstPosition <= 3 && s.Last.Position >= min(12+uint64(later), 32)
		}), "%d: %v", later, stretches)
		for _, s := range stretches[laterDock] {
			require.EqualValues(t, 33, s.FirstPosition, "no journal is searched for a queue that began after the upgrade")
		}
	}
}

func TestARestoredSiteIsSentAQueueOfWhichAnEarlierReleaseKeptNothing(t *testing.T) {
	knownbug.Expect(t, "its messages are not sent again")
	require.NotEmpty(t, gapsAfterAnUpgrade(t, 0)[idleDock], "its messages are not sent again")
}
