package audit

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

const mailPoll = 500 * time.Millisecond

// post is what a journal shows of messages and timers.
type post struct {
	// unheard is the messages that it sent, less those that it applied.
	unheard int
	timers  []string
}

func (p *post) note(entry *tesselv1.Entry) {
	unset := func(name string) {
		p.timers = slices.DeleteFunc(p.timers, func(set string) bool { return set == name })
	}
	p.unheard += len(entry.GetMessages())
	if cause := entry.GetCause(); cause.GetFrom() != "" && cause.Question != nil {
		p.unheard-- // A refusal has no event.
	} else if cause.GetFrom() != "" {
		p.unheard -= len(entry.Events)
	} else if cause != nil && len(entry.Events) > 0 {
		unset(cause.Timer)
	}
	for _, timer := range entry.GetTimers() {
		unset(timer.Name)
		if timer.Due != nil {
			p.timers = append(p.timers, timer.Name)
		}
	}
}

// awaitMail reads on in the journals until they leave no message on its way and
// no timer set. What is left when its time is up, the checker takes for lost.
func (a *Auditor) awaitMail(ctx context.Context) error {
	var involved []uint32
	for _, stream := range a.Cluster.Plan.Streams {
		if stream.Tell > 0 || stream.Timer > 0 {
			involved = slices.Concat(involved, stream.To.AllSubjects(), stream.TellTo)
		}
	}
	slices.Sort(involved)
	involved = slices.Compact(involved)
	for until := time.Now().Add(scenario.Settling); a.mailPending() && time.Now().Before(until) && syncx.Sleep(ctx, mailPoll); {
		if err := a.copyJournals(ctx, involved); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (a *Auditor) mailPending() bool {
	var unheard, timers int
	for _, copied := range a.copies {
		unheard, timers = unheard+copied.post.unheard, timers+len(copied.post.timers)
	}
	return unheard != 0 || timers > 0
}
