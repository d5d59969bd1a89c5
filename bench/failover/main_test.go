package main

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFaultIsChargedWithTheWaitsAroundIt(t *testing.T) {
	start, ms := time.Unix(1000, 0), time.Millisecond
	var seen outages
	seen.add("before the measured time", start.Add(-time.Second), 1)
	seen.add("s2", start.Add(5*time.Second+100*ms), 3)
	seen.add("s1", start.Add(5*time.Second), 4)
	seen.add("idle", start.Add(10*time.Second), 0)
	seen.add("s3", start.Add(15*time.Second), 4)
	faults := seen.faults(start, start.Add(20*time.Second))
	require.Len(t, faults, 3)
	require.Equal(t, fault{start.Add(5 * time.Second), []string{"s1", "s2"}, 7}, faults[0])

	c := &caller{name: "client"}
	wait := func(via string, due, took time.Duration) { c.waits.add(via, start.Add(due), start.Add(due+took)) }
	wait("", 3*time.Second, 900*ms)
	wait("", 5*time.Second, 70*ms)
	wait("s3", 6*time.Second, 90*ms)
	wait("s1", 5*time.Second, 1500*ms)
	wait("", 10*time.Second, 5*ms)
	wait("", 15*time.Second, 8*time.Second)
	var out bytes.Buffer
	report(&out, faults, []*caller{c}, new(timeline), 0)
	require.Contains(t, out.String(), "victim=s1,s2 led=7 action_ms=0 client_ms=90 ")
	require.Contains(t, out.String(), "client faults=2 median_ms=8000 p90_ms=8000 worst_ms=8000\n")
}

func TestALoadIsCalmOnceItsLastSlowRequestIsAnswered(t *testing.T) {
	start, ms := time.Unix(1000, 0), time.Millisecond
	var waits timeline
	for due, took := range map[time.Duration]time.Duration{0: 700 * ms, 900 * ms: 300 * ms, 2000 * ms: 50 * ms, 4000 * ms: 2000 * ms} {
		waits.add("", start.Add(due), start.Add(due+took))
	}
	require.Equal(t, 1200*ms, waits.calmAfter(start, 3*time.Second))
}

func TestARepeatedOrUnaskedCallFailsTheRun(t *testing.T) {
	c := &crane{actions: map[string]*action{
		"twice":   {subject: "s/log/a", calls: 2},
		"unasked": {calls: 1},
		"once":    {subject: "s/log/a", calls: 1},
	}}
	_, _, err := c.audit(t.Context(), nil, nil)
	require.ErrorContains(t, err, "2 commitments were not kept")
}

func TestBadFlagsAreRefused(t *testing.T) {
	for _, args := range [][]string{
		{}, {"--local", "x", "--server", "y"}, {"--local", "x", "--fault", "cut"}, {"--local", "x", "--down", "1ms"},
		{"--local", "x", "--owing", "200001"}, {"--server", "y", "--tractors", "1"},
		{"--local", "x", "--cold"}, {"--server", "y", "--together"}, {"--local", "x", "--faults", "2", "--duration", "9s"},
	} {
		_, err := parse(args)
		require.Error(t, err, args)
	}
}
