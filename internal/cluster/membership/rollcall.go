package membership

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// rollCalls are the roll calls under way, by nonce.
type rollCalls struct {
	mu   sync.Mutex
	open map[uint64]*rollCall
}

type rollCall struct {
	missing  map[string]bool
	complete chan struct{}
}

// CallRoll returns a view that is no older than the call, with the processes in
// it that had not answered when ctx ended. A plain view may not yet show a crash.
func (r *Roster) CallRoll(ctx context.Context) (_ *View, missing []string) {
	nonce, call := rand.Uint64(), &rollCall{missing: map[string]bool{}, complete: make(chan struct{})}
	r.calls.mu.Lock()
	r.calls.open[nonce] = call
	for name, member := range r.View().Heard {
		if name != r.cfg.Name && !member.Guest {
			call.missing[name] = true
			r.cfg.Mesh.Send(name, RollCallChannel, binary.LittleEndian.AppendUint64(nil, nonce))
		}
	}
	if len(call.missing) == 0 {
		close(call.complete)
	}
	r.calls.mu.Unlock()
	select {
	case <-call.complete:
	case <-ctx.Done():
	}
	r.Announce(func(*pb.Presence) {})
	r.calls.mu.Lock()
	defer r.calls.mu.Unlock()
	delete(r.calls.open, nonce)
	return r.View(), slices.Sorted(maps.Keys(call.missing))
}

func (r *Roster) answerRollCalls() {
	r.calls.open = map[uint64]*rollCall{}
	r.cfg.Mesh.Handle(RollCallChannel, func(from string, nonce []byte) { r.cfg.Mesh.Send(from, PresentChannel, nonce) })
	r.cfg.Mesh.Handle(PresentChannel, func(from string, frame []byte) {
		var nonce uint64
		if _, err := binary.Decode(frame, binary.LittleEndian, &nonce); err != nil {
			return
		}
		r.calls.mu.Lock()
		defer r.calls.mu.Unlock()
		if call := r.calls.open[nonce]; call != nil && call.missing[from] {
			if delete(call.missing, from); len(call.missing) == 0 {
				close(call.complete)
			}
		}
	})
}
