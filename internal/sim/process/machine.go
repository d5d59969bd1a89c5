package process

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/nemesis"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const (
	// pipePatience is how long a process may leave its pipe full.
	pipePatience = 10 * time.Second
	// freezeTime lets the system calls of a process that was just paused finish.
	freezeTime = 50 * time.Millisecond
	leavePoll  = 5 * time.Millisecond
)

// machine is a child process that faults can strike: a server, or a crew of tractors.
type machine struct {
	process *devcluster.Process
	dir     string
	// program is asked at each start. It gives "" for the running executable.
	program func() string
	// listen, if set, is given the pipe on which each life reports, and closes it.
	listen func(life int, reports *os.File)
	// throttling runs while the process is short of CPU.
	throttling *syncx.Group

	mu sync.Mutex
	// pipe is nil while the process is meant to be down.
	pipe     *os.File
	paused   bool
	lives    int
	steering steering
}

func newMachine(name, dir, logs string, fixed setup) (*machine, error) {
	s := &machine{dir: dir, program: func() string { return "" }, steering: steering{Conditions: map[string]nemesis.Conditions{}}}
	s.process = &devcluster.Process{Name: name, Args: []string{ChildCommand, dir}, LogPath: filepath.Join(logs, name+".log")}
	text, err := json.Marshal(fixed)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return nil, err
	}
	return s, os.WriteFile(s.path(setupFile), text, 0o600)
}

// ChooseProgram has a machine of a fleet run another build of tessel-sim, which is chosen at each start. It comes before the first.
func ChooseProgram(of nemesis.Machine, program func() string) {
	of.(interface{ choose(func() string) }).choose(program)
}

func (s *machine) choose(program func() string) { s.program = program }

func (s *machine) path(name string) string { return filepath.Join(s.dir, name) }

func (s *machine) Start(disk scenario.Disk) error {
	if err := s.changeDisk(disk); err != nil {
		return fmt.Errorf("the %s disk of %s: %w", disk, s.process.Name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	orders, pipe, err := os.Pipe()
	if err != nil {
		return err
	}
	defer orders.Close()
	var extra []*os.File
	s.steering.Leave = false
	if s.steering.Life = s.lives; s.listen != nil {
		reports, theirs, err := os.Pipe()
		if err != nil {
			return errors.Join(err, pipe.Close())
		}
		defer theirs.Close()
		extra = append(extra, theirs)
		go s.listen(s.lives, reports)
	}
	s.process.Prepare = func(cmd *exec.Cmd) {
		cmd.Path, cmd.Stdin, cmd.ExtraFiles = cmp.Or(s.program(), cmd.Path), orders, extra
	}
	if err := s.process.Start(); err != nil {
		return errors.Join(err, pipe.Close())
	}
	s.pipe = pipe
	s.lives++
	return s.steer()
}

// changeDisk also gives the machine a new boot, unless only its process died.
func (s *machine) changeDisk(disk scenario.Disk) error {
	if disk != scenario.DiskSame {
		if err := os.WriteFile(s.path(bootFile), []byte(rand.Text()), 0o600); err != nil {
			return err
		}
	}
	switch disk {
	case scenario.DiskSynced:
		if _, err := os.Stat(s.path(undoDir)); errors.Is(err, os.ErrNotExist) {
			return nil // It has not written yet.
		}
		return fault.LoseUnflushed(s.path(undoDir))
	case scenario.DiskOld, scenario.DiskEmpty:
		if err := errors.Join(os.RemoveAll(s.path(dataDir)), os.RemoveAll(s.path(undoDir))); err != nil || disk == scenario.DiskEmpty {
			return err
		}
		return os.CopyFS(s.path(dataDir), os.DirFS(s.path(oldDir)))
	}
	return nil
}

func (s *machine) KeepDisk() error {
	time.Sleep(freezeTime)
	return os.CopyFS(s.path(oldDir), os.DirFS(s.path(dataDir)))
}

func (s *machine) Kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pipe == nil {
		return
	}
	s.process.Kill()
	s.pipe.Close()
	s.pipe, s.paused = nil, false
}

func (s *machine) SetPaused(paused bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paused = paused; paused {
		return s.process.Freeze()
	}
	return errors.Join(s.process.Thaw(), s.steer())
}

// change edits the steering, and passes it on.
func (s *machine) change(edit func(*steering)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(&s.steering)
	return s.steer()
}

// setCuts passes on the cuts, which are sorted, if they have changed.
func (s *machine) setCuts(links []nemesis.Link) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Equal(links, s.steering.Cuts) {
		return nil
	}
	s.steering.Cuts = links
	return s.steer()
}

// steer tells the process its faults. One that is down or paused is told when it runs again.
func (s *machine) steer() error {
	if s.pipe == nil || s.paused {
		return nil
	}
	return errors.Join(s.pipe.SetWriteDeadline(time.Now().Add(pipePatience)), json.NewEncoder(s.pipe).Encode(s.steering))
}

func (s *machine) Failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pipe == nil || s.process.Running() {
		return nil
	}
	// The end of a crash's log is some other goroutine's stack.
	const shown = 3000
	log, _ := os.ReadFile(s.process.LogPath) // Obituary tells if there is none.
	if at := regexp.MustCompile(`(?m)^(panic|fatal error): `).FindIndex(log); at != nil {
		return fmt.Errorf("%s crashed:\n%s", s.process.Name, bytes.TrimSpace(log[at[0]:min(len(log), at[0]+shown)]))
	}
	return s.process.Obituary()
}

// host is a nemesis.Machine: one server or tractor of a process.
type host struct {
	*machine
	name string
}

func (h host) SetConditions(conditions nemesis.Conditions) error {
	return h.change(func(s *steering) { s.Conditions[h.name] = conditions })
}

// server is a host whose use of the machine is measured.
type server struct {
	host
	// used adds up the lives that have ended.
	used record.Usage
}

// SetConditions can throttle, since a server has its process to itself.
func (s *server) SetConditions(conditions nemesis.Conditions) error {
	s.throttle(conditions.Frozen)
	return s.host.SetConditions(conditions)
}

func (s *server) Leave(ctx context.Context) {
	left := s.path(leftFile)
	_ = os.Remove(left) // It is there only after an earlier restart.
	leaving := func() bool {
		_, err := os.Stat(left)
		s.mu.Lock()
		defer s.mu.Unlock()
		return err != nil && s.pipe != nil && s.steering.Leave
	}
	if s.change(func(told *steering) { told.Leave = true }) != nil {
		return // Failure tells of a process that does not listen.
	}
	for leaving() && ctx.Err() == nil {
		syncx.Sleep(ctx, leavePoll)
	}
}

func (s *server) Kill() {
	used := s.Usage()
	s.host.Kill()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used = used
}

func (s *server) Usage() record.Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := s.used
	if life, err := s.process.Usage(); err == nil { // Otherwise it is down, and counted already.
		total.CPU += life.CPU
		total.PeakBytes = max(total.PeakBytes, uint64(life.PeakMemoryBytes))
	}
	return total
}
