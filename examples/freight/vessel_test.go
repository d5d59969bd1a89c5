package freight_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/tesseltest"
)

const (
	aurora   = "test/vessel/aurora"
	firstJob = "test/job/aurora.K-1"
	allowed  = 90 * time.Second
)

func manifest() freight.Manifest {
	return freight.Manifest{Quay: "quay", Tractors: []string{"T-17"}, Cargo: []freight.Cargo{
		{Container: "K-1", Crane: "14", Seconds: uint32(allowed.Seconds())}, {Container: "K-2", Crane: "14", Seconds: 600},
	}}
}

// underWay runs a test from the moment at which the vehicle has accepted its first drive.
func underWay(t *testing.T, test func(t *testing.T, site *tesseltest.Site, drive, haul *tesseltest.Commitment)) {
	tesseltest.Run(t, append([]tesseltest.Kind{freight.Vessels}, kinds...), func(t *testing.T, site *tesseltest.Site) {
		tesseltest.Send(site, freight.Discharge, aurora, manifest())
		drive, haul := lastMove(site)
		drive.Accept()
		test(t, site, drive, haul)
		require.True(t, site.Retired(firstJob))
		require.Empty(t, site.Parked(firstJob))
	})
}

func lastMove(site *tesseltest.Site) (drive, haul *tesseltest.Commitment) {
	all := site.Commitments(t17)
	return all[len(all)-2], all[len(all)-1]
}

func requireFirstIsStacked(t *testing.T, site *tesseltest.Site) {
	done := freight.Ending{Container: "K-1", Tractor: "T-17", Progress: freight.Progress{Status: freight.Done}}
	require.Equal(t, []freight.Ending{done}, tesseltest.State(site, freight.Vessels, aurora).Ended)
	require.Equal(t, "test/job/aurora.K-2", tesseltest.State(site, freight.Tractors, t17).Job)
}

func requireSecondTryStacks(t *testing.T, site *tesseltest.Site, key string) {
	drive, haul := lastMove(site)
	require.Equal(t, key, haul.Saved().Promise.Key)
	drive.Complete(nil)
	haul.Complete(nil)
	requireFirstIsStacked(t, site)
}

func TestAJobThatEndsInALaneRetiresOnlyOnceItsTractorIsHeard(t *testing.T) {
	underWay(t, func(t *testing.T, site *tesseltest.Site, drive, haul *tesseltest.Commitment) {
		site.Silence(t17)
		require.Zero(t, haul.Starts())
		drive.ReportDone(nil)
		haul.Complete(nil)

		site.Advance(allowed + time.Second)
		site.LastCommitment(firstJob).FindsKeyUsed(nil)
		require.Equal(t, freight.Done, status(site, firstJob))
		require.False(t, site.Retired(firstJob))
		site.Hear(t17)
		requireFirstIsStacked(t, site)
	})
}

func TestAMissedDeadlineHaltsTheVehicleInItsLaneAndTheJobTriesAgain(t *testing.T) {
	underWay(t, func(t *testing.T, site *tesseltest.Site, drive, haul *tesseltest.Commitment) {
		site.Silence(t17)
		site.Advance(allowed + time.Second)
		halt := site.LastCommitment(t17)
		require.True(t, freight.Halt.Matches(halt.Saved()))
		require.Equal(t, 1, halt.Starts())
		drive.ReportFailed("halted")
		site.LastCommitment(firstJob).FindsKeyClosed()

		site.Hear(t17)
		require.Len(t, site.Commitments(t17), 3, "no drive may follow a halt that is unsettled")
		halt.Complete(nil)
		requireSecondTryStacks(t, site, firstJob+"#2")
		require.Zero(t, haul.Starts())
	})
}

func TestACrashLeavesTheDriveOpenAndTheHaulGoesOnUnderANewKey(t *testing.T) {
	underWay(t, func(t *testing.T, site *tesseltest.Site, drive, haul *tesseltest.Commitment) {
		site.Silence(t17)
		site.Crash()
		require.Equal(t, tessel.Open, drive.State())
		drive.ReportDone(nil)
		site.Hear(t17)
		haul.CheckFinds(tessel.Cancelled)
		requireSecondTryStacks(t, site, firstJob+"#2")
	})
}

func TestATractorWhoseJobFailsGetsNoOther(t *testing.T) {
	underWay(t, func(t *testing.T, site *tesseltest.Site, drive, _ *tesseltest.Commitment) {
		_, _, err := freight.Reassign.Send(t.Context(), site, firstJob, freight.Assignment{Tractor: "T-18"})
		require.Equal(t, "loaded", tessel.RefusalCode(err))
		drive.ReportFailed("a flat tyre")
		for range freight.MaxOffers - 1 {
			drive, _ = lastMove(site)
			drive.Fail("a flat tyre")
		}
		vessel := tesseltest.State(site, freight.Vessels, aurora)
		require.Equal(t, freight.Failed, vessel.Ended[0].Status)
		require.Len(t, vessel.Waiting, 1)
		require.Zero(t, vessel.Moving)
	})
}

func TestAVesselRefusesAFaultyManifest(t *testing.T) {
	tesseltest.Run(t, []tesseltest.Kind{freight.Vessels}, func(t *testing.T, site *tesseltest.Site) {
		for fault, spoil := range map[string]func(*freight.Manifest){
			"no quay":           func(m *freight.Manifest) { m.Quay = "" },
			"no tractor":        func(m *freight.Manifest) { m.Tractors = nil },
			"no time":           func(m *freight.Manifest) { m.Cargo[1].Seconds = 0 },
			"a container twice": func(m *freight.Manifest) { m.Cargo[1].Container = "K-1" },
			"a slash":           func(m *freight.Manifest) { m.Cargo[1].Container = "K/2" },
		} {
			m := manifest()
			spoil(&m)
			_, _, err := freight.Discharge.Send(t.Context(), site, aurora, m)
			require.Equal(t, "invalid", tessel.RefusalCode(err), fault)
		}
		tesseltest.Send(site, freight.Discharge, aurora, manifest())
		_, _, err := freight.Discharge.Send(t.Context(), site, aurora, manifest())
		require.Equal(t, "begun", tessel.RefusalCode(err))
	})
}
