package child

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// maxLineBytes holds the largest state that has a snapshot, as a JSON string.
	maxLineBytes = 4 * limits.SnapshotBytes
	startTime    = time.Minute
	watchEvery   = 500 * time.Millisecond
)

var (
	errHung   = errors.New("did not answer")
	errExited = errors.New("exited")
	errKilled = errors.New("was killed")
)

// process is one child, from its start to its death.
type process struct {
	pid         int
	description description
	late        *lateFiles
	// kill ends it, and keeps the first cause that it is given.
	kill context.CancelCauseFunc
	// dead closes once it can do nothing more. diedAt, cause and suspect are set by then.
	dead   chan struct{}
	diedAt time.Time
	cause  error
	// suspect is the oldest call that it did not answer.
	suspect uint64
	heard   atomic.Bool

	// writing keeps the lines in the order of their ids.
	writing sync.Mutex
	in      io.WriteCloser
	lastID  uint64

	mu   sync.Mutex
	open map[uint64]chan *answer
}

// startProcess returns once the child has described itself. It is killed when the tasks stop, or if it is silent for patience.
func startProcess(tasks *syncx.Group, cmd *exec.Cmd, patience time.Duration, late *lateFiles) (*process, error) {
	requests, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	out, answers, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, requests.Close(), in.Close())
	}
	cmd.ExtraFiles = append([]*os.File{requests, answers}, cmd.ExtraFiles...)
	cmd.SysProcAttr, cmd.WaitDelay = attributes(), time.Second
	p, described := &process{in: in, late: late, dead: make(chan struct{}), open: map[uint64]chan *answer{}}, make(chan struct{})
	ctx, kill := context.WithCancelCause(tasks.Context())
	p.kill = kill
	run := func(context.Context) { p.run(ctx, cmd, out, described) }
	if !tasks.Go(run) {
		run(ctx) // It ends at once.
	}
	overdue := time.AfterFunc(startTime, func() { p.kill(fmt.Errorf("did not describe itself within %v", startTime)) })
	defer overdue.Stop()
	select {
	case <-described:
		go p.watch(ctx, patience)
		return p, nil
	case <-p.dead:
		return nil, p.cause
	}
}

func (p *process) run(ctx context.Context, cmd *exec.Cmd, out *os.File, described chan<- struct{}) {
	// Linux takes the end of the thread that started a child for the death of its parent.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer close(p.dead)
	defer func() { p.diedAt = time.Now() }()
	defer p.in.Close()
	defer out.Close()
	p.cause = cmd.Start()
	_, _ = cmd.ExtraFiles[0].Close(), cmd.ExtraFiles[1].Close()
	if p.cause != nil {
		return
	}
	p.pid = cmd.Process.Pid
	go func() { p.kill(p.read(out, described)) }()
	<-ctx.Done()
	_, _ = syscall.Kill(-p.pid, syscall.SIGKILL), cmd.Process.Kill() // It may have gone already.
	_ = cmd.Wait()
	if p.cause = context.Cause(ctx); errors.Is(p.cause, errExited) {
		if !cmd.ProcessState.Exited() {
			p.cause = errKilled
		}
		p.cause = fmt.Errorf("%w (%v)", p.cause, cmd.ProcessState)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) > 0 {
		p.suspect = slices.Min(slices.Collect(maps.Keys(p.open)))
	}
}

// read passes on the child's lines, and believes none after one that is wrong.
func (p *process) read(out *os.File, described chan<- struct{}) error {
	lines := bufio.NewScanner(out)
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	for first := true; lines.Scan(); first = false {
		var err error
		if !first {
			err = p.deliver(lines.Bytes())
		} else if err = json.Unmarshal(lines.Bytes(), &p.description); err == nil {
			close(described)
		}
		if errors.Is(err, errChanged) {
			return err
		} else if err != nil {
			return fmt.Errorf("wrote %.60q, which breaks the protocol: %w", lines.Bytes(), err)
		}
		p.heard.Store(true)
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("could not be read: %w", err)
	}
	return errExited
}

func (p *process) deliver(line []byte) error {
	got := new(answer)
	if err := json.Unmarshal(line, got); err != nil {
		return err
	}
	if err := p.late.add(got.Loaded); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case p.open[got.ID] <- got:
	default:
		return errors.New("no call waits for it")
	}
	if !got.WantsLease {
		delete(p.open, got.ID)
	}
	return nil
}

// watch counts its own looks, so that a freeze of the host is not held against the child.
func (p *process) watch(ctx context.Context, patience time.Duration) {
	for silence := time.Duration(0); syncx.Sleep(ctx, watchEvery); {
		switch silence += watchEvery; {
		case p.heard.Swap(false):
			silence = 0
		case silence == watchEvery:
			go p.begin(&request{Op: opPing}) // The pipe may be full.
		case silence > patience:
			p.kill(fmt.Errorf("%w for %v", errHung, patience))
		}
	}
}

// begin gives a request its id, and sends it.
func (p *process) begin(r *request) <-chan *answer {
	answers := make(chan *answer, 2) // One question about the lease, and the end.
	p.writing.Lock()
	defer p.writing.Unlock()
	p.lastID++
	r.ID = p.lastID
	p.mu.Lock()
	p.open[r.ID] = answers
	p.mu.Unlock()
	p.write(r)
	return answers
}

// tell sends a line about a call that has begun.
func (p *process) tell(r *request) {
	p.writing.Lock()
	defer p.writing.Unlock()
	p.write(r)
}

func (p *process) write(r *request) {
	lines := json.NewEncoder(p.in)
	if lines.SetEscapeHTML(false); lines.Encode(r) != nil {
		p.kill(errExited)
	}
}

// call returns nil if the child dies first.
func (p *process) call(r *request) *answer {
	answers := p.begin(r)
	select {
	case got := <-answers:
		return got
	case <-p.dead:
		return lastWords(answers)
	}
}

// lastWords returns the answer that a dead child had given, or nil.
func lastWords(answers <-chan *answer) (last *answer) {
	for len(answers) > 0 {
		if got := <-answers; !got.WantsLease {
			last = got
		}
	}
	return last
}

func (p *process) isDead() bool {
	select {
	case <-p.dead:
		return true
	default:
		return false
	}
}

func (p *process) close() {
	p.kill(nil)
	<-p.dead
}
