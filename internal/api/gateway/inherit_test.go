package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestAnIdleServerThatInheritsAShardHasRoomForItsRequestsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, after := &tesselv1.Routes{Self: 1, Leaders: []int32{0, 1}}, &tesselv1.Routes{Self: 0, Leaders: []int32{0, 0}}
		require.True(t, leadsMore(before, after))
		require.False(t, leadsMore(after, before) || leadsMore(nil, after))

		c := newCrowd(func() (int, int) { return 4, 0 })
		time.Sleep(time.Minute)
		c.inherit()
		c.look(0, false)
		require.EqualValues(t, 2*crowdPerCore, c.size.Load())
		time.Sleep(stuckTime)
		c.look(0, false)
		require.EqualValues(t, firstCrowd, c.size.Load())

		c.tooMany.Store(1)
		c.inherit()
		require.EqualValues(t, firstCrowd, c.size.Load(), "its cores are full")
	})
}
