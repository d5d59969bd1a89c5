package scenario_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

func steps(p *scenario.Plan, mine func(*scenario.Stream, uint32) bool) (all []scenario.Step) {
	g := p.Generate(mine)
	for step, ok := g.Next(); ok; step, ok = g.Next() {
		all = append(all, step)
	}
	return all
}

func byTime(a, b scenario.Step) int { return cmp.Compare(a.At, b.At) }

func TestSharesAddUpToTheSameSteps(t *testing.T) {
	file := yard + "load: [{to: subjects, rate: 20, skew: 1, commit: 30%}, {to: tractors, rate: 10, events: 1..3}]"
	whole := steps(parse(t, file), nil)
	require.True(t, slices.IsSortedFunc(whole, byTime))
	var joined []scenario.Step
	for share := range uint32(3) {
		joined = append(joined, steps(parse(t, file), func(_ *scenario.Stream, subject uint32) bool { return subject%3 == share })...)
	}
	slices.SortFunc(joined, byTime)
	require.Equal(t, whole, joined)
	require.NotEqual(t, whole[0], steps(parse(t, strings.Replace(file, "seed: 7", "seed: 8", 1)), nil)[0])
}

func TestStepsFollowTheirStream(t *testing.T) {
	all := steps(parse(t, yard+`load:
  - {to: subjects, rate: 5000, during: [10s..20s, 50s..60s], skew: 1, size: {100B: 90%, 1KiB..2KiB: 10%}, events: 1..3, commit: 20%, action: 1s..2s, repeat: 5%}`), nil)
	require.InEpsilon(t, 100_000, len(all), 0.02)
	var events, large, commits, repeats, outside int
	perSubject := map[uint32]uint32{}
	tally := func(counter *int, counts bool) {
		if counts {
			*counter++
		}
	}
	for _, step := range all {
		tally(&outside, step.At < 10*sec || step.At >= 20*sec && step.At < 50*sec || step.At >= 60*sec || step.Seq != perSubject[step.Subject])
		perSubject[step.Subject]++
		events += step.Events
		tally(&large, step.Size(0) >= 1024 && step.Size(0) <= 2048)
		tally(&commits, step.Commit && step.Action >= sec && step.Action <= 2*sec)
		tally(&repeats, step.Repeat > 0 && step.Repeat <= 5*sec)
	}
	require.Zero(t, outside)
	require.InEpsilonSlice(t, []int{200_000, 10_000, 20_000, 5_000}, []int{events, large, commits, repeats}, 0.05)
	counts := slices.Sorted(maps.Values(perSubject))
	const harmonic100 = 5.187
	require.InEpsilon(t, 1e5/harmonic100, counts[99], 0.05)
	require.InEpsilon(t, 1e5/harmonic100/2, counts[98], 0.05)
}

func TestBacklogSpeedsUpOnlyTheCutTractors(t *testing.T) {
	p := parse(t, yard+`
groups: {lane: {tractors: 5}}
load: [{to: tractors, rate: 100, onboard: true}, {to: lane, rate: 50}]
faults: [{at: 20s, cut: lane, for: 40s, backlog: 10m}]`)
	var onLane, others, fromDispatch int
	for _, step := range steps(p, nil) {
		switch {
		case step.Stream == 1:
			fromDispatch++
		case slices.Contains(p.Groups["lane"].Tractors, step.Subject) && step.At >= 20*sec && step.At < 60*sec:
			onLane++
		default:
			others++
		}
	}
	require.InEpsilonSlice(t, []int{50 * 600, 50*100 + 50*60, 50 * 100}, []int{onLane, others, fromDispatch}, 0.05)
}

func BenchmarkGenerate(b *testing.B) {
	p, err := scenario.Parse([]byte("{seed: 1, duration: 24h, fleet: {servers: 3, subjects: 200000}, load: [{to: subjects, rate: 500000, skew: 0.8}]}"))
	require.NoError(b, err)
	g := p.Generate(nil)
	for b.Loop() {
		step, _ := g.Next()
		step.Size(0)
	}
}
