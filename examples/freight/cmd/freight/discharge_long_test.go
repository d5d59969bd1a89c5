//go:build long

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/examples/freight/pilot"
	"github.com/tessel-freight/tessel/examples/freight/yard"
)

// startYard needs mosquitto, and fails without it.
func startYard(ctx context.Context, t testing.TB, tractors []string, watch func(yard.Deed)) *yard.Yard {
	dir := t.TempDir()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, log := range logs {
			if text, _ := os.ReadFile(log); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(log), text[max(0, len(text)-2000):])
			}
		}
	})
	y, err := yard.Start(ctx, dir, tractors, watch)
	require.NoError(t, err)
	t.Cleanup(y.Close)
	return y
}

func startStory(t *testing.T, tractors ...string) (context.Context, *yard.Yard) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx, startYard(ctx, t, tractors, func(d yard.Deed) { t.Log(describe(d), d.Key) })
}

func TestAVesselIsDischargedOnceThroughLanesAndCrashes(t *testing.T) {
	ctx, y := startStory(t, fleet...)
	require.NoError(t, story{Yard: y, say: func(line string) { t.Log(line) }, tightSeconds: 15}.play(ctx))

	owed := audit(ctx, t, y, containers)
	require.NotEmpty(t, y.Tractors["t1"].Vehicle.Deeds(yard.Halted))
	outlasted := owed["t3"][0]
	require.Equal(t, freight.Drive.Name(), outlasted.action)
	require.Equal(t, tessel.Fulfilled, outlasted.ends[0].State)
	require.Equal(t, tessel.ByOutsideReport, outlasted.ends[0].Basis)
}

func dischargeOne(ctx context.Context, t *testing.T, y *yard.Yard) {
	cargo := []freight.Cargo{{Container: "K-1", Crane: yard.Crane, Seconds: 600}}
	_, _, err := freight.Discharge.Send(ctx, y.Client, aurora, freight.Manifest{Quay: yard.Quay, Cargo: cargo, Tractors: []string{"t1"}})
	require.NoError(t, err)
}

// awaitDrive waits until the tractor owes a drive of which something is so.
func awaitDrive(ctx context.Context, t *testing.T, tractor *yard.Tractor, so func(*tessel.Commitment) bool) (drive *tessel.Commitment) {
	require.NoError(t, yard.Await(ctx, "the drive", func() bool {
		return slices.ContainsFunc(tractor.Describe(ctx).GetOwes(), func(c *tessel.Commitment) bool {
			drive = c
			return freight.Drive.Matches(c) && so(c)
		})
	}))
	return drive
}

func cancelDrive(ctx context.Context, t *testing.T, y *yard.Yard, drive *tessel.Commitment) {
	_, err := y.Client.API().CancelCommitment(ctx, &tesselv1.CancelCommitmentRequest{Subject: drive.Subject, Id: drive.Id})
	require.NoError(t, err)
}

func TestALostOrderIsSentAgainUnderItsKey(t *testing.T) {
	ctx, y := startStory(t, "t1")
	t1 := y.Tractors["t1"]
	t1.Vehicle.LoseDrives(true)
	dischargeOne(ctx, t, y)
	drive := awaitDrive(ctx, t, t1, func(c *tessel.Commitment) bool { return c.Repeats > 0 })
	t1.Vehicle.LoseDrives(false)

	first := audit(ctx, t, y, 1)["t1"][0]
	require.Equal(t, drive.Id, first.id)
	require.Equal(t, tessel.Fulfilled, first.ends[0].State)
}

func TestACancelledDriveIsClosedIfItsOrderWasLostAndHaltedIfNot(t *testing.T) {
	ctx, y := startStory(t, "t1")
	t1 := y.Tractors["t1"]
	t1.Vehicle.LoseDrives(true)
	t1.Vehicle.Block(true)
	dischargeOne(ctx, t, y)
	lost := awaitDrive(ctx, t, t1, func(c *tessel.Commitment) bool { return c.Repeats > 0 })
	cancelDrive(ctx, t, y, lost)
	require.NoError(t, yard.Await(ctx, "the check", func() bool { return len(t1.Vehicle.Deeds(yard.StayedPut)) > 0 }))
	t1.Vehicle.LoseDrives(false)

	cancelDrive(ctx, t, y, awaitDrive(ctx, t, t1, func(c *tessel.Commitment) bool { return c.Id != lost.Id && c.Acceptance != nil }))
	require.NoError(t, yard.Await(ctx, "the halt", func() bool { return len(t1.Vehicle.Deeds(yard.Halted)) > 0 }))
	t1.Vehicle.Block(false)
	audit(ctx, t, y, 1)
	require.Equal(t, []string{pilot.OrderID(lost.IdempotencyKey)}, keys(t1.Vehicle.Deeds(yard.StayedPut)))
}

// history is what a journal says of one commitment.
type history struct {
	id, action string
	accepted   bool
	ends       []*tessel.Settlement
}

// histories reads a subject's saved journal. Each commitment must be opened once, settled once, and in no doubt once it is accepted.
func histories(ctx context.Context, t testing.TB, y *yard.Yard, subject string) (all []*history) {
	now := describeSaved(ctx, t, y, subject)
	byID := map[string]*history{}
	for linked, err := range y.Client.Follow(ctx, &tesselv1.ReadJournalRequest{Subject: subject}) {
		require.NoError(t, err)
		for _, change := range linked.Entry.Commitments {
			switch h := byID[change.Id]; {
			case change.GetOpen() != nil:
				require.Nil(t, h, "%s is opened twice", change.Id)
				byID[change.Id] = &history{id: change.Id, action: change.GetOpen().Action}
				all = append(all, byID[change.Id])
			case change.GetAccept() != nil:
				h.accepted = true
			case change.GetDoubt() != "":
				require.False(t, h.accepted, "the accepted %s is in doubt: %s", change.Id, change.GetDoubt())
			case change.GetSettle() != nil:
				h.ends = append(h.ends, change.GetSettle())
			}
			require.Nil(t, change.GetContradict())
			require.Nil(t, change.GetStrayReport())
			require.Empty(t, change.HandlerFailure)
		}
		if linked.Entry.Position == now.Position {
			break
		}
	}
	for _, h := range all {
		require.Len(t, h.ends, 1, "the settlements of the %s %s", h.action, h.id)
	}
	return all
}

// describeSaved requires that a subject owes nothing, and has lost nothing.
func describeSaved(ctx context.Context, t testing.TB, y *yard.Yard, subject string) *tesselv1.Description {
	now, err := y.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(t, err)
	require.Empty(t, now.Owes, subject)
	require.Empty(t, now.Parked, subject)
	require.Zero(t, now.RejectedCount, subject)
	return now
}

func keys(deeds []yard.Deed) (all []string) {
	for _, d := range deeds {
		all = append(all, d.Key)
	}
	return all
}

// audit waits for the end of a discharge, and holds the machines' own record against the journals. It returns each tractor's commitments.
func audit(ctx context.Context, t testing.TB, y *yard.Yard, count int) map[string][]*history {
	vessel, err := awaitDischarge(ctx, y)
	require.NoError(t, err)

	owed, times := map[string][]*history{}, map[string]int{}
	for name, tractor := range y.Tractors {
		owed[name] = histories(ctx, t, y, tractor.Subject)
		auditVehicle(ctx, t, y, tractor, owed[name])
		for _, d := range append(tractor.Vehicle.Deeds(yard.Picked), tractor.Vehicle.Deeds(yard.Lifted)...) {
			times[fmt.Sprint(d.Container, d.Verb)]++
		}
	}
	require.Len(t, vessel.Ended, count)
	for i := range count {
		container := fmt.Sprint("K-", i+1)
		require.Equal(t, 1, times[fmt.Sprint(container, yard.Picked)], "loadings of %s", container)
		require.Equal(t, 1, times[fmt.Sprint(container, yard.Lifted)], "lifts of %s", container)
		require.True(t, describeSaved(ctx, t, y, freight.Jobs.Subject(yard.Site, "aurora."+container)).Retired, container)
		require.NoError(t, yard.Await(ctx, container+" to be placed", func() bool {
			now, _, _ := freight.Containers.Load(ctx, y.Client, freight.Containers.Subject(yard.Site, container))
			return now.Place == "crane "+yard.Crane
		}))
	}
	return owed
}

// auditVehicle requires one deed for each commitment that the journal says had that effect, and no other.
func auditVehicle(ctx context.Context, t testing.TB, y *yard.Yard, tractor *yard.Tractor, owed []*history) {
	journaled, missed, halts := map[yard.Verb][]string{}, 0, 0
	for _, h := range owed {
		c, err := y.Client.API().GetCommitment(ctx, &tesselv1.GetCommitmentRequest{Subject: tractor.Subject, Id: h.id})
		require.NoError(t, err)
		if freight.Drive.Matches(c) && c.Overdue {
			missed++
		}
		key, verbs := pilot.OrderID(c.IdempotencyKey), []yard.Verb(nil)
		switch end := h.ends[0]; {
		case freight.Halt.Matches(c) && end.State == tessel.Fulfilled:
			halts++
		case freight.Haul.Matches(c) && end.State == tessel.Fulfilled:
			key, verbs = c.IdempotencyKey, []yard.Verb{yard.Lifted}
		case freight.Drive.Matches(c) && end.State == tessel.Fulfilled:
			verbs = []yard.Verb{yard.SetOff, yard.Arrived}
		case freight.Drive.Matches(c) && end.Basis == tessel.ByOutsideReport:
			verbs = []yard.Verb{yard.SetOff, yard.Halted}
		}
		for _, verb := range verbs {
			journaled[verb] = append(journaled[verb], key)
		}
	}
	require.Equal(t, missed, halts, "%s halts once for each deadline that it misses", tractor.Subject)
	for _, verb := range []yard.Verb{yard.SetOff, yard.Arrived, yard.Halted, yard.Lifted, yard.Rejected, yard.Mislifted} {
		require.Equal(t, journaled[verb], keys(tractor.Vehicle.Deeds(verb)), "%s %s", tractor.Subject, verb)
	}
}
