package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// yard seals at the least rate or the most, whichever it is told to keep to.
type yard struct {
	intake
	now              time.Duration
	taped, behind    float64
	least, most, top float64
}

// run grows the tapes at a rate. Sealing also reads back what it leads, which is a third.
func (y *yard) run(span time.Duration, rate float64, callersWait bool) {
	for end := y.now + span; y.now < end; {
		grown := rate * lookEvery.Seconds()
		y.now, y.taped = y.now+lookEvery, y.taped+grown
		y.least, y.most = y.sealRates(y.now, int64(y.taped))
		sealing := y.most
		if callersWait {
			sealing = y.least
		}
		y.behind = max(y.behind+grown-sealing*lookEvery.Seconds()*3/4, 0)
		y.top = max(y.top, y.behind)
	}
}

func TestSealingStandsBackInABurstAndThenCatchesUp(t *testing.T) {
	const rate = 4 * burstRate
	var y yard
	y.run(30*time.Second, rate, false)
	require.Greater(t, y.behind, 0.7*y.taped)
	y.run(10*time.Second, burstRate/2, false)
	require.Zero(t, y.behind)
}

func TestSealingIsNotHeldBackBelowABurst(t *testing.T) {
	var y yard
	y.run(time.Minute, burstRate*3/4, false)
	require.Zero(t, y.top)
}

func TestSealingCatchesUpWithALoadThatNeverEnds(t *testing.T) {
	for _, rate := range []float64{burstRate / 8, burstRate, 4 * burstRate, 20 * burstRate} {
		var y yard
		y.run(10*time.Minute, rate, true)
		require.Zero(t, y.behind, "at %v bytes a second", rate)
		require.Less(t, y.top, rate*time.Minute.Seconds())
	}
}

func TestALoadThatHasLastedIsNoBurst(t *testing.T) {
	for _, rate := range []float64{2 * burstRate, 20 * burstRate} {
		var y yard
		y.run(2*time.Minute, rate, false)
		for range 100 {
			y.run(time.Second, rate, false)
			require.EqualValues(t, mostRate, y.most, "at %v bytes a second", rate)
		}
	}
}
