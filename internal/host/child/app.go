// Package child runs kinds that are written in another language, as child processes of their host.
// A child keeps no state and knows no rule of the runtime. docs/reference/app-protocol.md has what the two say to each other.
package child

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// troubleMemory is how long the status names a child's death.
	troubleMemory = time.Minute
	troubleBytes  = 240
	// orphanWait is how long an earlier host's children may take to die.
	orphanWait = 10 * time.Second
)

// Config says what to run.
type Config struct {
	// Path is that of a TypeScript or JavaScript module, or else of an executable.
	Path string
	// DataDir is the host's, if it has one.
	DataDir string
	// Env names the host's variables that children get, beside the usual ones. A last * stands for any ending.
	Env []string
	Log *slog.Logger
}

// App is an application's children: one for its handlers, and one for its actions, so that a handler's crash puts nothing in doubt.
type App struct {
	Config
	description *description
	// files is a hash of what the app's code may come from.
	files             uint64
	late              lateFiles
	kinds             []kind.Hosted
	handlers, actions *keeper
	// suspects runs the calls that may have killed the actions' child.
	suspects    func() *keeper
	deadlyCalls deadlyCalls
	// alone has a token for each child that runs one suspected call.
	alone chan struct{}
	// asked counts the calls that the handlers' child has, and reading those of readers. slow is about its last answer.
	asked, reading *semaphore.Weighted
	slow           atomic.Bool
	deadly         deadlyRebuilds
	lock           *os.File
	tasks          *syncx.Group
	failed         syncx.Failure
	trouble        atomic.Pointer[trouble]
}

type trouble struct {
	text string
	at   time.Time
}

func newApp(config Config) *App {
	return &App{
		Config: config, tasks: syncx.NewGroup(), failed: syncx.NewFailure(),
		alone: make(chan struct{}, mostAlone), asked: semaphore.NewWeighted(mostAsked), reading: semaphore.NewWeighted(1),
	}
}

// Start returns once the application has described its kinds.
func Start(config Config) (*App, error) {
	a := newApp(config)
	if err := a.start(); err != nil {
		a.Close()
		return nil, fmt.Errorf("the app %s: %w", config.Path, err)
	}
	return a, nil
}

func (a *App) start() (err error) {
	if a.Path, err = filepath.Abs(a.Path); err != nil {
		return err
	}
	resolved, err := filepath.EvalSymlinks(a.Path)
	if err != nil {
		return err
	}
	a.late.folder = filepath.Dir(resolved)
	if a.files, err = hashApp(resolved, isModule(a.Path), a.DataDir); err != nil {
		a.Log.Warn("the app's build is not known, so every other process's snapshots are checked", "error", err)
		a.files = rand.Uint64()
	}
	if err := a.outliveOrphans(); err != nil {
		return err
	}
	if a.handlers, err = a.keep("handlers", handlerPatience); err != nil {
		return err
	}
	if a.kinds, err = a.define(); err != nil {
		return err
	}
	if slices.ContainsFunc(a.kinds, func(k kind.Hosted) bool { return len(k.Performers) > 0 }) {
		a.suspects = a.keepOnDemand("suspected calls", longPatience)
		a.actions, err = a.keep("actions", longPatience)
	}
	return err
}

// outliveOrphans takes a lock on the data folder, which each child inherits. A host tells its site that
// its earlier lifetimes have stopped, so none of their children may be left to start an action.
func (a *App) outliveOrphans() (err error) {
	if a.DataDir == "" {
		return nil
	}
	if err := env.MakeDir(env.Real().FS, a.DataDir, 0o700); err != nil {
		return err
	}
	if a.lock, err = os.Open(a.DataDir); err != nil {
		return err
	}
	for end := time.Now().Add(orphanWait); ; time.Sleep(10 * time.Millisecond) {
		if err := syscall.Flock(int(a.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return nil
		} else if time.Now().After(end) {
			return fmt.Errorf("the data folder %s is in use by another host, or by a child of one: %w", a.DataDir, err)
		}
	}
}

func isModule(path string) bool {
	return slices.Contains([]string{".ts", ".mts", ".js", ".mjs"}, filepath.Ext(path))
}

func (a *App) command() *exec.Cmd {
	cmd := exec.Command(a.Path)
	if isModule(a.Path) {
		cmd = exec.Command("node", "--eval", "import('@tessel-freight/sdk/child')", a.Path)
	}
	if cmd.Dir = filepath.Dir(a.Path); a.lock != nil {
		cmd.ExtraFiles = []*os.File{a.lock}
	}
	cmd.Env = environment(cmd.Environ(), a.Env)
	return cmd
}

var errChanged = errors.New("its code has changed since this host started")

// spawn starts a child. Each must be like the first, since the site has been told what this host reads.
func (a *App) spawn(role string, patience time.Duration) (*process, error) {
	if a.late.changed.Load() {
		return nil, errChanged
	}
	cmd, printed := a.command(), &output{log: a.Log.With("child", role)}
	cmd.Stdout, cmd.Stderr = printed, printed
	p, err := startProcess(a.tasks, cmd, patience, &a.late)
	switch {
	case err != nil && len(printed.first) > 0:
		return nil, fmt.Errorf("%w, and printed:\n%s", err, printed.first)
	case err != nil:
		return nil, err
	case a.description == nil:
		a.description = &p.description
	case !reflect.DeepEqual(a.description, &p.description):
		p.close()
		return nil, errChanged
	}
	return p, nil
}

func (a *App) noteDeath(role string, p *process) {
	a.Log.Error("a child of the app has ended", "child", role, "process", p.pid, "reason", p.cause)
	text := fmt.Sprintf("process %d, for the %s of %s, %v", p.pid, role, filepath.Base(a.Path), p.cause)
	a.trouble.Store(&trouble{refusal.Shorten(text, troubleBytes), time.Now()})
}

func (a *App) recentTrouble() string {
	if last := a.trouble.Load(); last != nil && time.Since(last.at) < troubleMemory {
		return last.text
	}
	return ""
}

// Kinds lists the application's. A nil App has none.
func (a *App) Kinds() []kind.Hosted {
	if a == nil {
		return nil
	}
	return a.kinds
}

// Failed delivers the reason why no child can be started any more. The host should then leave its subjects to others.
func (a *App) Failed() <-chan error {
	if a == nil {
		return nil
	}
	return a.failed
}

// Close kills the children.
func (a *App) Close() {
	if a == nil {
		return
	}
	if a.tasks.Stop(); a.lock != nil {
		_ = a.lock.Close()
	}
}
