package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailuresCommandIsReadBackAsTheSameRun(t *testing.T) {
	whole := run{binary: binary{variant{replayed: true}, "./internal/edge"}, test: "TestMany", schedule: 3}
	for _, want := range append(whole.split(lastDigits("", "")), day(12, 5, true)) {
		words, err := output("sh", "-c", `printf '%s\n' `+want.command())
		require.NoError(t, err)
		require.Equal(t, ".ci/replay", words[0])
		got, err := parseReplay(words[1:])
		require.NoError(t, err)
		got.piece = want.piece
		require.Equal(t, want, got)
	}
	for _, bad := range []string{"", "-race", "1 ./p", "x ./p TestA"} {
		_, err := parseReplay(strings.Fields(bad))
		require.ErrorContains(t, err, "SCHEDULE PACKAGE TEST")
	}
}

func TestThePiecesOfATestRunEachSubtestOnce(t *testing.T) {
	const child = "TESSEL_PIECE"
	names := []string{"0", "7", "10", "seed_17", "other", "spell/3_changes/0%", "spell/many_changes/0%"}
	if os.Getenv(child) != "" {
		for _, name := range names {
			t.Run(name, func(*testing.T) { fmt.Println("ran", name) })
		}
		return
	}
	for patterns, names := range map[*[]string][]string{new(lastDigits("", "")): names, new(lastDigits("/", "_changes")): names[5:]} {
		var all string
		bin := binary{pkg: "."}
		for _, piece := range (run{binary: bin, test: t.Name()}).split(*patterns) {
			argv := piece.job("", &builder{paths: map[binary]string{bin: os.Args[0]}}).argv
			cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
			cmd.Env = append(os.Environ(), child+"=1", "GORACE=atexit_sleep_ms=0")
			out, err := cmd.Output()
			require.NoError(t, err)
			all += string(out)
		}
		for _, name := range names {
			require.Equal(t, 1, strings.Count(all, "ran "+name+"\n"), name)
		}
	}
}

func TestPackagesWithOneNameAreBuiltApart(t *testing.T) {
	b := builder{dir: "/b", paths: map[binary]string{}, overlay: []string{"-overlay=o"}}
	replayed, fuzz := variant{replayed: true}, variant{fuzz: true}
	jobs := b.jobs([]binary{{replayed, "./edge"}, {replayed, "."}, {replayed, "./internal/edge"}, {replayed, "./edge"}, {fuzz, "./a"}, {fuzz, "./b"}})
	require.Len(t, jobs, 4)
	require.Equal(t, []string{"-o", "/b/long-replayed-0/", "-tags=long", "-overlay=o", "./edge", "."}, jobs[0].argv[5:])
	require.Equal(t, map[binary]string{
		{replayed, "./edge"}: "/b/long-replayed-0/edge.test", {replayed, "."}: "/b/long-replayed-0/tessel.test",
		{replayed, "./internal/edge"}: "/b/long-replayed-1/edge.test", {fuzz, "./a"}: "/b/fuzz-0/a.test", {fuzz, "./b"}: "/b/fuzz-1/b.test",
	}, b.paths)
}

func TestOnlyWhatFailedIsRunAgain(t *testing.T) {
	only, err := withIDs([]string{"race ./p TestA", "lint go"})
	require.NoError(t, err)
	require.True(t, only.builds("race", "./p"))
	require.False(t, only.builds("long", "./p") || only.builds("race", "./p/q") || only.builds("race", "."))
	require.True(t, only.runs(&job{part: "lint", name: "go"}))
	require.False(t, only.runs(&job{part: "race", name: "./p TestAB"}))

	_, err = withIDs([]string{"build race 0"})
	require.ErrorContains(t, err, "repeat the last command")
	_, err = named([]string{"raec"}, []string{"./p"})
	require.ErrorContains(t, err, "neither a package")
}
