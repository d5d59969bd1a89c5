package env

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOtherProcessesCrowdAMachine(t *testing.T) {
	last := readCoreUse()
	require.GreaterOrEqual(t, last.all, last.idle)
	after := func(span time.Duration, idle, own float64) bool {
		return coreUse{last.at.Add(span), last.all + 1, last.idle + idle, last.own + own}.crowdedSince(last)
	}
	require.True(t, after(crowdSpan, 0.1, 0.1))
	require.False(t, after(crowdSpan, 0, 0.9), "it is itself that fills the cores")
	require.False(t, after(crowdSpan, 0.5, 0))
	require.False(t, after(staleAfter, 0, 0))
}
