package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// twoLinks drives two peers' detectors as a Mesh does.
type twoLinks struct {
	smoothness
	now   time.Duration
	peers [2]suspicion
}

func settledLinks() *twoLinks {
	l := &twoLinks{peers: [2]suspicion{newSuspicion(), newSuspicion()}}
	l.pass(time.Minute, true, true)
	return l
}

func (l *twoLinks) pass(span time.Duration, arrives ...bool) {
	for end := l.now + span; l.now < end; {
		l.now += briskTick
		for i := range l.peers {
			p, before := &l.peers[i], l.peers[i]
			l.inform(l.now, p)
			p.pass(briskTick, arrives[i])
			l.observe(l.now, &before, p)
		}
	}
}

func TestAStallOnOneLinkMakesEveryLinkMorePatient(t *testing.T) {
	l := settledLinks()
	require.Equal(t, smoothPatience, l.peers[1].timeToSuspect())
	l.pass(smoothPatience-briskTick, false, true)
	l.pass(time.Minute, true, true)
	require.Equal(t, smoothPatience, l.peers[1].timeToSuspect())

	l.pass(smoothPatience, false, true)
	l.pass(roughFor-time.Second, true, true)
	require.Equal(t, leastPatience, l.peers[1].timeToSuspect())
	l.pass(2*time.Second, true, true)
	require.Equal(t, smoothPatience, l.peers[1].timeToSuspect())
}

func TestASurvivorsStallInAFailoverLeavesASiteSmooth(t *testing.T) {
	l := settledLinks()
	l.peers[1].noise = float64(leastPatience) // So that its stall raises no alarm.
	l.pass(2*smoothPatience, false, true)
	require.True(t, l.peers[0].suspect)
	l.pass(smoothPatience, false, false)
	l.pass(briskTick, false, true)
	require.True(t, l.holds(l.now))
}

func TestTheStallsOfAReturnDoNotSlowTheNextFailover(t *testing.T) {
	l := settledLinks()
	l.peers[0].settling = settleTime
	l.noteReturn(l.now)
	l.pass(briskTick, true, true)
	require.Equal(t, leastPatience, l.peers[1].timeToSuspect(), "a return is rough")
	l.pass(25*time.Millisecond, false, false)
	l.pass(25*time.Millisecond, false, true)
	l.pass(briskTick, true, true)
	require.Greater(t, l.peers[0].timeToSuspect(), 80*time.Millisecond)
	l.pass(3*time.Second, true, true)
	require.Equal(t, smoothPatience, l.peers[0].timeToSuspect())
	require.Equal(t, smoothPatience, l.peers[1].timeToSuspect())
}
