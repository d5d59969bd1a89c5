package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

func TestATimelineTellsWhichMomentsAreLost(t *testing.T) {
	// Each tenure lasts 100 ms of the shard's clock.
	timeline := func(firstTerm, count uint64) *pb.Timeline {
		var rows rowKey
		for term := firstTerm; term < firstTerm+count; term++ {
			rows = rows.number(1).number(term).number(1000 * term).number(100 * term)
		}
		return &pb.Timeline{Tenures: rows, ClockMs: 100 * (firstTerm + count), GivenUpUnixMs: 50}
	}
	at := func(term, clock uint64, change func(*pb.Moment)) *pb.Moment {
		m := &pb.Moment{Forcings: 1, Term: term, BeganUnixMs: int64(1000 * term), ClockMs: clock, WallUnixMs: 51}
		if change != nil {
			change(m)
		}
		return m
	}
	short, full := timeline(5, 3), timeline(5, keptTenures)
	for name, c := range map[string]struct {
		line   *pb.Timeline
		moment *pb.Moment
		lost   bool
	}{
		"a tenure's last":            {short, at(5, 600, nil), false},
		"past that":                  {short, at(5, 601, nil), true},
		"the present":                {short, at(7, 800, nil), false},
		"past the present":           {short, at(7, 801, nil), true},
		"a later term":               {short, at(8, 750, nil), true},
		"a term that was used again": {short, at(6, 650, func(m *pb.Moment) { m.BeganUnixMs++ }), true},
		"before an abandonment":      {short, at(9, 999, func(m *pb.Moment) { m.Forcings = 0 }), false},
		"after a lost abandonment":   {short, at(6, 650, func(m *pb.Moment) { m.Forcings = 2 }), true},
		"given up":                   {short, at(9, 999, func(m *pb.Moment) { m.WallUnixMs = 50 }), false},
		"before the list":            {full, at(4, 450, nil), false},
		"beyond a full list":         {full, at(500, 450, nil), true},
		"with no tenures":            {new(pb.Timeline), at(4, 450, nil), true},
	} {
		require.Equal(t, c.lost, HasLost(c.line, c.moment), name)
	}
}
