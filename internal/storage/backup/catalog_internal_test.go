package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAContinuousBackupKeepsItsNewestSeriesAndOneForEachHourOfADay(t *testing.T) {
	now := time.Date(2030, 1, 3, 0, 30, 0, 0, time.UTC)
	var points []point
	for at := now.Add(-48 * time.Hour); !at.After(now); at = at.Add(time.Minute) {
		p := point{at, series{true, at.Truncate(5 * time.Minute).UnixMilli(), 7}}
		parsed, ok := parsePoint(p.String())
		require.True(t, ok)
		require.Equal(t, p, parsed)
		points = append(points, p)
	}
	for range 2 { // What is kept once is kept again.
		points = kept(points, now)
		slices.Reverse(points)
		require.Len(t, points, keptSeries+24)
		require.Equal(t, now, points[len(points)-1].taken)
		require.Less(t, now.Sub(points[0].taken), keptFor)
	}
}

func TestASeriesThatLastsForHoursKeepsACutOfEach(t *testing.T) {
	now := time.Date(2030, 1, 3, 0, 30, 0, 0, time.UTC)
	var points []point
	for at := now.Add(-5 * time.Hour); !at.After(now); at = at.Add(time.Minute) {
		points = append(points, point{at, series{true, 1, 7}})
	}
	require.Len(t, kept(points, now), 2+5)
}
