//go:build long && linux

package conformance

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func TestAFailingChildLosesAndRepeatsNothing(t *testing.T) {
	if *app == "" {
		t.Skip("a kind in Go has no child")
	}
	t.Parallel()
	for _, command := range []string{"work", "edge"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			startRig(t, command).each(map[string]func(rig){"deadly handlers": deadlyHandlers, "signals": signals, "orphans": orphans})
		})
	}
}

func (r rig) awaitWarning(text string) {
	r.await("a warning with "+text, func() bool {
		status, _ := r.client.Admin().GetSite(r.Context(), &tesselv1.GetSiteRequest{})
		return slices.ContainsFunc(status.GetWarnings(), func(w string) bool { return strings.Contains(w, r.host.Name) && strings.Contains(w, text) })
	})
}

func deadlyHandlers(r rig) {
	for _, c := range []struct{ harm, code, warning string }{
		{"exit", "handler_failed", "exited"}, {"rubbish", "handler_failed", "breaks the protocol"}, {"hang", "handler_hung", "did not answer for"},
	} {
		refused := r.try(script{Notes: []string{"dropped"}, Harm: c.harm}).Refusal
		require.Equal(r, c.code, refused.GetCode(), refused)
		r.awaitWarning("a child of the app")
		require.Contains(r, refused.Reason, c.warning)
		r.run(script{Notes: []string{"after " + c.harm}})
	}
	require.Equal(r, []string{"after exit", "after rubbish", "after hang"}, r.notes())
}

// signals hits both children once the crane has a call, and before it answers.
func signals(r rig) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		hit := sync.OnceFunc(func() { r.signalChildren(signal) })
		crane := r.target(func(http.Header) { hit() })
		require.Equal(r, "true false LOOKUP lifted", r.outcome(r.owe(order{URL: crane.url})))
		require.Len(r, crane.calls(), 1)
	}
}

func (r rig) signalChildren(signal syscall.Signal) []int {
	children := devcluster.Children(r.host.PID())
	for _, pid := range children {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
	return children
}

func orphans(r rig) {
	r.run(script{})
	frozen := r.signalChildren(syscall.SIGSTOP)
	require.NotEmpty(r, frozen)
	r.host.Kill()
	r.await("the children to die with their host", func() bool {
		return !slices.ContainsFunc(frozen, func(pid int) bool {
			program, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
			return strings.Contains(string(program), *app)
		})
	})
	require.NoError(r, r.host.Start())
}
