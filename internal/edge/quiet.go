package edge

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const quietCause = "an earlier run may still start an action: this tractor was taken over, or has a new or copied disk, or cannot identify its hardware, or its site has abandoned servers"

func (l *ledger) setQuiet(ms uint64) {
	span := time.Duration(ms) * time.Millisecond
	// A server's lease is over at once, and not worth a line.
	if l.quiet() == 0 && span > quietPoll {
		l.Log.Warn("this tractor starts no action for now", "cause", quietCause, "until", l.Env.Clock.Now().Add(span))
	}
	l.quietUntil = l.Env.Clock.Uptime() + span
}

// quiet is for how much longer the tractor starts no action.
func (l *ledger) quiet() time.Duration { return max(l.quietUntil-l.Env.Clock.Uptime(), 0) }

func (l *ledger) actionWait() *tesselv1.ActionWait {
	span := l.quiet()
	if span == 0 {
		return nil
	}
	return &tesselv1.ActionWait{Cause: quietCause, RemainingMs: uint64(span.Milliseconds()), Until: timestamppb.New(l.Env.Clock.Now().Add(span))}
}
