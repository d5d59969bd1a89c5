package diskhealth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnAllowanceIsChargedOnceAndGrowsOnlyByRoomThatIsFreed(t *testing.T) {
	var a Allowance
	a.measure(100, false)
	a.Spend(60)
	a.measure(100, true)
	require.EqualValues(t, 40, a.left, "before the write shows")
	a.measure(40, true)
	require.EqualValues(t, 40, a.left, "after it shows")
	a.measure(-10, true)
	require.True(t, a.Spent(), "something else took the rest")
	a.measure(30, true)
	require.EqualValues(t, 30, a.left)
}
