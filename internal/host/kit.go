package host

import (
	"time"

	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/host/executor"
)

// kit is what a goroutine lends to each subject whose turn it runs.
type kit struct {
	host  *Host
	draft decide.Draft
	// drafted is the draft's flight, until that takes off.
	drafted *flight
	// input is the one that answers for the handler which is running.
	input kind.Input
	// now is for the turn's first step, and zero once that has used it.
	now time.Time
	// steps counts those that it began, and began is when the latest did, if that is timed.
	steps uint32
	began time.Time
	// slowFor is how long the turn's slow steps have taken.
	slowFor time.Duration
	// replies are not yet delivered, and answered is the weight of their requests.
	replies  reply.Buffer
	answered int64
	// starting has the attempts that were launched, and that the executor does not have yet.
	starting []*attempt
	turnover turnover
}

func (h *Host) takeKit() *kit {
	if spare, ok := h.kits.Get().(*kit); ok {
		return spare
	}
	return &kit{host: h}
}

// deliver runs without the table's lock, and before any handler, which may take long.
func (k *kit) deliver() {
	if k.turnover != (turnover{}) {
		k.host.settling.add(k.turnover)
		k.turnover = turnover{}
	}
	if k.replies.Len() > 0 {
		k.host.queued.Add(-k.answered)
		k.answered = 0
		k.replies.Flush()
	}
	if len(k.starting) > 0 {
		executor.Start(k.starting)
		clear(k.starting)
		k.starting = k.starting[:0]
	}
}

// stepTime is the wall time of a step.
func (k *kit) stepTime() time.Time {
	now := k.now
	if k.now = (time.Time{}); now.IsZero() {
		return k.host.Clock.Now()
	}
	return now
}
