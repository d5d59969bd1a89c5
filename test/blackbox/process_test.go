//go:build long && linux

package blackbox

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// process is a server or a tractor. One goroutine at a time starts and stops it.
type process struct {
	site           *site
	name, dir, api string
	args           []string
	subjects       pb.SubjectsClient
	admin          pb.AdminClient

	cmd     *exec.Cmd
	exited  chan struct{}
	stopped *atomic.Bool
	cpu     time.Duration
}

func (s *site) newProcess(name string, args ...string) *process {
	p := &process{site: s, name: name, dir: s.dir + "/" + name, api: s.freeAddress()}
	p.args = slices.Concat(args, []string{"--name", name, "--data-dir", p.dir, "--api-listen", p.api})
	conn, err := grpc.NewClient("passthrough:///"+p.api, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(), grpc.WithDisableRetry(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 5 * time.Second,
			Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 300 * time.Millisecond}}))
	must(err)
	p.subjects, p.admin = pb.NewSubjectsClient(conn), pb.NewAdminClient(conn)
	s.t.Cleanup(func() {
		_ = conn.Close()
		p.kill()
	})
	return p
}

func (p *process) start() {
	log, err := os.OpenFile(p.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(p.site.binary, p.args...)
	cmd.Stderr, cmd.Env = log, []string{"GOMAXPROCS=2"}
	// A group of its own keeps a frozen process from the signals of the shell that started the test.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	exited, stopped := make(chan struct{}), new(atomic.Bool)
	p.cmd, p.exited, p.stopped = cmd, exited, stopped
	go func() {
		defer close(exited)
		err := cmd.Wait()
		p.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		if !stopped.Load() || cmd.ProcessState.ExitCode() > 0 {
			note(p.site.recorder, &p.site.Exits, fmt.Sprintf("%s at %v: %v", p.name, p.site.now(), err))
		}
	}()
}

// signal ignores a process that has ended, which start has already noted.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

func (p *process) askToStop(s syscall.Signal) {
	p.stopped.Store(true)
	p.signal(s)
}

func (p *process) stop(s syscall.Signal) {
	if p.cmd == nil {
		return
	}
	p.askToStop(s)
	<-p.exited
}

func (p *process) kill() { p.stop(syscall.SIGKILL) }

// backUp copies the folder of a stopped process.
func (p *process) backUp() {
	must(os.RemoveAll(p.dir + ".old"))
	must(exec.Command("cp", "-a", p.dir, p.dir+".old").Run())
}

// forget gives a stopped process its last backup, or else an empty disk.
func (p *process) forget(empty bool) {
	must(os.RemoveAll(p.dir))
	if !empty {
		must(exec.Command("cp", "-a", p.dir+".old", p.dir).Run())
	}
}

// must is for failures of the test's own machine, which say nothing about Tessel.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
