package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const twoPackages = `=== RUN   TestA
    a_test.go:1: chatter
--- PASS: TestA (0.00s)
=== RUN   TestB
    b_test.go:2: needs -seed
--- SKIP: TestB (0.00s)
PASS
ok  	` + module + `/client	0.1s
=== RUN   TestA
=== RUN   TestA/1
=== PAUSE TestA/1
=== RUN   TestA/2
=== CONT  TestA/1
    a_test.go:3: wrong answer
=== NAME  TestA/2
    a_test.go:4: chatter
--- FAIL: TestA (0.00s)
    --- FAIL: TestA/1 (0.00s)
    --- PASS: TestA/2 (0.00s)
=== RUN   TestC
panic: no
FAIL	` + module + `	0.1s
`

func TestAnExcerptKeepsOnlyWhatFailed(t *testing.T) {
	tests, excerpt := readOutput(strings.NewReader(twoPackages), "")
	require.Equal(t, []testResult{
		{testID{"./client", "TestA"}, pass, "a_test.go:1: chatter"}, {testID{"./client", "TestB"}, skip, "b_test.go:2: needs -seed"},
		{testID{".", "TestA"}, fail, ""}, {testID{".", "TestA/1"}, fail, "a_test.go:3: wrong answer"}, {testID{".", "TestA/2"}, pass, "a_test.go:4: chatter"},
	}, tests)
	require.Equal(t, "    a_test.go:3: wrong answer\n--- FAIL: TestA (0.00s)\n    --- FAIL: TestA/1 (0.00s)\npanic: no\nFAIL\t"+module+"\t0.1s\n", excerpt)
}

func ended(t *testing.T, j *job, failure, output string) result {
	log := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(log, []byte(output), 0o600))
	return result{job: j, failure: failure, log: log, cpu: time.Minute}
}

func TestTheSummaryNamesEachFailureAndEachTestThatNeverRan(t *testing.T) {
	var out strings.Builder
	kept := t.TempDir()
	r, err := newReport(&out, kept)
	require.NoError(t, err)
	test := func(name string) *job {
		return run{binary: binary{variant{replayed: true}, "./p"}, test: name, schedule: 7}.job("long", &builder{})
	}
	r.add(ended(t, test("TestGood"), "", "--- PASS: TestGood (0s)\n"))
	r.add(ended(t, test("TestGood"), "", "--- SKIP: TestGood (0s)\n"))
	r.add(ended(t, test("TestShy"), "", "=== RUN   TestShy\nneeds a flag\n--- SKIP: TestShy (0s)\n"))
	r.add(ended(t, test("TestBad"), "exit status 1", "--- FAIL: TestBad (0s)\n    --- FAIL: TestBad/3 (0s)\n"))
	r.add(ended(t, test("TestTypo"), "", "testing: warning: no tests to run\nPASS\n"))
	r.account([]testID{{"./p", "TestGood"}, {"./p", "TestShy"}, {"./p", "TestBad"}, {"./p", "TestForgotten"}})
	require.ErrorIs(t, r.close(""), errFailed)

	for _, want := range []string{
		"FAILED long ./p TestBad: exit status 1, TestBad/3; its output is in " + kept + "/1.log\n\t.ci/replay 7 ./p TestBad\n",
		"FAILED long ./p TestTypo: it ran no test", "./p TestForgotten: no job ran this test", "only skipped: ./p TestShy: needs a flag\n",
	} {
		require.Contains(t, out.String(), want)
	}
	require.True(t, strings.HasSuffix(out.String(), "\n3 passed, 3 failed\n"), &out)

	text, err := os.ReadFile(filepath.Join(kept, "costs"))
	require.NoError(t, err)
	known, err := parseCosts(string(text))
	require.NoError(t, err)
	require.Equal(t, time.Minute, known.of(test("TestGood")).time)
	require.Equal(t, unknownCost, known.of(test("TestNew")))
}
