package relay

import (
	"bytes"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// uploadOrder keeps a link's evidence from reaching the shard ahead of the steps that it is about.
// The shard denies a sound step that comes too soon, but it takes a report or a rejected step at once, and only once.
type uploadOrder struct {
	// last is the latest upload that had steps. It belongs to the link's receiver.
	last *turn
}

// turn is an upload of steps.
type turn struct {
	mu sync.Mutex
	// untaken is nil once the shard has saved or listed them.
	untaken  *pb.Upload
	answered bool
	behind   []func(taken bool)
}

// pass calls submit, after the answer to the steps before if the upload depends on them. u is nil for any other command.
func (o *uploadOrder) pass(u *pb.Upload, submit func(answered func(*pb.Result))) {
	before, answered := o.last, func(*pb.Result) {}
	if u == nil {
		submit(answered)
		return
	}
	if len(u.Entries) > 0 {
		o.last = &turn{untaken: u}
		answered = o.last.end
	}
	before.then(u, func(taken bool) {
		// A tractor of version 5 anchors all that descends from a rejected step. It sends this again, after the steps before.
		u.Anchored = u.Anchored && taken
		submit(answered)
	})
}

func (t *turn) then(next *pb.Upload, proceed func(taken bool)) {
	if t == nil {
		proceed(true)
		return
	}
	t.mu.Lock()
	depends := t.untaken != nil && dependsOn(next, t.untaken)
	waits := depends && !t.answered
	if waits {
		t.behind = append(t.behind, proceed)
	}
	t.mu.Unlock()
	if !waits {
		proceed(!depends)
	}
}

func (t *turn) end(result *pb.Result) {
	taken := result.GetVerdict() == pb.Verdict_ACCEPTED || result.GetListed()
	t.mu.Lock()
	if taken {
		t.untaken = nil
	}
	behind := t.behind
	t.answered, t.behind = true, nil
	t.mu.Unlock()
	for _, proceed := range behind {
		proceed(taken)
	}
}

// dependsOn is false for steps that are sent again, or that follow a gap in a damaged spool.
func dependsOn(next, before *pb.Upload) bool {
	if len(next.Entries) == 0 {
		return len(next.Reports) > 0
	}
	if !next.Anchored {
		return false
	}
	var tip chain.Hash
	copy(tip[:], before.PreviousHash)
	for _, entry := range before.Entries {
		tip = chain.Next(tip, entry)
	}
	return bytes.Equal(tip[:], next.PreviousHash)
}
