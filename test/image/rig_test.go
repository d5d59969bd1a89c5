//go:build long && linux

package image

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

var archive = flag.String("image", "", "the absolute path of what deploy/image built")

const patience = 2 * time.Minute

type probe struct {
	HTTPGet struct{ Path, Port string } `yaml:"httpGet"`
}

type container struct {
	Args []string
	Env  []struct{ Name, Value string }
	// Ports gives the names that probes use.
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Startup   probe `yaml:"startupProbe"`
	Readiness probe `yaml:"readinessProbe"`
	Liveness  probe `yaml:"livenessProbe"`
	Lifecycle struct {
		PreStop struct{ Exec struct{ Command []string } } `yaml:"preStop"`
	}
	Mounts []struct {
		Name     string
		Path     string `yaml:"mountPath"`
		ReadOnly bool   `yaml:"readOnly"`
	} `yaml:"volumeMounts"`
}

// kubelet stands in for Kubernetes. Each pod has an address on loopback, and a read-only root with only the image's files.
type kubelet struct {
	*testing.T
	container
	dir, root string
	settings  string
	// image is its own configuration.
	image struct {
		User, WorkingDir string
		Env, Entrypoint  []string
	}
	pods []*pod
}

type pod struct {
	*kubelet
	name, ip string
	running  *exec.Cmd
}

func (k *kubelet) output(name string, args ...string) []byte {
	cmd := exec.CommandContext(k.Context(), name, args...)
	cmd.Dir, cmd.Stderr = k.dir, k.Output()
	out, err := cmd.Output()
	require.NoError(k, err, "%v: %s", cmd.Args, out)
	return out
}

func newKubelet(t *testing.T) *kubelet {
	if *archive == "" {
		t.Skip(".ci/installation gives it an image")
	}
	k := &kubelet{T: t, dir: t.TempDir()}
	k.unpack()
	manifests, err := os.ReadFile("../../deploy/kubernetes.yaml")
	require.NoError(t, err)
	for document := range bytes.SplitSeq(manifests, []byte("\n---\n")) {
		var object struct {
			Kind string
			Data map[string]string
			Spec struct {
				Replicas int
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		require.NoError(t, yaml.Unmarshal(document, &object))
		switch object.Kind {
		case "ConfigMap":
			k.settings = object.Data["tessel.yaml"]
		case "StatefulSet":
			k.container = object.Spec.Template.Spec.Containers[0]
			k.addPods(object.Spec.Replicas)
		}
	}
	return k
}

// unpack has two other tools read the archive, in each of its forms. They check its digests.
func (k *kubelet) unpack() {
	var fromDocker, fromOCI struct{ Config json.RawMessage }
	require.NoError(k, json.Unmarshal(k.output("skopeo", "inspect", "--config", "docker-archive:"+*archive), &fromDocker))
	require.NoError(k, json.Unmarshal(k.output("skopeo", "inspect", "--config", "oci-archive:"+*archive), &fromOCI))
	require.JSONEq(k, string(fromOCI.Config), string(fromDocker.Config))
	require.NoError(k, json.Unmarshal(fromOCI.Config, &k.image))
	k.output("skopeo", "--insecure-policy", "copy", "--quiet", "oci-archive:"+*archive, "oci:layout:tessel")
	k.output("umoci", "unpack", "--rootless", "--image", "layout:tessel", "bundle")
	k.root = filepath.Join(k.dir, "bundle/rootfs")
}

func (k *kubelet) addPods(count int) {
	subnet, hosts := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)), ""
	for i := range count {
		p := &pod{kubelet: k, name: fmt.Sprint("tessel-", i), ip: fmt.Sprint(subnet, i+1)}
		k.pods, hosts = append(k.pods, p), hosts+p.ip+" "+p.host()+"\n"
		k.Cleanup(p.kill)
	}
	k.write(filepath.Join(k.root, "etc/hosts"), hosts)
	// No name is looked up beyond that file.
	k.write(filepath.Join(k.root, "etc/nsswitch.conf"), "hosts: files\n")
	for _, folder := range []string{"proc", "dev"} {
		require.NoError(k, os.MkdirAll(filepath.Join(k.root, folder), 0o700))
	}
}

func (k *kubelet) write(path, text string) {
	require.NoError(k, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(k, os.WriteFile(path, []byte(text), 0o600))
}

func (k *kubelet) await(what string, ok func() bool) {
	k.Helper()
	for end := time.Now().Add(patience); !ok(); time.Sleep(50 * time.Millisecond) {
		require.True(k, time.Now().Before(end), "waited in vain until %s", what)
	}
}

func (p *pod) host() string { return p.name + ".tessel.tessel.svc" }

func (p *pod) volume(name string) string {
	if name == "credentials" {
		return filepath.Join(p.dir, name)
	}
	return filepath.Join(p.dir, p.name, name)
}

// command makes one that runs in the pod. The pods share one network, so each is given its own address in place of "any" and "localhost".
func (p *pod) command(args ...string) *exec.Cmd {
	uid, gid, _ := strings.Cut(p.image.User, ":")
	require.NotEqual(p, "0", uid)
	sandbox := []string{
		"--ro-bind", p.root, "/", "--proc", "/proc", "--dev", "/dev", "--chdir", p.image.WorkingDir, "--clearenv",
		"--unshare-user", "--uid", uid, "--gid", gid, "--cap-drop", "ALL", "--unshare-pid", "--as-pid-1", "--die-with-parent",
	}
	p.write(filepath.Join(p.volume("settings"), "tessel.yaml"), strings.ReplaceAll(p.settings, `_listen: ":`, `_listen: "`+p.ip+":"))
	for _, mount := range p.Mounts {
		require.NoError(p, os.MkdirAll(filepath.Join(p.root, mount.Path), 0o700))
		if mount.ReadOnly {
			sandbox = append(sandbox, "--ro-bind", p.volume(mount.Name), mount.Path)
		} else {
			require.NoError(p, os.MkdirAll(filepath.Join(p.volume(mount.Name), "lost+found"), 0o700)) // As a new file system has.
			sandbox = append(sandbox, "--bind", p.volume(mount.Name), mount.Path)
		}
	}
	for _, variable := range p.image.Env {
		sandbox = append(append(sandbox, "--setenv"), strings.SplitN(variable, "=", 2)...)
	}
	for _, variable := range p.Env {
		value := strings.ReplaceAll(variable.Value, "$(TESSEL_NAME)", p.name)
		if variable.Name == "TESSEL_NAME" {
			value = p.name
		}
		sandbox = append(sandbox, "--setenv", variable.Name, value)
	}
	for _, arg := range args {
		sandbox = append(sandbox, strings.Replace(arg, "//localhost:", "//"+p.ip+":", 1))
	}
	cmd := exec.CommandContext(p.Context(), "bwrap", sandbox...)
	cmd.Stderr = p.Output()
	return cmd
}

func (p *pod) exec(args ...string) string { return p.run(p.command(args...)) }

func (p *pod) run(cmd *exec.Cmd) string {
	out, err := cmd.Output()
	require.NoError(p, err, "%v: %s", cmd.Args, out)
	return string(out)
}

func (p *pod) start() {
	p.running = p.command(slices.Concat(p.image.Entrypoint, p.Args)...)
	require.NoError(p, p.running.Start())
	p.await(p.name+" lives", func() bool { return p.passes(p.Liveness) })
}

// signal ends the container's process, and returns how it exited.
func (p *pod) signal(signal syscall.Signal) error {
	for _, child := range devcluster.Children(p.running.Process.Pid) {
		_ = syscall.Kill(child, signal) // It may have ended.
	}
	err := p.running.Wait()
	p.running = nil
	return err
}

func (p *pod) kill() {
	if p.running != nil {
		_ = p.signal(syscall.SIGKILL)
	}
}

func (p *pod) passes(asked probe) bool {
	for _, port := range p.Ports {
		if port.Name == asked.HTTPGet.Port {
			request, err := http.NewRequestWithContext(p.Context(), http.MethodGet, "http://"+net.JoinHostPort(p.ip, fmt.Sprint(port.Number))+asked.HTTPGet.Path, nil)
			require.NoError(p, err)
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	return false
}
