package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/sim/report"
)

// TestMain lets the test binary stand in for tessel-sim, and so for its servers.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	os.Exit(m.Run())
}

// sim is a running tessel-sim.
type sim struct {
	t   *testing.T
	cmd *exec.Cmd
	// temp is its temporary folder.
	temp     string
	out      bytes.Buffer
	progress *bufio.Scanner
	errLines []string
}

func start(t *testing.T, args ...string) *sim {
	t.Helper()
	s := &sim{t: t, cmd: exec.Command(os.Args[0], args...), temp: t.TempDir()}
	s.cmd.Env, s.cmd.Stdout = append(os.Environ(), "TMPDIR="+s.temp), &s.out
	errOut, err := s.cmd.StderrPipe()
	require.NoError(t, err)
	s.progress = bufio.NewScanner(errOut)
	require.NoError(t, s.cmd.Start())
	t.Cleanup(func() {
		_, _ = s.cmd.Process.Kill(), s.cmd.Wait() // Both fail if it has ended.
	})
	return s
}

func (s *sim) nextLine() (string, bool) {
	if !s.progress.Scan() {
		return "", false
	}
	s.errLines = append(s.errLines, s.progress.Text())
	return s.progress.Text(), true
}

// await returns the next line of progress that holds some text.
func (s *sim) await(text string) string {
	s.t.Helper()
	for {
		line, more := s.nextLine()
		require.True(s.t, more, "no line has %q:\n%s", text, s.errOut())
		if strings.Contains(line, text) {
			return line
		}
	}
}

func (s *sim) errOut() string { return strings.Join(s.errLines, "\n") }

// exits waits for an exit code, and checks that nothing was left behind.
func (s *sim) exits(code int) *sim {
	s.t.Helper()
	for more := true; more; {
		_, more = s.nextLine()
	}
	_ = s.cmd.Wait() // The code says how it ended.
	require.Equal(s.t, code, s.cmd.ProcessState.ExitCode(), "%s\n%s", s.errOut(), &s.out)
	left, err := os.ReadDir(s.temp)
	require.NoError(s.t, err)
	require.Empty(s.t, left)
	require.Empty(s.t, s.children())
	return s
}

// children lists the processes whose arguments are in its temporary folder.
func (s *sim) children() (found []string) {
	files, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(s.t, err)
	for _, file := range files {
		if args, _ := os.ReadFile(file); bytes.Contains(args, []byte(s.temp+"/")) { // A process may end meanwhile.
			found = append(found, filepath.Base(filepath.Dir(file)))
		}
	}
	return found
}

type spread struct {
	P50 float64 `json:"p50_ms"`
	Max float64 `json:"max_ms"`
}

// jsonReport is the part of --json that the tests look at.
type jsonReport struct {
	Verdict  string
	Warnings []string
	Figures  struct {
		Steps, Commitments int
		SavedSteps         int `json:"saved_steps"`
		PeakBytes          int `json:"server_peak_memory_bytes"`
		TractorPeakBytes   int `json:"tractor_peak_memory_bytes"`
		ProvisionalEvents  int `json:"provisional_events"`
		Waits              spread
		GeneratorLag       spread `json:"generator_lag"`
	}
	Faults []struct {
		Verb     string
		Subjects int
		At       float64 `json:"at_ms"`
		Until    float64 `json:"until_ms"`
	}
}

func (s *sim) report() (r jsonReport) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal(s.out.Bytes(), &r))
	return r
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndex(text, "\n")+1:]
}

func scenarioFile(t *testing.T, text string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "test.yaml")
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

func TestAnEmptyFlagIsRefused(t *testing.T) {
	for _, args := range [][]string{{"run", "--keep"}, {"run", "--spools"}, {"load", "--site"}, {"load", "--servers"}, {"audit", "--fault"}} {
		var errOut bytes.Buffer
		require.Equal(t, report.ExitNoRun, execute(t.Context(), []string{args[0], "absent.yaml", args[1], ""}, &errOut, &errOut))
		require.Contains(t, errOut.String(), args[1]+" is empty")
	}
}
