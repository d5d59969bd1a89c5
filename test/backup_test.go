package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func (s *site) takeBackup(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "yard.backup")
	run(t, 0, "backup", "take", path, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
	return path
}

// loseDisks kills the servers, and deletes their data.
func (s *site) loseDisks() {
	for _, server := range s.Servers {
		server.Kill()
	}
	for _, server := range s.Servers {
		require.NoError(s.t, os.RemoveAll(filepath.Join(s.Dir, server.Name)))
	}
}

func (s *site) restoreCommand(path string, flags ...string) []string {
	return slices.Concat([]string{"backup", "restore", path, "--replace"}, s.Servers[0].Args[1:], flags)
}

func (s *site) startServers() {
	for _, server := range s.Servers {
		require.NoError(s.t, server.Start())
	}
	require.NoError(s.t, s.AwaitReady(s.t.Context()))
}

func TestBackupVerbs(t *testing.T) {
	const subject = "yard/log/a"
	s := startSite(t)
	s.append(subject, `{"events":[{"type":"kept"}]}`)
	path := s.takeBackup(t)
	servers := "--server=" + strings.Join(s.Addresses(), ",")
	require.Contains(t, run(t, 1, "backup", "take", path, servers), "will not be overwritten")
	s.append(subject, `{"events":[{"type":"lost"}]}`)
	beside := []string{"--data-dir", filepath.Join(s.Dir, "beside")}
	require.Contains(t, run(t, 1, s.restoreCommand(path, beside...)...), "the earlier site still runs")
	drill := append([]string{"--replace=false"}, beside...)
	require.Contains(t, run(t, 1, s.restoreCommand(path, drill...)...), "--from-cluster local")
	require.Contains(t, run(t, 0, s.restoreCommand(path, append(drill, "--cluster", "drill", "--from-cluster", "local")...)...), "DRILL")
	s.loseDisks()
	run(t, 4, "backup", "take", path+"2", servers, "--timeout", "200ms")
	left, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, left, 1)

	file, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".cut", file[:len(file)/2], 0o600))
	privateTemp(t)
	require.Contains(t, run(t, 0, "backup", "verify", path), "1 entries of 1 subjects, with every hash chain whole")
	require.Contains(t, run(t, 1, "backup", "verify", path+".cut"), "cut short")
	require.Contains(t, run(t, 1, s.restoreCommand(path+".cut")...), "cut short")
	elsewhere := []string{"--cluster", "drill", "--data-dir", filepath.Join(s.Dir, "drill")}
	require.Contains(t, run(t, 1, s.restoreCommand(path, elsewhere...)...), "of another site")
	require.Contains(t, run(t, 0, s.restoreCommand(path, append(elsewhere, "--from-cluster", "local", "--json")...)...), `"site":"`+devcluster.Site)

	require.Contains(t, run(t, 0, s.restoreCommand(path)...), "the setting servers lists: s1, s2, s3")
	s.startServers()
	require.Equal(t, uint64(2), s.append(subject, `{"events":[{"type":"new"}]}`).Position)
	require.Contains(t, run(t, 0, "subject", "journal", subject, servers), "restored from its backup")

	undated := []string{"subject", "send", subject, "append", `{"events":[{"type":"own"}]}`, "--id", "own", servers}
	require.Contains(t, run(t, 3, undated...), "needs_date")
	run(t, 0, append(undated, "--first-sent", "now")...)
	require.Contains(t, run(t, 0, "loss", "show", servers), "new claims of keys wait")
	var seen strings.Builder
	for i := range 2500 {
		fmt.Fprintf(&seen, "\"yard/k/box-%d\" \r\n", i)
	}
	for name, text := range map[string]string{"seen": "\uFEFF" + seen.String() + "yard/c/17\r\n\r\n", "bad": "box\nb\tx\n", "empty": "\n"} {
		require.NoError(t, os.WriteFile(path+name, []byte(text), 0o600))
	}
	closing := []string{"loss", "close", "--reason", "the crane's log", servers}
	run(t, 2, closing...)
	require.Contains(t, run(t, 1, append(closing, "--keys", path+"bad")...), "line 2")
	require.Contains(t, run(t, 1, append(closing, "--keys", path+"empty")...), "has no keys")
	require.Contains(t, run(t, 0, append(closing, "--keys", path+"seen", "--write-off")...), "the crane's log")
	require.Contains(t, run(t, 0, "keys", "import", path+"seen", servers), "now used: 2500; skipped, since the runtime made them: 1")
	for key, state := range map[string]string{"box-0": "cancelled", "box-2499": "cancelled", "box-2500": "fulfilled"} {
		owe := fmt.Sprintf(`{"commitments":[{"target":"crane","key":%q}]}`, key)
		require.Contains(t, run(t, 0, "subject", "send", subject, "append", owe, "--await", "1m", servers), state)
	}
	require.NotContains(t, run(t, 0, "loss", "allow-undated", "--reason", "nobody retries", servers), "needs one")
}
