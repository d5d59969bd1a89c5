package test

import (
	"bytes"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// run runs a command line, and returns all that it printed.
func run(t *testing.T, wantExit int, args ...string) string {
	t.Helper()
	exit, said := try(t, args...)
	require.Equal(t, wantExit, exit, "tessel %q printed:\n%s", args, said)
	return said
}

func try(t *testing.T, args ...string) (exit int, said string) {
	var out bytes.Buffer
	exit = cli.Run(t.Context(), args, strings.NewReader(""), &out, &out)
	return exit, out.String()
}

// spawn runs a command line as a process of its own.
func spawn(t *testing.T, args ...string) *devcluster.Process {
	p := &devcluster.Process{Name: args[0], Args: args, LogPath: filepath.Join(t.TempDir(), "output")}
	require.NoError(t, p.Start())
	t.Cleanup(func() {
		p.Stop()
		showLogOnFailure(t, p)
	})
	return p
}

func awaitOutput(t *testing.T, p *devcluster.Process, text string) (output string) {
	t.Helper()
	await(t, p.Name+" prints "+text, func() bool {
		ended := p.Obituary()
		output = logOf(t, p)
		require.True(t, ended == nil || strings.Contains(output, text), "%v", ended)
		return strings.Contains(output, text)
	})
	return output
}

// privateTemp gives commands a temporary folder, which they must leave empty.
func privateTemp(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	t.Cleanup(func() {
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		require.Empty(t, left)
	})
}

func TestDemo(t *testing.T) {
	privateTemp(t)
	output := run(t, 0, "demo")
	for _, claim := range []string{"under epoch", "journal is whole", "owes: the commitment is in doubt", "on the crane's evidence", "called exactly once", "it works on", "it has synced"} {
		require.Regexp(t, `(?m)^   ok .*`+claim, output)
	}
}

func TestBenchThroughAKill(t *testing.T) {
	needsLinux(t)
	privateTemp(t)
	output := run(t, 0, "bench", "--local", "--rate", "1000", "--subjects", "500", "--warmup", "0s", "--duration", "3s", "--kill-at", "500ms")
	require.Regexp(t, `(?m)^offered=1000 .* errors=0 wrong=0 .* away_ms=[0-9.]+ cpu_us_per_event=[0-9.]+ peak_memory_bytes=[1-9]\d+ disk_bytes=[1-9]\d+$`, output)
}

func TestDevRevivesServersAndKeepsData(t *testing.T) {
	const subject = devcluster.Site + "/log/tractor-17"
	data := t.TempDir()
	start := func() (dev *devcluster.Process, servers string) {
		dev = spawn(t, "dev", "--port", "0", "--data", data)
		return dev, regexp.MustCompile(`TESSEL_SERVER=(\S+)`).FindStringSubmatch(awaitOutput(t, dev, "Ctrl-C"))[1]
	}
	dev, servers := start()
	run(t, 0, "subject", "send", subject, "append", `{"events":[{"type":"kept"}]}`, "--server", servers, "--timeout", "1m")

	require.Contains(t, run(t, 1, "dev", "--port", "0", "--data", data), "in use")

	pid, err := strconv.Atoi(regexp.MustCompile(`kill -9 (\d+)`).FindStringSubmatch(logOf(t, dev))[1])
	require.NoError(t, err)
	server, err := os.FindProcess(pid)
	require.NoError(t, err)
	require.NoError(t, server.Kill())
	awaitOutput(t, dev, "s1 died")
	first, _, _ := strings.Cut(servers, ",")
	require.Contains(t, run(t, 0, "subject", "journal", subject, "--server", first, "--timeout", "1m"), "event kept")

	dev.Stop()
	require.ErrorContains(t, dev.Obituary(), "exit status 0")
	_, err = net.Dial("tcp", first)
	require.Error(t, err, "a server outlived dev")

	original := data
	data = t.TempDir() // A copy needs no further step here.
	require.NoError(t, os.CopyFS(data, os.DirFS(original)))
	_, servers = start()
	require.Contains(t, run(t, 0, "subject", "journal", subject, "--server", servers, "--timeout", "1m"), "event kept")
}

func TestSubjectAndCommitmentVerbs(t *testing.T) {
	s := startSite(t)
	servers := strings.Join(s.Addresses(), ",")
	t.Setenv("TESSEL_SERVER", servers)
	tessel := func(wantExit int, args ...string) string {
		t.Helper()
		return run(t, wantExit, append(args, "--timeout", "1m")...)
	}
	const subject = devcluster.Site + "/log/tractor 17/ü"
	const order = `{"events":[{"type":"assigned","data":{"box":"K-4471"}}],"commitments":[{"target":"crane","data":{"jam":true}}]}`
	follower := spawn(t, "subject", "journal", subject, "--follow", "--server", servers, "--timeout", "1m")

	sent := tessel(0, "subject", "send", subject, "append", order, "--id", "job-88", "--json")
	var receipt struct{ Commitments []string }
	require.NoError(t, json.Unmarshal([]byte(sent), &receipt))
	id := receipt.Commitments[0]
	require.Equal(t, sent, tessel(0, "subject", "send", subject, "append", order, "--id", "job-88", "--json"))
	require.Contains(t, tessel(0, "subject", "outcome", subject, "job-88"), id)
	require.Contains(t, tessel(3, "subject", "outcome", subject, "never-sent"), "not_found")
	require.Contains(t, tessel(3, "subject", "send", subject, "append", `{"events":[{"type":"x"}]}`, "--id", "job-88", "--json"), `{"refusal":{"code":"id_conflict"`)
	require.Contains(t, tessel(3, "subject", "send", "no-site", "append"), "site/kind/name")

	s.awaitCommitment(subject, id, inDoubt)
	require.Regexp(t, `owes +`+id+`  in-doubt  crane \{"jam":true\}`, tessel(0, "subject", "describe", subject))
	require.Contains(t, tessel(0, "commitment", "list", "--state", "in-doubt"), id)
	require.NotContains(t, tessel(0, "commitment", "list", subject, "--state", "open,fulfilled"), id)

	tessel(0, "commitment", "resolve", subject, id, "cancelled", "--by", "ops", "--reason", "looked\u202e and saw")
	s.awaitCommitment(subject, id, settled)
	ruling := `cancelled (ruling, by ops): looked\u202e and saw`
	require.Contains(t, tessel(0, "commitment", "describe", subject, id), ruling)
	require.Contains(t, tessel(3, "commitment", "resolve", subject, id, "fulfilled", "--reason", "changed my mind"), "wrong_state")
	require.Contains(t, awaitOutput(t, follower, ruling), `event assigned {"box":"K-4471"}`)
	follower.Stop()
	require.ErrorContains(t, follower.Obituary(), "exit status 0")

	// With the crane gone, a call cannot leave its host, so it can still be cancelled.
	require.NoError(t, s.crane.Close())
	waiting := s.append(subject, `{"commitments":[{"target":"crane"}]}`).Commitments[0]
	tessel(0, "commitment", "cancel", subject, waiting, "--reason", "not needed")
	s.awaitCommitment(subject, waiting, settled)
	require.Contains(t, tessel(0, "commitment", "list", subject, "--state", "cancelled"), waiting)

	require.Contains(t, run(t, 0, "bench", "--concurrency", "16", "--subjects", "50", "--warmup", "0s", "--duration", "500ms"), " errors=0 wrong=0 ")
}
