package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWindowOutlastsTheAnswersToAllItsAttempts(t *testing.T) {
	w := newWindows()
	w.backlogs = subjectWindow // So each has the least share.
	fill := func() (sent []*call) {
		for ; w.hasRoom(0); w.count(sent[len(sent)-1], subjectWindow) {
			sent = append(sent, new(call))
		}
		require.True(t, w.setAside(new(call)))
		return sent
	}
	for range 100 {
		for _, k := range fill() {
			w.discount(k, 0)
		}
	}
	sent := fill()
	require.Len(t, sent, subjectWindow)
	for _, k := range sent {
		w.discount(k, 0)
	}
	w.endSurplus(0)
	require.Empty(t, w.of)
}
