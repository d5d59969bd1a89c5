package threads

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkWaitsOutARushButIsNeverStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rushes
		var waited time.Duration
		for start := time.Now(); time.Since(start) < 10*rushEvery; time.Sleep(time.Millisecond) {
			r.begin()
			began := time.Now()
			r.await(t.Context())
			waited += time.Since(began)
		}
		require.Equal(t, 10*rushFor, waited)
	})
}
