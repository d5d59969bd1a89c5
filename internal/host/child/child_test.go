package child

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func startFake(t *testing.T, files ...string) *App {
	t.Parallel()
	self, err := os.Executable()
	require.NoError(t, err)
	dir := t.TempDir()
	for _, name := range files {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	require.NoError(t, os.Symlink(self, filepath.Join(dir, "app")))
	app, err := Start(Config{Path: filepath.Join(dir, "app"), DataDir: dir, Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(app.Close)
	return app
}

// step decides a command and applies it, as a host does for a caller that retries.
func step(s kind.State, command string) error {
	for {
		var out kind.Output
		switch refused := s.Decide(&kind.Input{Command: command, NewID: func() string { return "id" }}, &out); {
		case refused == nil:
			return s.Apply(0, out.Events[0])
		case !out.Undecided:
			return errors.New("a message would be used up")
		case !refusal.Is(refused, refusal.Unavailable):
			return refused
		}
	}
}

func textOf(t *testing.T, s kind.State) string {
	_, data, err := s.Snapshot()
	assert.NoError(t, err)
	return string(show(data))
}

func TestADeadlyHandlerFailsAlone(t *testing.T) {
	for how, code := range map[string]refusal.Code{"exit": refusal.HandlerFailed, "rubbish": refusal.HandlerFailed, "stray": refusal.HandlerFailed, "hang": refusal.HandlerHung} {
		t.Run(how, func(t *testing.T) {
			if how == "hang" {
				longtest.Only(t)
			}
			hosted := startFake(t).Kinds()[0]
			over, end := context.WithCancel(t.Context())
			var bystanders sync.WaitGroup
			for range 4 {
				bystanders.Go(func() {
					for s := hosted.Kind.New(); over.Err() == nil; time.Sleep(time.Millisecond) {
						assert.NoError(t, step(s, "sound"))
					}
				})
			}
			s := hosted.Kind.New()
			err := step(s, how)
			end()
			bystanders.Wait()
			require.True(t, refusal.Is(err, code), err)
			require.NoError(t, step(s, "sound"))
			require.Equal(t, "1", textOf(t, s))
			require.Contains(t, hosted.Trouble(), "of app, ")
		})
	}
}

func TestEventsGoToTheChildTogether(t *testing.T) {
	app := startFake(t)
	s := app.Kinds()[0].Kind.New()
	for range 1000 {
		require.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1}))
	}
	require.NoError(t, step(s, "sound"))
	require.Equal(t, "1001", textOf(t, s))
	calls, err := os.ReadFile(filepath.Join(app.DataDir, "calls"))
	require.NoError(t, err)
	require.Less(t, strings.Count(string(calls), "\n"), 50)

	require.Nil(t, s.Decide(&kind.Input{NewID: func() string { return "id" }}, new(kind.Output)))
	require.Equal(t, "1001", textOf(t, s), "a decision that the host drops changes nothing")
	require.ErrorContains(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 2}), "not version 2")
	require.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1, Data: []byte("exit")}))
	require.True(t, refusal.Is(step(s, "sound"), refusal.Stopped), "a request is not refused for good for an earlier event's sake")
}

func TestADeadlyJournalKillsTheSharedChildOnce(t *testing.T) {
	app := startFake(t)
	build := func(data string) kind.State {
		s := app.Kinds()[0].Kind.New()
		require.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1, Data: []byte(data)}))
		return s
	}
	require.True(t, refusal.Is(step(build("exit"), "sound"), refusal.Stopped))
	require.NoError(t, step(build("sound"), "sound"))
	shared := app.handlers.current.Load()
	for range 2 {
		_, _, err := build("exit").Snapshot()
		require.ErrorContains(t, err, "exited")
		require.True(t, refusal.Is(step(build("exit"), "sound"), refusal.Stopped))
		require.False(t, shared.isDead())
		for key := range app.deadly.known {
			app.deadly.put(key, verdict{}) // Its time is up.
		}
	}
}

func TestASoundJournalWhoseChildrenWereKilledIsSoonTriedAgain(t *testing.T) {
	app := startFake(t, "kills")
	replay := func() error {
		s := app.Kinds()[0].Kind.New()
		assert.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1, Data: []byte("unlucky")}))
		_, _, err := s.Snapshot()
		return err
	}
	require.ErrorContains(t, replay(), "was killed")
	require.NoError(t, os.Remove(filepath.Join(app.DataDir, "kills")))
	require.Eventually(t, func() bool { return replay() == nil }, 40*time.Second, 50*time.Millisecond)
}

func TestAJournalThatAwaitsItsTryAloneIsAlreadySuspected(t *testing.T) {
	app := startFake(t)
	var readers sync.WaitGroup
	for range mostAlone {
		app.alone <- struct{}{}
	}
	r := request{Op: opApply, Events: []event{{Data: "exit"}}}
	key := keyOf(&r)
	readers.Go(func() { _, _ = app.ask(&r) })
	assert.Eventually(t, func() bool {
		_, suspected := app.deadly.get(key)
		return suspected
	}, time.Minute, time.Millisecond)
	<-app.alone
	readers.Wait()
}

func TestEventsThatAChildLeavesAreSentAgain(t *testing.T) {
	s := startFake(t).Kinds()[0].Kind.New()
	for range 100 {
		require.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1, Data: []byte("slow")}))
	}
	var out kind.Output
	require.Nil(t, s.Decide(&kind.Input{NewID: func() string { return "id" }}, &out))
	require.Len(t, out.Events, 1)
	require.NoError(t, s.Apply(0, out.Events[0]))
	require.Equal(t, "101", textOf(t, s))
}

func TestALargeStateHoldsFewEventsBack(t *testing.T) {
	s := startFake(t).Kinds()[0].Kind.New().(*state)
	s.set(strings.Repeat("0", 1<<20))
	for range 100 {
		require.NoError(t, s.Apply(0, &tesselv1.Event{Type: "e", Version: 1}))
	}
	require.Less(t, len(s.held), 64)
}

func TestAnActionThatMayHaveStartedIsNeverCalledUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		beforeLease, afterLease string
		lease                   error
		want                    kind.Ending
	}{
		"done":              {afterLease: "done", want: kind.Done},
		"no lease":          {afterLease: "done", lease: errors.New("lapsed"), want: kind.NotSent},
		"an early death":    {beforeLease: "exit", want: kind.NotSent},
		"a late death":      {afterLease: "exit", want: kind.Unknown},
		"rubbish":           {afterLease: "rubbish", want: kind.Unknown},
		"an unknown ending": {afterLease: "perhaps", want: kind.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			app := startFake(t)
			ctx := kind.WithLease(t.Context(), func(context.Context) error { return c.lease })
			result := app.Kinds()[0].Performers["a"].Do(ctx, &tesselv1.Commitment{Promise: &tesselv1.Promise{Action: "a", Key: c.beforeLease, Data: []byte(c.afterLease)}})
			require.Equal(t, c.want, result.Ending, result.Reason)
			calls, err := os.ReadFile(filepath.Join(app.DataDir, "calls"))
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(calls), "do\n"))
		})
	}
}

func TestAChildThatIsKilledAsItsHostStartsIsStartedAgain(t *testing.T) {
	require.NoError(t, step(startFake(t, "killed once").Kinds()[0].Kind.New(), "sound"))
}

func TestAChildWithOtherCodeEndsItsHost(t *testing.T) {
	app := startFake(t)
	require.NoError(t, os.WriteFile(filepath.Join(app.DataDir, "build"), []byte("2"), 0o600))
	app.handlers.current.Load().close()
	require.ErrorIs(t, <-app.Failed(), errChanged)
}

func TestChildrenKeepTheirFolderLockedUntilTheyDie(t *testing.T) {
	app := startFake(t)
	folder, err := os.Open(app.DataDir)
	require.NoError(t, err)
	defer folder.Close()
	orphan, err := app.spawn("orphan", time.Hour)
	require.NoError(t, err)
	require.NoError(t, app.lock.Close())
	require.ErrorIs(t, syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	app.Close()
	orphan.close()
	require.NoError(t, syscall.Flock(int(folder.Fd()), syscall.LOCK_EX))
}

func TestAWrongDefinitionIsRefused(t *testing.T) {
	for want, d := range map[string]kindDefinition{
		"no gap":         {Events: []form{{Name: "e", Version: 3, Upgrades: []uint32{1}}}},
		"unknown repeat": {Actions: []actionDefinition{{form: form{Name: "a", Version: 1}, Repeat: "always"}}},
		"command's name": {Commands: []string{""}},
	} {
		d.Name, d.Initial, d.Version = "k", "{}", 1
		_, err := (&App{description: &description{Protocol: protocolVersion, Build: "b", Kinds: []kindDefinition{d}}}).define()
		require.ErrorContains(t, err, want)
	}
}

func TestAStateThatHasDroppedAFieldIsRestored(t *testing.T) {
	define := func(initial string) kind.Hosted {
		hosted, err := (&App{description: new(description)}).defineKind(kindDefinition{Name: "k", Initial: initial, Version: 1})
		require.NoError(t, err)
		return hosted
	}
	hosted := define(`{"a":0,"b":null}`)
	s := hosted.Kind.New().(*state)
	s.set(`{"a":1}`)
	_, data, err := s.Snapshot()
	require.NoError(t, err)
	require.JSONEq(t, `{"a":1}`, string(hosted.Show(data)))
	restored, err := hosted.Kind.Restore(1, data)
	require.NoError(t, err)
	require.Equal(t, s.text, restored.(*state).text)

	_, err = define(`{"a":0,"b":null,"c":0}`).Kind.Restore(1, data)
	require.ErrorContains(t, err, "other code")
}

func TestAChildGetsOnlyTheUsualAndTheNamedVariables(t *testing.T) {
	for _, name := range []string{"AWS_SECRET_ACCESS_KEY", "NODE_AUTH_TOKEN", "CRANE_URL", "CRANE_URL_KEY", "GATE_A", "TZ"} {
		t.Setenv(name, "set")
	}
	given := newApp(Config{Path: "/app", Env: []string{"CRANE_URL", "GATE_*"}}).command().Environ()
	require.Contains(t, given[len(given)-1], "CRANE_URL_KEY")
	given = slices.DeleteFunc(given, func(variable string) bool { return !strings.HasSuffix(variable, "=set") })
	require.ElementsMatch(t, []string{"CRANE_URL=set", "GATE_A=set", "TZ=set"}, given)
}
