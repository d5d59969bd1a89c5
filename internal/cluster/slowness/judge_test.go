package slowness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	ms    = time.Millisecond
	never = time.Duration(-1)
)

// times gives a time for a server in a period. Server 0 is the one that is judged.
type times func(server, period int) time.Duration

func calm(int, int) time.Duration { return ms }

func only(slow int, took time.Duration) times {
	return func(server, _ int) time.Duration {
		if server == slow {
			return took
		}
		return ms
	}
}

// fullBeside has server 0 use nearly all of its cores.
func fullBeside(others time.Duration) times {
	return func(server, _ int) time.Duration { return [3]time.Duration{190 * ms, others, others}[server] }
}

// world is a site of three. It is calm for the periods before 0.
type world struct {
	// link is the round trip between two servers, given the third.
	link, flush, pause, cpu times
	// quota leaves server 0 one core of the usual four.
	quota bool
}

// between makes each link as slow as the slower of its ends.
func between(ends times) times {
	return func(third, period int) time.Duration {
		return max(ends((third+1)%3, period), ends((third+2)%3, period))
	}
}

// run returns when server 0 is first found slow, and why.
func (w world) run(periods int) (time.Duration, string) {
	var (
		j               judge
		usual           history
		flushes         [3]history
		roundTripScores [3]score
	)
	for p := -len(usual); p < periods; p++ {
		at := func(f times, server int) time.Duration {
			if p < 0 || f == nil {
				return ms
			}
			return f(server, p)
		}
		usual.add(at(w.link, 0))
		for from := 1; from <= 2; from++ {
			flushes[from].add(at(w.flush, from))
			roundTripScores[from].add(at(w.link, 3-from), usual.usual(), slowRoundTrip)
			j.hear(fmt.Sprint(from), report{RoundTrips: roundTripScores[from], UsualFlush: flushes[from].usual(), Load: loadOf(at(w.cpu, from), at(w.pause, from), usual.usual()), Usage: usage{at(w.cpu, from), 4}})
		}
		if j.usage = (usage{at(w.cpu, 0), 4}); w.quota {
			j.usage.Cores = 1
		}
		if j.endPeriod(at(w.flush, 0), at(w.pause, 0), false); j.reason != "" {
			return time.Duration(p+1) * period, j.reason
		}
	}
	return never, ""
}

func TestASlowServerIsFoundSoonAndSaysWhy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	lossy := func(third, _ int) time.Duration {
		if third != 0 && random.IntN(2) == 0 {
			return 200 * ms
		}
		return ms
	}
	for reason, c := range map[string]struct {
		world
		within time.Duration
	}{
		"round trips to it take 40ms, against 1ms for other servers":  {world{link: between(only(0, 40*ms))}, time.Second},
		"round trips to it take 200ms, against 1ms for other servers": {world{link: lossy}, 6 * time.Second},
		"its flushes take 12ms, against 1ms for other servers":        {world{flush: only(0, 12*ms)}, 1200 * ms},
		"it waits up to 45ms for a CPU, and round trips to it take 50ms, against 1ms for other servers": {
			world{link: between(only(0, 50*ms)), pause: only(0, 45*ms)}, 600 * ms,
		},
		"round trips to it take 60ms, against 1ms for other servers": {world{link: between(only(0, 60*ms)), cpu: fullBeside(100 * ms), quota: true}, time.Second},
		"round trips to it take 70ms, against 1ms for other servers": {world{link: between(only(0, 70*ms)), cpu: fullBeside(40 * ms)}, time.Second},
		"round trips to it take 250ms, against 25ms for other servers": {
			world{link: func(third, _ int) time.Duration { return [3]time.Duration{25 * ms, 250 * ms, 250 * ms}[third] }}, time.Second,
		},
	} {
		after, found := c.run(100)
		require.Equal(t, reason, found)
		require.LessOrEqual(t, after, c.within, reason)
	}
}

func TestAServerThatIsNoSlowerThanItsPeersIsLeftAlone(t *testing.T) {
	all := func(int, int) time.Duration { return 30 * ms }
	sometimes := func(periods, in int) times {
		return func(server, p int) time.Duration {
			if p%in < periods {
				return only(0, 300*ms)(server, p)
			}
			return ms
		}
	}
	inTurns := func(server, p int) time.Duration { return only((p/4+1)%3, 80*ms)(server, p) }
	rising := func(server, p int) time.Duration { return time.Duration(p+1) * ms * time.Duration(4-server) }
	othersIdle := func(server, _ int) time.Duration { return [3]time.Duration{30 * ms}[server] }
	for name, w := range map[string]world{
		"a calm site":                {link: calm, flush: calm},
		"a site that is slow":        {link: all, flush: all, pause: all},
		"a site that falls behind":   {link: between(rising), flush: rising},
		"another server is slow":     {link: between(only(1, 40*ms)), flush: only(1, 40*ms)},
		"one of its links is slow":   {link: only(1, 200*ms)},
		"too little to matter":       {link: between(only(0, 15*ms)), flush: only(0, 8*ms)},
		"a long pause now and then":  {link: between(sometimes(4, 20)), flush: sometimes(4, 20)},
		"a short pause every second": {link: between(sometimes(1, 5)), flush: sometimes(1, 5)},
		"all pause in turn":          {link: between(inTurns), flush: inTurns},
		"a peer has no CPU to spare": {link: between(only(0, 90*ms)), cpu: only(1, 150*ms)},
		"its own work fills it":      {link: between(only(0, 90*ms)), pause: only(0, 45*ms), cpu: fullBeside(100 * ms)},
		"its peers wait for CPUs":    {link: between(only(0, 90*ms)), pause: all},
		"its peers are behind too":   {link: func(third, _ int) time.Duration { return [3]time.Duration{40 * ms, 900 * ms, 900 * ms}[third] }},
		"its peers are busy":         {link: func(third, _ int) time.Duration { return [3]time.Duration{25 * ms, 100 * ms, 100 * ms}[third] }},
		"the other disks are idle":   {flush: othersIdle},
	} {
		after, reason := w.run(3000)
		require.Equal(t, never, after, "%s: %s", name, reason)
	}
}

func TestLatePacketsShowThroughTheNoiseOfBusyServers(t *testing.T) {
	var late, noisy score
	for range 5 {
		late.addRoundTrips(spread{42 * ms, 50 * ms}, spread{2 * ms, 25 * ms})
		noisy.addRoundTrips(spread{3 * ms, 50 * ms}, spread{2 * ms, 25 * ms})
	}
	require.Equal(t, score{slowScore, 42 * ms, 2 * ms}, late)
	require.Zero(t, noisy)
}

func TestLostPacketsCountIfTheyLastAndOnlyThisServerLosesThem(t *testing.T) {
	lossOf := func(repeats ...uint32) float32 {
		var l losses
		for _, n := range repeats {
			l.add(env.Packets{Sent: l.total.Sent + 100, Repeated: l.total.Repeated + n})
		}
		return l.ifLossy()
	}
	require.Zero(t, lossOf(0, 50, 50, 0), "one outage")
	require.Zero(t, lossOf(2, 2, 2, 2), "too few")
	lossy := lossOf(10, 10, 0, 20)

	finding := func(out1, out2 float32, said report) string {
		var j judge
		for name, out := range map[string]float32{"1": out1, "2": out2} {
			j.hear(name, said)
			j.noteLoss(name, out)
		}
		return j.finding()
	}
	require.Equal(t, "its links lose 10% of their packets", finding(lossy, lossy, report{UsualLoss: 0.01}))
	require.Equal(t, "its links lose 10% of their packets", finding(0, 0, report{Loss: lossy}))
	require.Empty(t, finding(lossy, 0, report{}), "one bad link")
	require.Empty(t, finding(lossy, lossy, report{Loss: lossy, UsualLoss: lossy}), "a bad network")
	require.Empty(t, finding(lossy, lossy, report{Load: overloaded}))
}

func TestProbationDoublesWithEachRelapseAndIsForgotten(t *testing.T) {
	var p Probation
	serve := func() (length time.Duration) {
		for p.Pass(time.Second, true); p.Holds(); length += time.Second {
			p.Pass(time.Second, false)
		}
		return length
	}
	for _, seconds := range []time.Duration{15, 30, 60, 120, 240, 480, 600, 600} {
		require.Equal(t, seconds*time.Second, serve())
	}
	p.Pass(2*maxProbation, false)
	require.Equal(t, minProbation, serve())
}

// viewOf has a server for each letter: w is well, d draining, s shed for slowness, b that and behind, l slow now with its work, and L slow now without.
func viewOf(states string) *membership.View {
	view := &membership.View{Heard: map[string]membership.Member{"worker": {Presence: &pb.Presence{Class: tesselv1.HostClass_WORKER, Draining: true}}}}
	for i, state := range states {
		p := &pb.Presence{Class: tesselv1.HostClass_SERVER, Draining: state != 'w' && state != 'l', Limping: state == 'l' || state == 'L', Behind: state == 'b'}
		if state == 's' || state == 'L' || state == 'b' {
			p.Status = &tesselv1.HostStatus{Slowness: "slow"}
		}
		view.Heard[fmt.Sprint(i)] = membership.Member{Presence: p}
	}
	return view
}

func TestASiteSparesAThirdOfItsServersAtMost(t *testing.T) {
	for states, want := range map[string]bool{
		"www": true, "wsw": true, "wws": false, "wss": true, "ssw": false, "wwd": false, "wsd": false,
		"wwwws": false, "wwwwws": true, "wwwwds": false,
		"wsl": false, "wbl": true, "wls": false, "wLl": true, "wll": true, "wwwwsl": false, "wswwwl": true,
	} {
		require.Equal(t, want, canSpare("1", viewOf(states)), states)
	}
}

func TestNeighboursAreFewAndMutual(t *testing.T) {
	require.Empty(t, neighboursOf("0", viewOf("w")))
	require.Equal(t, []string{"2", "0"}, neighboursOf("1", viewOf("www")))
	require.Equal(t, []string{"2", "3", "8", "0"}, neighboursOf("1", viewOf("wwwwwwwww")))
}
