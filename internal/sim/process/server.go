package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tessel-freight/tessel/internal/local"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/sim/timeline"
)

const (
	// pipePatience is how long a server may leave its pipe full.
	pipePatience = 10 * time.Second
	// freezeTime lets the system calls of a process that was just paused finish.
	freezeTime = 50 * time.Millisecond
)

// server is a timeline.Machine that is a child process.
type server struct {
	process *local.Process
	dir     string

	mu sync.Mutex
	// pipe is nil while the server is meant to be down.
	pipe     *os.File
	paused   bool
	steering steering
	// used adds up the lives that have ended.
	used record.Usage
}

func (s *server) path(name string) string { return filepath.Join(s.dir, name) }

func (s *server) Start(disk scenario.Disk) error {
	if err := s.changeDisk(disk); err != nil {
		return fmt.Errorf("the %s disk of %s: %w", disk, s.process.Name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Opening both ends does not wait for the child.
	pipe, err := os.OpenFile(s.path(pipeFile), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if err := s.process.Start(); err != nil {
		return errors.Join(err, pipe.Close())
	}
	s.pipe = pipe
	return s.steer()
}

func (s *server) changeDisk(disk scenario.Disk) error {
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

func (s *server) KeepDisk() error {
	time.Sleep(freezeTime)
	return os.CopyFS(s.path(oldDir), os.DirFS(s.path(dataDir)))
}

func (s *server) Kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pipe == nil {
		return
	}
	s.used = s.usage()
	s.process.Kill()
	s.pipe.Close()
	s.pipe, s.paused = nil, false
}

func (s *server) SetPaused(paused bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paused = paused; paused {
		return s.process.Freeze()
	}
	return errors.Join(s.process.Thaw(), s.steer())
}

func (s *server) SetConditions(conditions timeline.Conditions) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.steering.Conditions = conditions
	return s.steer()
}

// setCuts passes on the cuts that have an end at this server.
func (s *server) setCuts(links []timeline.Link) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	links = slices.DeleteFunc(slices.Clone(links), func(link timeline.Link) bool { return !slices.Contains(link[:], s.process.Name) })
	if len(links)+len(s.steering.Cuts) == 0 {
		return nil
	}
	s.steering.Cuts = links
	return s.steer()
}

// steer tells the process its faults. One that is down or paused is told when it runs again.
func (s *server) steer() error {
	if s.pipe == nil || s.paused {
		return nil
	}
	return errors.Join(s.pipe.SetWriteDeadline(time.Now().Add(pipePatience)), json.NewEncoder(s.pipe).Encode(s.steering))
}

func (s *server) Usage() record.Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage()
}

func (s *server) usage() record.Usage {
	total := s.used
	if life, err := s.process.Usage(); err == nil { // Otherwise it is down, and counted already.
		total.CPU += life.CPU
		total.PeakBytes = max(total.PeakBytes, uint64(life.PeakMemoryBytes))
	}
	return total
}

func (s *server) Failure() error {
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

// prepare makes the server's folder.
func (s *server) prepare(fixed setup) error {
	text, err := json.Marshal(fixed)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(s.path(setupFile), text, 0o600), syscall.Mkfifo(s.path(pipeFile), 0o600))
}
