package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Two rescues at once would each force some groups, and begin two histories. So a rescue first takes the turn of every server that it will ask.

const (
	// turnLife frees a turn whose rescue has died. It outlasts the rounds of one that has not.
	turnLife = 5 * roundTime
	// endTime bounds the wait for servers to free a turn.
	endTime = time.Second
)

var errAnotherRescue = refusal.New(refusal.WrongState, "another abandon command is under way; wait for it, and see what tessel status says then")

// turn says which rescue a server takes part in.
type turn struct {
	mu     sync.Mutex
	rescue uint64
	until  time.Duration
	// working counts the asks that it has yet to answer. They keep the turn, though their rescue may have ended.
	working int
}

// enter reports whether the ask's rescue has the turn. If so, leave must follow.
func (t *turn) enter(ask *pb.Rescue, now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ask.TakesTurn && t.working == 0 && now >= t.until {
		t.rescue, t.until = ask.Turn, now+turnLife
	}
	if t.rescue != ask.Turn {
		return false
	}
	if t.working++; ask.EndsTurn {
		t.until = 0
	}
	return true
}

func (t *turn) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.working--
}

// takeTurns goes by the servers' names, so that one of several rescues gets through.
func (r *Rescuer) takeTurns(ctx context.Context, rescue uint64, servers []string) error {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	for _, server := range slices.Sorted(slices.Values(servers)) {
		switch report := r.ask(ctx, server, &pb.Rescue{Turn: rescue, TakesTurn: true}); {
		case report == nil:
			return refusal.New(refusal.Unavailable, "%s did not answer, and nothing was changed", server)
		case report.OutOfTurn:
			return errAnotherRescue
		}
	}
	return nil
}

func (r *Rescuer) endTurns(ctx context.Context, rescue uint64, servers []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTime)
	defer cancel()
	asks := map[string]*pb.Rescue{}
	for _, server := range servers {
		asks[server] = &pb.Rescue{Turn: rescue, EndsTurn: true}
	}
	r.askAll(ctx, asks)
}
