// Package devcluster runs a cluster on this machine, as child processes of the
// running executable, and kills, freezes and restarts them.
package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/node/config"
)

// stopGrace is how long a process has to end by itself.
const stopGrace = 10 * time.Second

// Process is a child that can be started again and again. On Linux it dies
// with its parent. Its methods are safe for concurrent use.
type Process struct {
	Name string
	// Args are given to the running executable.
	Args []string
	// Prepare, if set, may change the command, even its program, before each start.
	Prepare func(*exec.Cmd)
	// LogPath is the file that the child's output is appended to.
	LogPath string
	// Cores, if set, are the only ones that the child may use.
	Cores []int

	mu   sync.Mutex
	life *life
}

// life is one run of a Process.
type life struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

// Usage is what one run of a process has consumed.
type Usage struct {
	// CPU includes that of the process's children.
	CPU             time.Duration
	PeakMemoryBytes int64
}

// Start starts the process, which must not be running.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.running() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	l := &life{cmd: exec.Command(executable, p.Args...), ended: make(chan struct{})}
	l.cmd.Stdout, l.cmd.Stderr, l.cmd.SysProcAttr = log, log, childAttributes()
	// Settings meant for the parent must not point a child at other data.
	l.cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, config.EnvPrefix) })
	if p.Prepare != nil {
		p.Prepare(l.cmd)
	}
	started := make(chan error)
	go l.run(p.Cores, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.life = l
	return nil
}

// run keeps a thread for as long as the child lives, because the child takes
// that thread's cores and is killed when that thread ends.
func (l *life) run(cores []int, started chan<- error) {
	runtime.LockOSThread()
	defer close(l.ended)
	err := pinThread(0, cores)
	if err == nil {
		err = l.cmd.Start()
	}
	started <- err
	if err == nil {
		_ = l.cmd.Wait() // Obituary tells how it ended.
	}
}

func (l *life) running() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.ended:
		return false
	default:
		return true
	}
}

func (p *Process) current() *life {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.life
}

// Running reports whether the process is alive, frozen or not.
func (p *Process) Running() bool { return p.current().running() }

// PID is the id of the newest run. The process must have been started.
func (p *Process) PID() int { return p.current().cmd.Process.Pid }

// Kill ends the process without warning, and waits until it is gone.
func (p *Process) Kill() {
	if l := p.current(); l != nil {
		_ = l.cmd.Process.Kill() // It fails only if the process has ended.
		<-l.ended
	}
}

// Stop asks the process to end, and kills it if it does not.
func (p *Process) Stop() {
	if l := p.current(); l != nil && l.cmd.Process.Signal(syscall.SIGTERM) == nil {
		select {
		case <-l.ended:
		case <-time.After(stopGrace):
		}
	}
	p.Kill()
}

// Freeze suspends the process, leaving its connections open, and waits until it has stopped.
func (p *Process) Freeze() error { return p.setFrozen(true) }

// Thaw lets a frozen process go on.
func (p *Process) Thaw() error { return p.setFrozen(false) }

func (p *Process) setFrozen(frozen bool) error {
	l := p.current()
	if !l.running() {
		return fmt.Errorf("%s is not running", p.Name)
	}
	return setFrozen(l.cmd.Process, frozen)
}

// Usage returns what the running process has consumed so far.
func (p *Process) Usage() (Usage, error) {
	if !p.Running() {
		return Usage{}, fmt.Errorf("%s is not running", p.Name)
	}
	return usageOf(p.PID())
}

// Obituary says how the process ended and what it last logged, or is nil while it runs.
func (p *Process) Obituary() error {
	l := p.current()
	if l == nil || l.running() {
		return nil
	}
	const shown = 2000
	log, err := os.ReadFile(p.LogPath)
	tail := strings.TrimSpace(string(log[max(0, len(log)-shown):]))
	return errors.Join(fmt.Errorf("%s ended (%s); its log ends:\n%s", p.Name, l.cmd.ProcessState, tail), err)
}
