package kinds

import (
	"context"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// Action is the means to carry out one sort of commitment.
type Action struct {
	kind.Performer
	// Names has its present one first, and then its aliases.
	Names               []string
	Repeat              tesselv1.Repeat
	Checks              bool
	ReportWithin        time.Duration
	CallPool, CheckPool *executor.Pool
	mayCall             func() error
	System              kind.System
	stopper             kind.Stopper
	// StopSlots is nil unless it Stops.
	StopSlots *StopSlots
}

// Do calls the performer, unless the host may call none.
func (action *Action) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if why := action.barred(); why != nil {
		return kind.Result{Ending: kind.NotSent, Reason: why.Error()}
	}
	return action.Performer.Do(ctx, c)
}

// Check asks the performer, unless the host may not, or the call went to another system.
func (action *Action) Check(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if why := action.barred(); why != nil {
		return kind.Result{Reason: why.Error()}
	}
	if why := RivalOf(c, &action.System); why != "" {
		return kind.Result{Reason: "it is not asked: " + why}
	}
	return action.Performer.Check(ctx, c)
}

func (action *Action) barred() error {
	if action.mayCall == nil {
		return nil
	}
	return action.mayCall()
}

// RivalOf is "" unless a commitment's system and this host's both have names, and they differ.
func RivalOf(c *tesselv1.Commitment, system *kind.System) string {
	if c.System == "" || system.Name == "" || c.System == system.Name || c.Promise.Repeat == tesselv1.Repeat_HARMLESS || c.Promise.LooksUp != "" {
		return ""
	}
	return fmt.Sprintf("the call went to the system %q, and this host calls %q", c.System, system.Name)
}
