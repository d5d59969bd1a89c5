package fault

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlawsDelayEveryWriteAndRepeatTheLostOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cuts := new(Cuts)
		cuts.SetDelay("a", "b", time.Millisecond)
		cuts.SetFlaws("a", Flaws{Delay: 40 * time.Millisecond, Loss: 0.2})
		took := map[time.Duration]int{}
		p := &pipe{cuts: cuts, path: path{"a", "b"}}
		for range 5000 {
			began := time.Now()
			_, err := p.Write([]byte{1})
			require.NoError(t, err)
			_, err = io.ReadFull(p, make([]byte, 1))
			require.NoError(t, err)
			took[time.Since(began)]++
		}
		require.InDelta(t, 4000, took[41*time.Millisecond], 250)
		require.InDelta(t, 800, took[51*time.Millisecond], 250)
		require.InDelta(t, 160, took[251*time.Millisecond], 100)
		require.Zero(t, cuts.flawsOf(path{"b", "a"}))
	})
}
