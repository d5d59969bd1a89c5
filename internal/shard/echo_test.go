package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// waitsFor is an echo's step that sets a timer. A tractor before version 4 gives no untilUnixMS.
func waitsFor(timer string, waitMS, untilUnixMS int64) *entry {
	return &entry{
		EchoMs: ranOnMS, EchoUntilUnixMs: untilUnixMS, Time: timestamppb.New(time.UnixMilli(0)),
		Timers: []*tesselv1.Timer{{Name: timer, Due: timestamppb.New(time.UnixMilli(waitMS))}},
	}
}

func TestARulingEndsWhatItCountsThoughAnEarlierOneWaits(t *testing.T) {
	spendsTimer := func(r *rig) { r.ok(r.step(job, waitsFor("a", 80_000, ranOnMS))) }
	for name, c := range map[string]struct{ before, between func(*rig) }{
		"a timer that was not spent": {func(r *rig) { r.ok(r.step(job, waitsFor("a", 40_000, ranOnMS))) }, spendsTimer},
		"a harmless action that was not outlived": {
			func(r *rig) {
				poll := st.Open("c", &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS})
				r.ok(r.step(job, &entry{EchoMs: ranOnMS, EchoUntilUnixMs: ranOnMS, Commitments: changes{poll}}))
			},
			func(r *rig) { r.wall = ranOnMS },
		},
		"a message that came after the first": {func(*rig) {}, func(r *rig) {
			r.ok(r.beginAt(other, floor+1))
			r.ok(r.step(other, &entry{EchoMs: 1, EchoUntilUnixMs: ranOnMS, Messages: []*tesselv1.Message{{To: job, Command: "do"}}}))
			r.wall = 20_000
			r.carry()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			restored(func(*rig) {})(r)
			rule := func() *pb.Result { return r.apply(st.Batch(r.clock, r.wall, endingEcho()))[0] }
			r.ok(r.step(job, waitsFor("b", 90_000, ranOnMS)))
			c.before(r)
			require.EqualValues(t, 1, rule().EchoesEnding)
			c.between(r)
			require.EqualValues(t, 2, rule().EchoesEnding)
			waiting := r.inbox(job)
			rule()
			require.Len(t, r.inbox(job), len(waiting), "a ruling that adds nothing is kept")

			for _, item := range waiting {
				step := &entry{EndsEcho: item.GetEndEcho()}
				if item.GetMessage() != nil {
					step = waitsFor("a", 80_000, ranOnMS)
				}
				step.Takes = item.Sequence
				r.ok(r.step(job, step))
			}
			left := rule()
			require.Zero(t, left.EchoesEnding+left.EchoesStaying)
		})
	}
}

// onOlderTractor has a tractor of version 3 set a timer whose wait uses up its echo. Its own copy is then no echo.
func onOlderTractor(t *testing.T, when *tesselv1.TractorPresence) *rig {
	r := newRig(t)
	r.restore(floor, ranOnMS)
	older := hostOf(firstBoot)
	older.Version = 3
	r.ok(r.step(job, &entry{Run: firstBoot, Epoch: floor + 1, Begin: &tesselv1.Begin{Host: older}}))
	step := waitsFor("t", 90_000, 0)
	step.Timers[0].When = when
	r.ok(r.step(job, step))
	return r
}

func TestAnEchoDoesNotRunOutOnAnOlderTractor(t *testing.T) {
	for name, when := range map[string]*tesselv1.TractorPresence{"by the clock": nil, "on a silence": {Subject: other, Silent: true}} {
		t.Run(name, func(t *testing.T) {
			r := onOlderTractor(t, when)
			set := r.image(job).Timers[0]
			require.EqualValues(t, 1, set.EchoMs, "a server that takes the subject over goes by this")
			r.wall = 90_000
			if r.tick(); when != nil {
				r.ok(&pb.Command{Command: &pb.Command_FireTimer{FireTimer: &pb.FireTimer{Subject: job, Timer: &tesselv1.FiredTimer{Name: "t", SetAt: set.SetAt}}}})
			}
			require.EqualValues(t, 1, r.inbox(job)[0].EchoMs, "the tractor goes by this")
			require.EqualValues(t, 1, r.ok(endingEcho()).EchoesStaying)
		})
	}
}

func TestAnEchoDoesNotRunOutAsItsTractorIsUpgraded(t *testing.T) {
	r := onOlderTractor(t, nil)
	upgraded := hostOf(secondBoot)
	upgraded.Version = 4
	r.ok(r.step(job, &entry{Run: secondBoot, Begin: &tesselv1.Begin{Host: upgraded}}))
	r.wall = 90_000
	r.tick()
	inbox := r.inbox(job)
	fired := inbox[len(inbox)-1]
	require.NotNil(t, fired.GetTimer())
	require.NotZero(t, fired.EchoMs, "the tractor is not told of the echo")
	r.ok(r.step(job, &entry{Takes: fired.Sequence, EchoMs: fired.EchoMs}))
}

// An older tractor leaves undated commitments, from which a server or an upgraded tractor takes undated steps.
func TestAnUndatedEchoDoesNotRunOutOnANewerHost(t *testing.T) {
	for name, run := range map[string]uint64{"a server": runA, "an upgraded tractor": firstBoot} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.restore(floor, ranOnMS)
			host := hostOf(run)
			host.Version = 4
			r.ok(r.step(job, &entry{Run: run, Epoch: floor + 1, Begin: &tesselv1.Begin{Host: host}}))
			r.ok(r.step(job, waitsFor("t", 90_000, 0)))
			require.EqualValues(t, 1, r.image(job).Timers[0].EchoMs)
			r.wall = 90_000
			r.tick()
			fired := r.inbox(job)[0]
			require.EqualValues(t, 1, fired.EchoMs, "the host's own copy has run out")
			require.NotZero(t, fired.EchoUntilUnixMs)
			require.EqualValues(t, 1, r.ok(endingEcho()).EchoesEnding)
		})
	}
}

func TestAnOlderTractorsEchoLeavesItsSiteWithADate(t *testing.T) {
	r := onOlderTractor(t, nil)
	r.ok(r.step(job, &entry{EchoMs: ranOnMS, Messages: []*tesselv1.Message{{To: "north/job/a", Command: "do"}}}))
	require.EqualValues(t, ranOnMS, r.fronts()[0].OutboxItems[0].EchoUntilUnixMs)
}

// polls is an echo's step that opens a harmless commitment.
func polls(untilUnixMS int64) *entry {
	poll := st.Open("c", &tesselv1.Promise{Action: "act", Repeat: tesselv1.Repeat_HARMLESS})
	return &entry{EchoMs: ranOnMS, EchoUntilUnixMs: untilUnixMS, Commitments: changes{poll}}
}

func TestARulingEndsAnUndatedHarmlessEchoOnlyOnceItIsOutlived(t *testing.T) {
	const later = 5 * ranOnMS
	byMessage := func(r *rig) {
		r.ok(r.beginAt(other, floor+1))
		r.ok(r.step(other, &entry{EchoMs: ranOnMS, EchoUntilUnixMs: later, Messages: []*tesselv1.Message{{To: job, Command: "do"}}}))
		r.carry()
		step := polls(0)
		step.Takes = r.inbox(job)[0].Sequence
		r.ok(r.step(job, step))
	}
	for name, c := range map[string]struct {
		restored   bool
		opens      func(*rig)
		outlivedAt int64
	}{
		"from the site's restore": {true, func(r *rig) { r.ok(r.step(job, polls(0))) }, ranOnMS},
		"from a later one":        {true, byMessage, later},
		"from an unknown one": {false, func(r *rig) {
			r.apply(st.Batch(r.clock, later, r.step(job, polls(0))))
			r.apply(st.Batch(r.clock, later+1000, r.step(job, &entry{EchoMs: ranOnMS, Timers: []*tesselv1.Timer{{Name: "none"}}})))
		}, later + ranOnMS},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if c.restored {
				restored(func(*rig) {})(r)
			} else {
				r.ok(r.begin(job, runA))
			}
			c.opens(r)
			rule := func(at int64) []uint32 {
				r.wall = at
				result := r.apply(st.Batch(r.clock, r.wall, endingEcho()))[0]
				return []uint32{result.EchoesEnding, result.EchoesStaying}
			}
			require.Equal(t, []uint32{0, 1}, rule(c.outlivedAt-1))
			require.Equal(t, []uint32{1, 0}, rule(c.outlivedAt))
		})
	}
}

// An older tractor's checkpoint drops the date from its copy, and keeps that through an upgrade.
func TestARulingEndsARowAndItsUndatedCopyTogether(t *testing.T) {
	for _, until := range []int64{ranOnMS, 2 * ranOnMS} {
		for _, ruledAt := range []int64{0, until - 1, until} {
			r := newRig(t)
			restored(func(*rig) {})(r)
			r.ok(r.step(job, waitsFor("spent", 90_000, ranOnMS)))
			r.ok(r.step(job, polls(until)))
			held := r.image(job).Commitments[0].CloneVT()
			held.EchoUntilUnixMs = 0
			r.wall = ruledAt
			r.apply(st.Batch(r.clock, r.wall, endingEcho()))
			item := r.inbox(job)[0]
			r.ok(r.step(job, &entry{Takes: item.Sequence, EndsEcho: item.GetEndEcho()}))
			require.Equal(t, ruledAt == until, r.image(job).Commitments[0].EchoMs == 0, "the row, at %d of %d", ruledAt, until)
			require.Equal(t, ruledAt == until, shard.EndedHarmless(held, item.GetEndEcho()) != nil, "the copy, at %d of %d", ruledAt, until)
		}
	}
}

// The step that sends is an outcome's, so it takes no item that could give the date.
func TestAnUndatedEchoHandsOnTheDateOfTheRestoreThatItCameFrom(t *testing.T) {
	const later, wall = 5 * ranOnMS, 7 * ranOnMS
	handsOn := func(r *rig) int64 {
		r.apply(st.Batch(r.clock, wall, r.step(job, &entry{EchoMs: ranOnMS, Messages: []*tesselv1.Message{{To: "north/job/a", Command: "do"}}})))
		return r.fronts()[0].OutboxItems[0].EchoUntilUnixMs
	}
	t.Run("a later one", func(t *testing.T) {
		r := newRig(t)
		restored(func(*rig) {})(r)
		r.ok(r.beginAt(other, floor+1))
		r.ok(r.step(other, &entry{EchoMs: ranOnMS, EchoUntilUnixMs: later, Messages: []*tesselv1.Message{{To: job, Command: "do"}}}))
		r.carry()
		step := polls(0)
		step.Takes = r.inbox(job)[0].Sequence
		r.ok(r.step(job, step))
		require.EqualValues(t, later, handsOn(r))
	})
	t.Run("an unknown one", func(t *testing.T) {
		r := newRig(t)
		r.ok(r.begin(job, runA))
		require.Equal(t, wall+shard.RestoreSlack.Milliseconds(), handsOn(r))
	})
}
