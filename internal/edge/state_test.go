package edge_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
)

func TestATractorGivesItsOwnStateOnlyAsProvisional(t *testing.T) {
	inYard(t, 36, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		read := func(api tesselv1.SubjectsClient, provisional bool, events int) *tesselv1.SubjectState {
			state, err := api.GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject, Provisional: provisional})
			require.NoError(t, err)
			require.Contains(t, string(state.Data), fmt.Sprintf(`{"events":%d,`, events))
			return state
		}
		tr.record(saved, "a")
		require.False(t, read(tr.ownAPI(), false, 1).Provisional)

		tr.goOffline()
		tr.recordMany(provisional, "b", 2)
		own := read(tr.ownAPI(), true, 3)
		require.True(t, own.Provisional)
		require.EqualValues(t, 2, own.ProvisionalCount)
		_, err := tr.ownAPI().GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject})
		require.ErrorContains(t, err, "offline")
		require.False(t, read(y.direct(), true, 1).Provisional)
		tr.reboot()
		require.True(t, read(tr.onBoard().API(), true, 3).Provisional)

		tr.takeOver()
		tr.heal()
		y.await("its steps are rejected", func() bool { return len(tr.rejectedEvents()) == 2 })
		read(tr.onBoard().API(), false, 1)
	})
}

func TestATractorGivesItsOwnStateFromAnOlderReleasesSpool(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		tr.EncodeTailOtherwise()
		state, err := tr.ownAPI().GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject, Provisional: true})
		require.NoError(t, err)
		require.Contains(t, string(state.Data), `{"events":1,`)
	})
}

func TestATractorThatHasYetToHearItsSitesFormatBlamesNoUpgrade(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		y.Kill(y.Servers()[1:]...)
		time.Sleep(5 * time.Second)
		tr.reboot()
		for range 10 {
			_, err := tr.ownAPI().GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject})
			refused, _ := apiwire.FromStatus(err)
			require.True(t, refused.Retryable(), err)
			time.Sleep(time.Second)
		}
	})
}

func TestAServerThatHasYetToReachItsSiteBlamesNoUpgrade(t *testing.T) {
	inYard(t, 1, func(t *testing.T, y *yard) {
		tr := y.tractor("t1")
		tr.record(saved, "a")
		y.Kill(y.Servers()...)
		y.Disks["yard1"] = vfs.NewCrashableMem()
		y.Start("yard1")
		for range 10 {
			_, err := tr.ownAPI().GetState(y.ctx, &tesselv1.GetStateRequest{Subject: tr.subject})
			refused, _ := apiwire.FromStatus(err)
			require.True(t, refused.Retryable(), err)
			time.Sleep(time.Second)
		}
	})
}
