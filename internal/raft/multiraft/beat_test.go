package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFlushWaitsForThoseWhoTookPartInTheLastRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b beat
		b.hear(2, 40)
		require.True(t, b.called())
		require.Equal(t, []NodeID{2}, b.begin(minGap, nil))
		require.EqualValues(t, 40, b.number)
		require.False(t, b.called() || b.holds())

		b.hear(3, 40)
		b.begin(minGap, nil)
		b.hear(2, 41)
		require.True(t, b.holds())
		b.hear(3, 41)
		require.False(t, b.called() || b.holds())

		b.begin(minGap, nil)
		b.hear(2, 42)
		require.True(t, b.holds())
		time.Sleep(minGap)
		require.False(t, b.holds(), "a peer that has stopped is not waited for long")

		b.hear(2, 43)
		b.begin(minGap, nil)
		require.False(t, b.holds(), "nor a second time")
		require.Equal(t, []NodeID{2}, b.begin(minGap, nil))
	})
}

func TestOnlyAServerThatProposesForSeveralGroupsIsCalledToARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pacer{timer: time.NewTimer(time.Hour)}
		p.beat.hear(2, 1)
		require.False(t, p.called())

		p.begin(1, 1, true)
		require.False(t, p.called(), "it is busy, but with one group")

		p.begin(1, 2, false)
		p.beat.begin(minGap, nil)
		require.False(t, p.open(1), "the gap has not passed")
		p.beat.hear(2, 2)
		require.False(t, p.open(0), "the last round is not flushed")
		require.True(t, p.open(1))
	})
}
