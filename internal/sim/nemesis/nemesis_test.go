package nemesis

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/audit"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// diary is a Machine that notes what is done to it.
type diary struct {
	Machine
	done []string
}

func (d *diary) note(what ...any) error {
	d.done = append(d.done, fmt.Sprint(what...))
	return nil
}

func (d *diary) Start(disk scenario.Disk) error   { return d.note("start on ", disk) }
func (d *diary) Kill()                            { d.done = append(d.done, "kill") }
func (d *diary) SetPaused(paused bool) error      { return d.note("paused ", paused) }
func (d *diary) SetConditions(c Conditions) error { return d.note(c.Stall, c.Skew) }

func TestOverlappingFaultsLastUntilTheLastEnds(t *testing.T) {
	d := new(diary)
	p := &patient{machine: d}
	pause := &scenario.Fault{Verb: scenario.Pause}
	old, same := &scenario.Fault{Verb: scenario.Kill, Disk: scenario.DiskOld}, &scenario.Fault{Verb: scenario.Kill, Disk: scenario.DiskSame}
	stall, clock := &scenario.Fault{Verb: scenario.Stall, By: time.Second}, &scenario.Fault{Verb: scenario.Clock, By: -time.Hour}
	for i, step := range []struct {
		fault *scenario.Fault
		sign  int
		want  []string
	}{
		{pause, 1, []string{"paused true"}},
		{pause, 1, nil},
		{pause, -1, nil},
		{old, 1, []string{"kill"}},
		{same, 1, nil},
		{old, -1, nil},
		{same, -1, []string{"start on old", "paused true"}},
		{pause, -1, []string{"paused false"}},
		{same, 1, []string{"kill"}},
		{same, -1, []string{"start on same"}},
		{stall, 1, []string{"1s 0s"}},
		{stall, 1, []string{"2s 0s"}},
		{clock, 1, []string{"2s -1h0m0s"}},
		{stall, -1, []string{"1s -1h0m0s"}},
		{clock, -1, []string{"1s 0s"}},
	} {
		d.done = nil
		require.NoError(t, p.apply(step.fault, step.sign))
		require.Equal(t, step.want, d.done, "step %d", i)
	}
}

type lastCuts []Link

func (l *lastCuts) SetCuts(links []Link) error {
	*l = links
	return nil
}

func TestALinkStaysCutUntilItsLastCutEnds(t *testing.T) {
	var cut lastCuts
	c := &cutter{network: &cut, cuts: map[Link]int{}}
	shared, other := Link{"a", "b"}, Link{"a", "c"}
	require.NoError(t, c.apply([]Link{shared, other}, 1))
	require.NoError(t, c.apply([]Link{shared}, 1))
	require.NoError(t, c.apply([]Link{shared, other}, -1))
	require.Equal(t, lastCuts{shared}, cut)
	require.NoError(t, c.apply([]Link{shared}, -1))
	require.Empty(t, cut)
}

func TestWhatACutSeparates(t *testing.T) {
	const fleet = `{seed: 1, duration: 9s, fleet: {sites: 2, servers: [2, 1], subjects: 2}, load: [{to: subjects, rate: 1}],
groups: {lone: {servers: 1, in: site2}, pair: {servers: all, in: site1}}, faults: [{at: 1s, %s}]}`
	const one, two = "callers-site1", "callers-site2"
	for fault, want := range map[string][]Link{
		"cut: lone":                 {{"server1", "server3"}, {"server2", "server3"}, {one, "server3"}, {two, "server3"}},
		"cut: lone, from: servers":  {{"server1", "server3"}, {"server2", "server3"}},
		"cut: lone, from: outside":  {{Outside, "server3"}},
		"cut: outside, from: pair":  {{Outside, "server1"}, {Outside, "server2"}},
		"cut: site2":                {{"server1", "server3"}, {"server2", "server3"}, {one, "server3"}, {two, "server1"}, {two, "server2"}, {one, two}},
		"cut: [servers, outside]":   {{one, "server1"}, {one, "server2"}, {one, "server3"}, {one, Outside}, {two, "server1"}, {two, "server2"}, {two, "server3"}, {two, Outside}},
		"cut: pair, from: servers ": {{"server1", "server3"}, {"server2", "server3"}},
	} {
		plan, err := scenario.Parse(fmt.Appendf(nil, fleet, fault))
		require.NoError(t, err)
		hit := plan.Hits[0]
		require.ElementsMatch(t, want, (&Timeline{plan: plan}).sidesOf(t.Context(), hit, hit.Members).links(plan), fault)
	}
}

func TestWhichLinksOfTractorsACutSeparates(t *testing.T) {
	const fleet = `{seed: 1, duration: 9s, fleet: {sites: 2, servers: [2, 1], tractors: [1, 1], subjects: 2}, load: [{to: subjects, rate: 1}],
groups: {lone: {servers: 1, in: site2}, pair: {servers: all, in: site1}, first: {tractors: 1, in: site1}}, faults: [{at: 1s, %s}]}`
	first, second := []Link{{"server1", "tractor1"}, {"server2", "tractor1"}}, []Link{{"server3", "tractor2"}}
	for fault, want := range map[string][]Link{
		"cut: first":                first,
		"cut: pair":                 first,
		"cut: tractors, from: lone": second,
		"cut: lone, from: tractors": second,
		"cut: lone, from: servers":  nil,
		"cut: site1":                nil,
		"cut: [pair, tractors]":     second,
		"cut: outside":              {{Outside, "tractor1"}, {Outside, "tractor2"}},
		"cut: first, from: outside": {{Outside, "tractor1"}},
		"cut: [tractors, outside]":  append(second, first...),
	} {
		plan, err := scenario.Parse(fmt.Appendf(nil, fleet, fault))
		require.NoError(t, err)
		hit := plan.Hits[0]
		require.ElementsMatch(t, want, (&Timeline{plan: plan}).sidesOf(t.Context(), hit, hit.Members).tractorLinks(plan), fault)
	}
}

func TestHostsAreFoundDespiteJumpsOfTheClock(t *testing.T) {
	jumps := []jump{{from: 100, to: 200, by: -10_000}, {from: 150, to: 300, by: 50_000}}
	for _, at := range []record.Time{50, 120, 170, 250, 400} {
		require.Equal(t, at, trueTime(jumps, at.Add(skewAt(jumps, at)), 0))
	}
	hosts := [][]audit.Tenure{{{Host: "a", From: 1}, {Host: "b", From: 5}}, {{Host: "a", From: 1}, {From: 3}}, {{Host: "a", From: 5}}, nil}
	require.Equal(t, []uint32{0}, runBy(hosts, []string{"a"}, 4))
	require.Equal(t, []uint32{2}, runBy(hosts, []string{"a"}, 6))
}

func TestAFaultOfAWholeSiteStrikesItsSubjectsBetweenTwoHosts(t *testing.T) {
	plan, err := scenario.Parse([]byte("seed: 1\nduration: 2s\nfleet: {sites: 2, servers: 6, subjects: 4}\nload: [{to: subjects, rate: 1}]\n"))
	require.NoError(t, err)
	handedOver := func(by string) []audit.Tenure { return []audit.Tenure{{Host: by, From: 1}, {From: 3}} }
	hosts := [][]audit.Tenure{{{Host: "server1", From: 1}}, handedOver("server2"), handedOver("server4"), handedOver("server5")}
	require.Equal(t, []uint32{0, 1}, struck(plan, hosts, []string{"server1", "server2", "server3"}, 4))
	require.Equal(t, []uint32{0}, struck(plan, hosts, []string{"server1", "server2"}, 4))
}
