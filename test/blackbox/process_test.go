//go:build long && linux

package blackbox

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// process is a server, a worker or a tractor on this machine. One goroutine at a time starts and stops it.
type process struct {
	*machine
	name, dir        string
	program, command string
	// front is where peers dial a server, and behind is where it listens for them.
	front, behind string
	env           []string

	cmd     *exec.Cmd
	pid     atomic.Int64
	exited  chan struct{}
	stopped *atomic.Bool
	cpu     time.Duration
}

func (p *process) start() {
	log, err := os.OpenFile(p.dir+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(p.program, p.command, "-c", p.dir+".yaml")
	cmd.Stderr, cmd.Env = log, p.env
	// A group of its own keeps a frozen process from the signals of the shell that started the test.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	exited, stopped := make(chan struct{}), new(atomic.Bool)
	p.cmd, p.exited, p.stopped = cmd, exited, stopped
	p.pid.Store(int64(cmd.Process.Pid))
	closeProxy := p.openProxy()
	go func() {
		defer close(exited)
		err := cmd.Wait()
		closeProxy()
		p.cpu += cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		if !stopped.Load() || cmd.ProcessState.ExitCode() > 0 {
			note(p.recorder, &p.Exits, fmt.Sprintf("%s at %v: %v%s", p.name, p.now(), err, p.crashReport()))
		}
	}()
}

var crashed = regexp.MustCompile(`\n(panic|fatal error): (.*\n){1,24}`)

// crashReport quotes the log, which a run does not keep unless it is asked to.
func (p *process) crashReport() []byte {
	log, _ := os.ReadFile(p.dir + ".log")
	return crashed.Find(log)
}

// openProxy listens only while the server runs, since its peers take a refused connection as proof that it has ended.
func (p *process) openProxy() (shut func()) {
	if p.front == "" {
		return func() {}
	}
	l, err := net.Listen("tcp", p.front)
	must(err)
	go p.network.serve(l, p.name, p.behind, p.dialler)
	return func() { _ = l.Close() }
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
	start := p.now()
	p.askToStop(s)
	if <-p.exited; s == syscall.SIGTERM {
		note(p.recorder, &p.OrderlyStops, fault{p.since(start), "SIGTERM", p.name})
	}
}

func (p *process) kill() { p.stop(syscall.SIGKILL) }

// stopAll ends every process, and logs what they cost.
func (m *machine) stopAll() {
	var cpu time.Duration
	for _, p := range m.processes {
		p.kill()
		cpu += p.cpu
	}
	m.t.Logf("%d processes used %.1f cores", len(m.processes), cpu.Seconds()/m.now().Seconds())
}

// noteDamage looks in the servers' logs, since the check damages no disk.
func (m *machine) noteDamage() {
	for _, n := range m.servers {
		log, err := os.ReadFile(m.processes[n.name].dir + ".log")
		must(err)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, "level=ERROR") && strings.Contains(line, "damaged") {
				note(m.recorder, &m.Damage, line)
			}
		}
	}
}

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
