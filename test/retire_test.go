package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli"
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
	require.Contains(t, tessel(2, append(jobs, "--idle", "1h", "--yes")...), "--yes needs a --reason")
	require.Contains(t, tessel(2, "retire", "--kind", "log", "--prefix", "", "--idle", "1h", "--reason", "an unset variable", "--yes"), "--prefix is empty")
	require.Contains(t, tessel(2, append(jobs, "--reason", "done", "--yes")...), "--kind needs --idle")
	soon := time.Now().Add(time.Hour).Format(time.RFC3339)
	require.Contains(t, tessel(0, append(jobs, "--idle", soon)...), "To retire: 2. To keep: 1.")
	require.Contains(t, tessel(0, append(jobs, "--idle", "1h", "--reason", "done", "--yes")...), "Retired: 0. Kept: 3.")
	require.NotContains(t, tessel(0, "list"), "retired")

	require.Contains(t, tessel(0, append(jobs, "--idle", soon, "--by", "kim", "--reason", "done", "--yes")...), "Retired: 2. Kept: 1.")
	require.Contains(t, tessel(3, "retire", "yard/log/job-3", "--reason", "done", "--yes"), "unsettled commitments")
	tessel(0, "retire", "yard/log/job-1", "--reason", "again", "--yes")
	require.Contains(t, tessel(0, "journal", "yard/log/job-1"), "retired by kim: done")

	tessel(0, "send", "yard/log/box-1", "append", `{"events":[{"type":"shipped"}],"retire":true}`)
	require.Contains(t, tessel(3, "send", "yard/log/box-1", "append", `{"events":[{"type":"back"}]}`), "retired: ")
	require.Equal(t, 3, strings.Count(tessel(0, "list"), "retired"))
	tessel(0, "state", "yard/log/box-1")
}

// retireAllIdle takes every subject for old enough.
func (s *site) retireAllIdle() []string {
	soon := time.Now().Add(time.Hour).Format(time.RFC3339)
	return s.atServers("subject", "retire", "--kind", "log", "--idle", soon, "--reason", "done", "--yes")
}

func (s *site) atServers(args ...string) []string {
	return append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
}

func TestADockedTractorsSubjectIsNotIdle(t *testing.T) {
	const subject = "yard/log/t1"
	s := startSite(t)
	_, err := s.AddTractor("t1", 0, nil)
	require.NoError(t, err)
	heldBy := func(class tesselv1.HostClass) func() bool {
		return func() bool {
			d, _ := s.client.API().Describe(s.context(), &tesselv1.DescribeRequest{Subject: subject})
			return d.GetHolder().GetClass() == class && d.Tractor != nil && d.InboxCount == 0
		}
	}
	await(t, "it is on board", heldBy(tesselv1.HostClass_TRACTOR))
	run(t, 0, s.atServers("subject", "move", subject, "--any-server")...)
	await(t, "it has docked", heldBy(tesselv1.HostClass_SERVER))
	require.Contains(t, run(t, 0, s.retireAllIdle()...), "it belongs to the tractor t1")
	s.append(subject, `{"events":[{"type":"moved"}]}`)
}

// interrupter is an operator who presses Ctrl-C at the first line.
type interrupter struct {
	said      strings.Builder
	interrupt func()
}

func (i *interrupter) Write(text []byte) (int, error) {
	i.interrupt()
	return i.said.Write(text)
}

func TestAnInterruptedRetirementNamesAllThatItRetired(t *testing.T) {
	const subjects = 200
	s := startSite(t)
	for i := range subjects {
		s.append(fmt.Sprintf("yard/log/job-%03d", i), `{"events":[{"type":"done"}]}`)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	out := &interrupter{interrupt: interrupt}
	require.NotZero(t, cli.Run(ctx, s.retireAllIdle(), nil, out, out))
	retired := 0
	for i := range subjects {
		subject := fmt.Sprintf("yard/log/job-%03d", i)
		if s.describe(subject).Retired {
			retired++
			require.Contains(t, out.said.String(), subject)
		}
	}
	require.Less(t, retired, subjects)
	require.Contains(t, out.said.String(), fmt.Sprintf("Retired: %d.", retired))
}

func TestRetryingParkedWorkGoesOnPastARetiredSubject(t *testing.T) {
	s := startSite(t)
	s.append("yard/log/a", `{"retire":true}`)
	s.append("yard/log/b", `{"events":[{"type":"done"}]}`)
	require.Contains(t, run(t, 3, s.atServers("parked", "retry", "yard/log/a", "yard/log/b")...), "yard/log/b will try again now")
}

func TestRetiringGoesOnPastASubjectThatHasOnlyAnInbox(t *testing.T) {
	s := startSite(t)
	receipt, err := s.client.Send(s.context(), &tesselv1.SendRequest{Subject: "yard/job/new", Command: "open", QueueSeconds: 600})
	require.NoError(t, err)
	require.Equal(t, tesselv1.Status_QUEUED, receipt.Status)
	require.Contains(t, run(t, 0, s.atServers("subject", "retire", "--kind", "job", "--idle", "1h")...), "kept: yard/job/new is not idle: it has yet to take its first step")
}
