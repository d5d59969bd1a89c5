package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tessel-freight/tessel/internal/core/pb"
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
		points = Catalog{}.kept(points, now)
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
	require.Len(t, Catalog{}.kept(points, now), 2+5)
}

func TestAnHeirIsKnownThoughTheEarlierSitesLastBackupWasTakenByHand(t *testing.T) {
	at := func(seconds int64, continuous bool, siteID uint64) point {
		return point{time.Unix(seconds, 0), series{continuous, 1, siteID}}
	}
	heir := &pb.BackupProgress{SiteId: 2, Era: 1_000_000}
	require.NoError(t, checkHeir(heir, "", []point{at(900, true, 1), at(902, false, 1), at(1100, true, 2)}))
	require.ErrorIs(t, checkHeir(heir, "", []point{at(100, true, 1), at(902, false, 1), at(1100, true, 2)}), ErrWhichSite, "that site may still run")
}
