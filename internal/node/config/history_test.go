package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeriodIsTakenAsTypedOrRefused(t *testing.T) {
	for text, want := range map[string]time.Duration{"": 0, "2d": 48 * time.Hour, "30d": 720 * time.Hour, "72h": 72 * time.Hour, "36500d": 876_000 * time.Hour} {
		period, err := Server{KeepHistory: text}.HistoryPeriod()
		require.NoError(t, err)
		require.Equal(t, want, period)
	}
	for why, texts := range map[string][]string{
		"at least 48h": {"0", "0d", "1d", "47h", "30m", "-72h"},
		"such as 30d":  {"30", "d", "-3d", "2.5d", "30 d", "30D", "1d12h", "4w", "36501d", "99999999999d", "off"},
	} {
		for _, text := range texts {
			require.ErrorContains(t, Server{KeepHistory: text}.checkHistory(), why, text)
		}
	}
}
