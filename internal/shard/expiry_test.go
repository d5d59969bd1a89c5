package shard_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const keptMS = 1000

// expiring is a shard whose first segment has two entries of each of two subjects, and whose second has one more.
type expiring struct {
	*rig
	span *pb.ExpirySpan
	// first has the subjects' beginnings for the first segment.
	first map[string]*pb.Beginning
}

func newExpiring(t *testing.T) *expiring {
	e := &expiring{rig: newRig(t), span: &pb.ExpirySpan{Segment: 1, Through: 4, DatedBy: 1}, first: map[string]*pb.Beginning{}}
	e.clock, e.wall = 5000, 9000
	for _, subject := range []string{job, other} {
		e.ok(e.begin(subject, runA))
		e.ok(e.step(subject, new(entry)))
		hash := e.image(subject).Hash
		state := &tesselv1.Snapshot{Position: 2, Hash: hash, Data: []byte("state"), Checksum: chain.Checksum([]byte("state")), TesselVersion: version.Current, Beginning: true}
		e.first[subject] = &pb.Beginning{Subject: subject, Through: 2, Hash: hash, Snapshot: state}
	}
	e.sealThrough(0, 4)
	e.ok(e.step(job, new(entry)))
	e.clock, e.wall = e.clock+100, e.wall+100
	e.sealThrough(4, 5)
	e.keep(keptMS)
	e.clock, e.wall = 5000+keptMS, 9000+keptMS
	return e
}

func (e *expiring) sealThrough(after, through uint64) {
	batch := st.Batch(e.clock, e.wall)
	batch.Seal = &pb.Segment{After: after, Through: through, Bytes: 1, Hash: make([]byte, sha256.Size)}
	e.apply(batch)
}

func (e *expiring) keep(periodMS uint64) {
	e.wall++
	e.ok(&pb.Command{Command: &pb.Command_KeepHistory{KeepHistory: &pb.KeepHistory{PeriodMs: periodMS, GivenUnixMs: e.wall, Era: shard.FirstEra}}})
}

// try returns why a command was refused, or "". One that was must have changed nothing.
func (e *expiring) try(expire *pb.Expire) string {
	e.tick()
	before := e.tables.digest
	result := e.apply(st.Batch(e.clock, e.wall, &pb.Command{Command: &pb.Command_Expire{Expire: expire}}))[0]
	if result.Refusal != nil {
		require.Equal(e, before, e.tables.digest)
	}
	return result.Refusal.GetReason()
}

func (e *expiring) give(beginnings ...*pb.Beginning) string {
	return e.try(&pb.Expire{Span: e.span, Beginnings: beginnings})
}

func (e *expiring) cut() string {
	return e.try(&pb.Expire{Span: e.span, LastHash: e.first[other].Hash})
}

func TestNoCutPassesASubjectThatLacksItsBeginning(t *testing.T) {
	e := newExpiring(t)
	require.Contains(t, e.cut(), "stand for 0 entries")
	for range 2 {
		require.Empty(t, e.give(e.first[job], e.first[job]))
		require.Contains(t, e.cut(), "stand for 2 entries")
		e.reopen()
	}
	require.Empty(t, e.give(e.first[other]))
	require.Zero(t, e.machine.Expiry().GetFloor().GetThrough())
	for range 2 {
		require.Empty(t, e.cut())
		require.Empty(t, e.give(e.first[job]))
		require.EqualValues(t, 4, e.machine.Expiry().Floor.Through)
	}
	image := e.image(job)
	require.True(t, image.Snapshot.Beginning)
	require.Len(t, image.Tail, 1)
}

func TestAShardRefusesAnUnsoundBeginning(t *testing.T) {
	for why, spoil := range map[string]func(*expiring, *pb.Beginning){
		"younger than the period": func(e *expiring, _ *pb.Beginning) { e.clock, e.wall = e.clock-1, e.wall+1e10 },
		"may be younger than":     func(e *expiring, _ *pb.Beginning) { e.clock, e.wall = e.clock+1e6, e.wall-1 },
		"may be younger":          func(e *expiring, _ *pb.Beginning) { e.span.DatedBy = 2 },
		"through 5 may be":        func(e *expiring, _ *pb.Beginning) { e.span = &pb.ExpirySpan{Segment: 2, Through: 5, DatedBy: 1} },
		"through 4 may be":        func(e *expiring, _ *pb.Beginning) { e.keep(2 * keptMS) },
		"no operator":             func(e *expiring, _ *pb.Beginning) { e.keep(0) },
		"no segment of entries":   func(e *expiring, _ *pb.Beginning) { e.span.Through = 3 },
		"needs its state":         func(_ *expiring, b *pb.Beginning) { b.Snapshot = nil },
		"is not its beginning":    func(_ *expiring, b *pb.Beginning) { b.Snapshot.Position = 1 },
		"not its beginning":       func(_ *expiring, b *pb.Beginning) { b.Snapshot.Data[0]++ },
		"its beginning":           func(_ *expiring, b *pb.Beginning) { b.Snapshot.Beginning = false },
		"not those after 1":       func(_ *expiring, b *pb.Beginning) { b.After = 1 },
		"after 0 through 9":       func(_ *expiring, b *pb.Beginning) { b.Through = 9 },
		"does not match":          func(_ *expiring, b *pb.Beginning) { b.Through = 3 },
		"stand for 5 entries": func(e *expiring, b *pb.Beginning) {
			require.Empty(e, e.give(e.first[other]))
			b.Through, b.Hash = 3, e.image(job).Hash
			b.Snapshot.Position, b.Snapshot.Hash = 3, b.Hash
		},
		"must expire first": func(e *expiring, _ *pb.Beginning) {
			require.Empty(e, e.give(e.first[other]))
			e.clock, e.wall, e.span = e.clock+100, e.wall+100, &pb.ExpirySpan{Segment: 2, Through: 5, DatedBy: 2}
		},
	} {
		t.Run(why, func(t *testing.T) {
			e := newExpiring(t)
			spoil(e, e.first[job])
			require.Contains(t, e.give(e.first[job]), why)
		})
	}
}

func TestALateWordShortensNoPeriod(t *testing.T) {
	e := newExpiring(t)
	e.keep(2 * keptMS)
	e.ok(&pb.Command{Command: &pb.Command_KeepHistory{KeepHistory: &pb.KeepHistory{PeriodMs: keptMS, GivenUnixMs: 1, Era: shard.FirstEra}}})
	require.Contains(t, e.give(e.first[job]), "younger")
}

func TestASpanIsDueByBothClocksAndGathersSegmentsMeanwhile(t *testing.T) {
	e := newExpiring(t)
	for name, c := range map[string]struct {
		clock    uint64
		wall     int64
		segments int
		want     []uint64
	}{
		"too young":              {keptMS - 1, 1e9, 1, nil},
		"by the shard's alone":   {1e9, keptMS - 1, 1, nil},
		"full":                   {keptMS, keptMS, 1, []uint64{1, 1}},
		"waiting for more":       {keptMS + 49, keptMS + 49, 8, nil},
		"tired of waiting":       {keptMS + 50, keptMS + 50, 8, []uint64{1, 1}},
		"with the one that came": {keptMS + 100, keptMS + 100, 8, []uint64{2, 2}},
	} {
		span, err := shard.NextSpan(e.tables, shard.Now{ClockMS: 5000 + c.clock, UnixMS: 9000 + c.wall}, shard.SpanLimits{PeriodMS: keptMS, SlackMS: 50, Segments: c.segments, Bytes: 100})
		require.NoError(t, err)
		require.True(t, span == nil && c.want == nil || slices.Equal(c.want, []uint64{span.GetSegment(), span.GetDatedBy()}), "%s: %v", name, span)
	}
}

func TestASegmentOfVersionSixIsDatedByALaterSeal(t *testing.T) {
	e := &expiring{rig: newRig(t)}
	old := st.Batch(1, 1)
	old.Format, old.Seal = version.Previous, &pb.Segment{Through: 4, Bytes: 1, Hash: make([]byte, sha256.Size)}
	e.apply(old)
	due := func() *pb.ExpirySpan {
		span, err := shard.NextSpan(e.tables, shard.Now{ClockMS: 1e6, UnixMS: 1e6}, shard.SpanLimits{PeriodMS: keptMS, Segments: 1, Bytes: 100})
		require.NoError(t, err)
		return span
	}
	require.Nil(t, due())
	e.clock, e.wall = 2, 2
	e.sealThrough(4, 5)
	require.Equal(t, []uint64{1, 2}, []uint64{due().Segment, due().DatedBy})
}

func TestANewDateIsAsGoodAsALaterSeal(t *testing.T) {
	e := newExpiring(t)
	undated := func(after int64) *pb.ExpirySpan {
		span, err := shard.Undated(e.tables, 2, after)
		require.NoError(t, err)
		return span
	}
	require.Nil(t, undated(e.wall))
	require.Empty(t, e.give(e.first[job]))
	e.wall = 100 // Both seals were dated by a clock that was ahead.
	require.Empty(t, e.try(&pb.Expire{Span: undated(e.wall), Dates: true}))
	require.Nil(t, undated(e.wall))
	e.reopen()

	e.clock, e.wall, e.span.DatedBy = e.clock+keptMS-1, e.wall+keptMS, 2
	require.Contains(t, e.give(e.first[other]), "younger")
	e.clock++
	open, err := shard.NextSpan(e.tables, shard.Now{ClockMS: e.clock, UnixMS: e.wall}, shard.SpanLimits{PeriodMS: keptMS, Segments: 8, Bytes: 100})
	require.NoError(t, err)
	require.Equal(t, e.span.String(), open.String())
	require.Empty(t, e.give(e.first[other]))
	require.Empty(t, e.cut())
}
