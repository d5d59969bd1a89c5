//go:build long && linux

package image

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// issue makes the Secret, as docs/kubernetes.md does, and adds an operator's credential for the test's own calls.
func (k *kubelet) issue() {
	var servers []string
	for _, p := range k.pods {
		servers = append(servers, p.name+"@"+p.host())
	}
	k.output(filepath.Join(k.root, "usr/local/bin/tessel"), "cluster", "init", "--operator", "kim", "--site", "yard="+strings.Join(servers, ","))
	files := map[string]string{"revocations.pem": "revocations.pem", "operator.pem": "operator.pem"}
	for _, p := range k.pods {
		files[p.name+".pem"] = "yard/" + p.name + "/credential.pem"
	}
	for name, from := range files {
		file, err := os.ReadFile(filepath.Join(k.dir, "tessel-cluster", from))
		require.NoError(k, err)
		k.write(filepath.Join(k.pods[0].volume("credentials"), name), string(file))
	}
}

func (p *pod) asOperator(args ...string) *exec.Cmd {
	return p.command(slices.Concat([]string{"tessel"}, args, []string{"--server", p.host() + ":7411", "--credential", "/etc/tessel-credentials/operator.pem", "--timeout", "2m"})...)
}

func (p *pod) call(args ...string) string { return p.run(p.asOperator(args...)) }

func (k *kubelet) awaitReady(pods ...*pod) {
	k.Helper()
	for _, p := range pods {
		k.await(p.name+" is ready", func() bool { return p.passes(p.Startup) && p.passes(p.Readiness) })
	}
}

func (k *kubelet) startUnfounded() {
	k.Helper()
	for _, p := range k.pods {
		p.start()
	}
	time.Sleep(4 * time.Second) // A founding comes a second after all are up.
	for _, p := range k.pods {
		require.False(k, p.passes(p.Startup), "%s has a site that nobody founded", p.name)
	}
}

func TestTheImagesOwnFilesRunASite(t *testing.T) {
	k := newKubelet(t)
	k.issue()
	first, second, third := k.pods[0], k.pods[1], k.pods[2]
	require.Regexp(t, `^tessel version \d+, .*commit [0-9a-f]{12}`, first.exec("tessel", "--version"))
	k.startUnfounded()
	first.exec("tessel", "server", "found", "--config", "/etc/tessel/tessel.yaml")
	k.awaitReady(k.pods...)
	first.call("subject", "send", "yard/log/K-4471", "append", `{"events":[{"type":"arrived"}]}`, "--id", "gate-1")
	k.await("the status has no problem", func() bool { return first.asOperator("status").Run() == nil })

	// While one is away the others count for no budget, and a deleted one waits.
	third.kill()
	k.await("the others are needed", func() bool { return !first.passes(k.Readiness) && !second.passes(k.Readiness) })
	hook, ended := second.command(k.Lifecycle.PreStop.Exec.Command...), make(chan error, 1)
	require.NoError(t, hook.Start())
	go func() { ended <- hook.Wait() }()
	first.call("subject", "send", "yard/log/K-4471", "append", `{"events":[{"type":"lifted"}]}`, "--id", "lift-1")
	time.Sleep(time.Second)
	require.Empty(t, ended)
	third.start()
	require.NoError(t, <-ended)
	require.NoError(t, second.signal(syscall.SIGTERM))
	require.Regexp(t, `(?s)arrived.*lifted`, third.call("subject", "journal", "yard/log/K-4471"))
	second.start()
	k.awaitReady(k.pods...)

	for _, p := range k.pods {
		p.kill()
	}
	for _, p := range k.pods {
		require.NoError(t, os.RemoveAll(p.volume("data")))
	}
	k.startUnfounded()
}
