//go:build long

package main

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/examples/freight"
	"github.com/tessel-freight/tessel/examples/freight/yard"
)

var laneTime = flag.Duration("lane", 30*time.Second, "how long the tractors of BenchmarkLane are cut off; at most 25m")

// BenchmarkLane cuts ten tractors off in their lanes. Five then miss their deadlines, and five reach the crane.
// The times are those of the vehicles' and the crane's record, so they include the broker and the HTTP call.
func BenchmarkLane(b *testing.B) {
	const each = 5
	ctx, cancel := context.WithTimeout(b.Context(), *laneTime+patience)
	defer cancel()
	manifest := freight.Manifest{Quay: yard.Quay}
	for i := range 2 * each {
		allowed := *laneTime + time.Duration(i/each)*patience
		manifest.Tractors = append(manifest.Tractors, fmt.Sprint("t", i+1))
		manifest.Cargo = append(manifest.Cargo, freight.Cargo{Container: fmt.Sprint("K-", i+1), Crane: yard.Crane, Seconds: uint32(allowed.Seconds())})
	}
	y := startYard(ctx, b, manifest.Tractors, func(yard.Deed) {})
	for _, t := range y.Tractors {
		t.Vehicle.Block(true)
	}
	_, _, err := freight.Discharge.Send(ctx, y.Client, aurora, manifest)
	require.NoError(b, err)
	deadlines := map[string]time.Time{}
	for name, t := range y.Tractors {
		require.NoError(b, cutInLane(ctx, t))
		deadlines[name] = t.Describe(ctx).Owes[0].Promise.Deadline.AsTime()
	}
	cut := time.Now()
	when := func(name string, verb yard.Verb) time.Time {
		vehicle := y.Tractors[name].Vehicle
		require.NoError(b, yard.Await(ctx, name, func() bool { return len(vehicle.Deeds(verb)) > 0 }))
		return vehicle.Deeds(verb)[0].At
	}

	var halts, lifts []time.Duration
	for _, name := range manifest.Tractors[:each] {
		halts = append(halts, when(name, yard.Halted).Sub(deadlines[name]))
	}
	for _, name := range manifest.Tractors[each:] {
		y.Tractors[name].Vehicle.Block(false)
		lifts = append(lifts, when(name, yard.Lifted).Sub(when(name, yard.Arrived)))
	}
	for _, t := range y.Tractors {
		t.Vehicle.Block(false)
		t.WiFi.Restore()
	}
	audit(ctx, b, y, 2*each)

	b.Logf("offline for %v; from deadline to halt %v; from arrival to lift %v", deadlines["t1"].Sub(cut), halts, lifts)
	require.Positive(b, slices.Min(halts), "a halt came early")
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Max(halts).Seconds()*1000, "worst-halt-ms")
	b.ReportMetric(slices.Max(lifts).Seconds()*1000, "worst-lift-ms")
}
