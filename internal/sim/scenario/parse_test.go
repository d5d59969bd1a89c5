package scenario_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const sec = time.Second

// yard takes three lines, so what a test adds starts on line 4.
const yard = "seed: 7\nduration: 100s\nfleet: {sites: 2, servers: 7, tractors: [6, 4], subjects: 100}\n"

func parse(t *testing.T, file string) *scenario.Plan {
	t.Helper()
	plan, err := scenario.Parse([]byte(file))
	require.NoError(t, err)
	return plan
}

func TestTheShippedScenariosParse(t *testing.T) {
	files, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(files), 4)
	nested, err := filepath.Glob("../../../scenarios/*/*.yaml")
	require.NoError(t, err)
	for _, name := range append(files, nested...) {
		file, err := os.ReadFile(name)
		require.NoError(t, err)
		_, err = scenario.Parse(file)
		require.NoError(t, err, name)
	}
}

func TestFleet(t *testing.T) {
	p := parse(t, yard+"load: []")
	require.Equal(t, []uint32{0, 1, 2, 3}, p.Sites[0].Servers)
	require.Equal(t, []uint32{6, 7, 8, 9}, p.Groups["site2"].Tractors)
	require.Equal(t, 1, p.SiteOfServer(4))
	ids := p.SubjectIDs()
	require.Len(t, ids, 110)
	require.Equal(t, []string{"site2/sim/tractor10", "site1/sim/subject1", "site2/sim/subject51"}, []string{ids[9], ids[10], ids[60]})
}

func TestErrorsNameTheLine(t *testing.T) {
	const noLoad = "load: []\n"
	for _, bad := range []struct {
		rest    string
		line    int
		problem string
	}{
		{"", 1, `needs "load"`},
		{noLoad + "speed: 3", 5, `unknown key "speed"`},
		{noLoad + "seed: 8", 5, "appears twice"},
		{noLoad + "---\nseed: 1", 5, "a second starts here"},
		{noLoad + "faults:\n\t- x", 6, "not valid YAML"},
		{"load: {to: subjects}", 4, "must be a list"},
		{"load:\n- to: subjects\n  rate: fast", 6, "must be a number"},
		{"load: [{to: subjects, rate: NaN}]", 4, "must be a number"},
		{"load: [{to: nobody, rate: 1}]", 4, "not a group"},
		{"load: [{to: servers, rate: 1}]", 4, "not a group of subjects or tractors"},
		{"load: [{to: subjects, rate: 1, onboard: true}]", 4, "not a group of tractors"},
		{"load: [{to: subjects, rate: 1, commit: 0.5}]", 4, "must be a share"},
		{"load: [{to: subjects, rate: 1, size: 2KB}]", 4, "must be a size"},
		{"load: [{to: subjects, rate: 1, size: {1B: 50%, 2B: 40%}}]", 4, "add up to 90%"},
		{"load: [{to: subjects, rate: 1, events: 3..1}]", 4, "runs backwards"},
		{"load: [{to: subjects, rate: 1, during: 5s}]", 4, "must be a range"},
		{"load: [{to: subjects, rate: 1, timer: 5%, due: 1s..1m}]", 4, "due may be at most 30s"},
		{"load: [{to: subjects, rate: 1, tell: 5%, tell_to: servers}]", 4, "not a group of subjects or tractors"},
		{noLoad + "faults: [{at: 1s, restart: tractors}]", 5, "drain, restart and throttle are for servers"},
		{"load: [&a {<<: *a, to: subjects, rate: 1}]", 4, "an earlier entry"},
		{noLoad + "groups:\n  site1: {servers: 1}", 6, "built in"},
		{noLoad + "groups:\n  a: {servers: 1, tractors: 1}", 6, "exactly one of"},
		{noLoad + "groups:\n  a: {servers: 1, in: b}\n  b: {servers: 2}", 6, `"b" is not a group`},
		{noLoad + "groups:\n  a: {tractors: all, in: servers}", 6, "no tractors to draw"},
		{noLoad + "groups:\n  a: {tractors: 6}\n  b: {tractors: 5}", 7, "too few tractors"},
		{noLoad + "faults: [{at: 1s, kill: servers, pause: servers}]", 5, "exactly one of"},
		{noLoad + "faults: [{kill: servers}]", 5, `needs "at"`},
		{noLoad + "faults: [{at: 5, kill: servers}]", 5, "must be a time"},
		{noLoad + "faults: [{at: 2m, kill: servers}]", 5, "after the run has ended"},
		{noLoad + "faults: [{at: 1s, delay: servers}]", 5, `needs "by"`},
		{noLoad + "faults: [{at: 1s, lose: servers, share: 100%}]", 5, "below 100%"},
		{noLoad + "faults: [{at: 1s, throttle: servers}]", 5, `needs "share"`},
		{noLoad + "faults: [{at: 1s, pause: servers, share: 1%}]", 5, "goes with lose or throttle"},
		{noLoad + "faults: [{at: 1s, stall: servers}]", 5, `needs "by"`},
		{noLoad + "faults: [{at: 1s, stall: servers, by: -1s}]", 5, "negative"},
		{noLoad + "faults: [{at: 1s, pause: servers, disk: old}]", 5, "goes with kill"},
		{noLoad + "faults: [{at: 1s, kill: servers, disk: new}]", 5, "disk must be"},
		{noLoad + "faults: [{at: 1s, dock: servers}]", 5, "cannot be aimed"},
		{noLoad + "faults: [{at: 1s, kill: bystanders}]", 5, "not a group"},
		{noLoad + "expect: [{of: subjects}]", 5, "needs a figure"},
	} {
		_, err := scenario.Parse([]byte(yard + bad.rest))
		require.ErrorContains(t, err, fmt.Sprintf("line %d: ", bad.line), bad.rest)
		require.ErrorContains(t, err, bad.problem, bad.rest)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	file := yard + "load: [{to: subjects, rate: 5}]\n"
	var wide []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + file)) {
		wide = binary.LittleEndian.AppendUint16(wide, unit)
	}
	for _, variant := range []string{
		"\ufeff" + file, strings.ReplaceAll(file, "\n", "\r\n"), string(wide), strings.ReplaceAll(file, ": ", ":\u00a0"),
		file + "# caf\xe9\n", file + "---\n",
	} {
		require.Equal(t, steps(parse(t, file), nil), steps(parse(t, variant), nil))
	}
}

func TestAnchorsAndLists(t *testing.T) {
	p := parse(t, yard+`
load:
  - &base {to: [tractors, site2], rate: 2.5, during: [50s..2m, 1s..3s, 2s..4s]}
  - {<<: *base, rate: 9}
expect:
  - {of: [bystanders, site1], p99: 20ms, in_doubt: 0.5%}`)
	require.Equal(t, scenario.Windows{{From: sec, To: 4 * sec}, {From: 50 * sec, To: 100 * sec}}, p.Streams[1].During)
	require.Len(t, p.Streams[1].To.AllSubjects(), 60)
	require.InDelta(t, 9, p.Streams[1].Rate, 0)
	require.Len(t, p.Expect, 2)
	require.True(t, p.Expect[1].Bystanders)
	require.InDelta(t, 0.005, p.Expect[1].Share, 1e-12)
}

func TestGroupsShareNoMembersUnlessNested(t *testing.T) {
	for seed := range 50 {
		p := parse(t, strings.Replace(yard, "7", fmt.Sprint(seed), 1)+`
load: []
groups:
  wide: {tractors: 4}
  part: {tractors: 2, in: wide}
  same: {tractors: all, in: part}
  core: {tractors: 1, in: same}
  rest: {tractors: 2, in: wide}
  left: {tractors: 4, in: site1}
  last: {tractors: 2}`)
		of := func(names ...string) (all []uint32) {
			for _, name := range names {
				all = append(all, p.Groups[name].Tractors...)
			}
			return all
		}
		require.ElementsMatch(t, of("tractors"), of("wide", "left", "last"))
		require.ElementsMatch(t, of("wide"), of("part", "rest"))
		require.Subset(t, of("part"), of("core"))
		require.Subset(t, of("site1"), of("left"))
	}
}

func TestHistory(t *testing.T) {
	p := parse(t, yard+`
groups:
  old: {subjects: 1, history: 2000000, state: 1MiB}
  new: {subjects: 1, history: 0}
load:
  - {to: subjects, rate: 1, size: 50B}
  - {to: [tractors, old], rate: 1, size: 1KiB, commit: 100%}`)
	old := p.Groups["old"].Subjects[0]
	require.Equal(t, []int{2000000, 1 << 20}, []int{p.Setup(old).History, p.Setup(old).State})
	require.Zero(t, p.Setup(p.Groups["new"].Subjects[0]).History)
	require.Equal(t, []int{1, 256}, []int{p.Setup(0).History, p.Setup(0).State})
	step, plain := p.HistoryStep(old, 5), p.HistoryStep(0, 0)
	require.Equal(t, []any{1024, true, 200, false}, []any{step.Size(0), step.Commit, plain.Size(0), plain.Commit})
}

func TestFaultTimes(t *testing.T) {
	p := parse(t, yard+`
load: []
faults:
  - {at: [95s, 10s..50s], kill: site2, for: 8s, disk: old}`)
	require.Len(t, p.Hits, 8)
	var machines scenario.Members
	for i, hit := range p.Hits[:7] {
		require.InDelta(t, 10+40*float64(i)/7, hit.At.Seconds(), 1e-6)
		require.Equal(t, hit.At+8*sec, hit.Until)
		machines.Servers, machines.Tractors = append(machines.Servers, hit.Members.Servers...), append(machines.Tractors, hit.Members.Tractors...)
	}
	require.ElementsMatch(t, p.Sites[1].Servers, machines.Servers)
	require.ElementsMatch(t, p.Sites[1].Tractors, machines.Tractors)
	require.Equal(t, 100*sec, p.Hits[7].Until)
	require.Empty(t, p.Hits[7].Members.Subjects)
}

func TestWhichTractorsGoOffline(t *testing.T) {
	for fault, offline := range map[string][]uint32{
		"cut: lane":                {6, 7, 8, 9},
		"cut: lane, from: servers": {6, 7, 8, 9},
		"cut: servers, from: lane": {6, 7, 8, 9},
		"pause: site2":             {6, 7, 8, 9},
		"cut: site2":               nil,
		"cut: lane, from: one":     nil,
		"kill: one":                nil,
		"dock: lane":               nil,
	} {
		p := parse(t, yard+"load: []\ngroups: {lane: {tractors: all, in: site2}, one: {servers: 1, in: site2}}\nfaults: [{at: 1s, "+fault+"}]")
		require.Equal(t, offline, p.Hits[0].Offline, fault)
	}
}

func TestAPointThatMayPartThousandsIsRefused(t *testing.T) {
	file := func(subjects, rate, size, duration string) []byte {
		return []byte("seed: 1\nduration: " + duration + "\nfleet: {servers: 3, subjects: " + subjects + "}\nload: [{to: subjects, rate: " + rate + ", size: " + size + "}]")
	}
	for _, bad := range [][]byte{
		file("2.000", "1", "1B", "1s"), file("2", "1.500", "1B", "1s"), file("2", "1", "1B..2.000B", "1s"), file("2", "1", "1.024B", "1s"), file("2", "1", "1B", "1.500ms"),
	} {
		_, err := scenario.Parse(bad)
		require.Error(t, err, "%s", bad)
	}
	_, err := scenario.Parse(file("2e3", "0.500", "1.5KiB", "1.125s"))
	require.NoError(t, err)
}
