package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiringManySubjects(t *testing.T) {
	s := startSite(t)
	tessel := func(exit int, args ...string) string {
		t.Helper()
		return run(t, exit, append(append([]string{"subject"}, args...), "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
	}
	for _, name := range []string{"job-1", "job-2", "box-1", "box-2"} {
		s.append("yard/log/"+name, `{"events":[{"type":"done"}]}`)
	}
	s.append("yard/log/job-3", `{"commitments":[{"target":"crane","data":{"jam":true}}]}`)

	jobs := []string{"retire", "--kind", "log", "--prefix", "job-"}
	tessel(2, "retire", "--prefix", "job-")
	tessel(2, append(jobs, "--yes")...)
	require.Contains(t, tessel(2, "retire", "--kind", "log", "--prefix", "", "--reason", "an unset variable", "--yes"), "--prefix is empty")
	require.Contains(t, tessel(0, jobs...), "To retire: 2. To keep: 1.")
	require.Contains(t, tessel(0, append(jobs, "--idle", "1h", "--reason", "done", "--yes")...), "Retired: 0. Kept: 3.")
	require.NotContains(t, tessel(0, "list"), "retired")

	soon := time.Now().Add(time.Hour).Format(time.RFC3339)
	require.Contains(t, tessel(0, append(jobs, "--idle", soon, "--by", "kim", "--reason", "done", "--yes")...), "Retired: 2. Kept: 1.")
	require.Contains(t, tessel(3, "retire", "yard/log/job-3", "--reason", "done", "--yes"), "unsettled commitments")
	tessel(0, "retire", "yard/log/job-1", "--reason", "again", "--yes")
	require.Contains(t, tessel(0, "journal", "yard/log/job-1"), "retired by kim: done")

	tessel(0, "send", "yard/log/box-1", "append", `{"events":[{"type":"shipped"}],"retire":true}`)
	require.Contains(t, tessel(3, "send", "yard/log/box-1", "append", `{"events":[{"type":"back"}]}`), "retired: ")
	require.Equal(t, 3, strings.Count(tessel(0, "list"), "retired"))
	tessel(0, "state", "yard/log/box-1")
}
