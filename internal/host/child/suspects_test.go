package child

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestADeadlyCallLeavesTheActionsChildAndThenRests(t *testing.T) {
	for name, c := range map[string]struct {
		call         func(kind.Performer, context.Context, *tesselv1.Commitment) kind.Result
		sharedDeaths int
		commitments  int
	}{
		"a check":            {kind.Performer.Check, 1, 1},
		"a repeated action":  {kind.Performer.Do, deathsToSuspect, 1},
		"all of one's calls": {kind.Performer.Do, deathsToSuspect, limits.Trials},
	} {
		t.Run(name, func(t *testing.T) {
			app := startFake(t)
			call := func(id int, how string) kind.Result {
				owed := &tesselv1.Commitment{Id: fmt.Sprint(id), Promise: &tesselv1.Promise{Action: "a", Data: []byte(how)}}
				for {
					if result := c.call(app.Kinds()[0].Performers["a"], t.Context(), owed); result.Reason != noActionsChild {
						return result
					}
				}
			}
			sharedDeaths := 0
			for i := range limits.Trials {
				shared := app.actions.await(t.Context(), time.Now().Add(time.Hour))
				require.Contains(t, call(i%c.commitments, "exit").Reason, "exited")
				if shared.isDead() {
					sharedDeaths++
				}
			}
			require.Equal(t, c.sharedDeaths, sharedDeaths)
			if c.commitments == 1 {
				require.Contains(t, call(0, "exit").Reason, "rests")
			}
			require.Equal(t, kind.Done, call(-1, "done").Ending)
		})
	}
}

func TestACallThatKillsAfterItsAnswerLeavesTheActionsChildAndThenRests(t *testing.T) {
	app := startFake(t)
	childOf := func(k *keeper) *process { return k.await(t.Context(), time.Now().Add(time.Hour)) }
	call := func(id, how string) kind.Result {
		return app.Kinds()[0].Performers["a"].Do(t.Context(), &tesselv1.Commitment{Id: id, Promise: &tesselv1.Promise{Action: "a", Data: []byte(how)}})
	}
	callAndKill := func(k *keeper) {
		child := childOf(k)
		require.Equal(t, kind.Result{Ending: kind.NotSent, Data: []byte{}}, call("deadly", "notSent"))
		child.kill(errExited)
		<-child.dead
	}
	callAndKill(app.actions)
	childOf(app.actions)
	call("deadly", "notSent") // Its child lives on, so the count starts again.
	for range deathsToSuspect {
		callAndKill(app.actions)
	}
	for range limits.Trials - deathsToSuspect {
		callAndKill(app.suspects())
	}
	require.Contains(t, call("deadly", "notSent").Reason, "rests")
	childOf(app.actions)
	childOf(app.suspects())
	require.Equal(t, kind.Done, call("sound", "done").Ending)
}

func TestADeadlyRequestKillsTheSharedChildOnce(t *testing.T) {
	app := startFake(t)
	s := app.Kinds()[0].Kind.New()
	require.True(t, refusal.Is(step(s, "exit"), refusal.HandlerFailed))
	require.NoError(t, step(s, "sound"))
	shared := app.handlers.current.Load()
	require.True(t, refusal.Is(step(s, "exit"), refusal.HandlerFailed))
	require.False(t, shared.isDead())
}
