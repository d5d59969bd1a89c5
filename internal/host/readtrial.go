package host

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A read runs the kind's code, which may end the process, and its reader then goes to the next. So it too runs on trial; see trial.go.
// It has a count of its own for each build, since the subject may be well on a holder that has other code, or never encodes it. Only reads rest.

type suspectKey struct{}

// Suspect marks a read's context: an earlier host was lost as it did the same read.
func Suspect(ctx context.Context) context.Context { return context.WithValue(ctx, suspectKey{}, true) }

// readSuspect ends in three zeros, as no other does.
func (h *Host) readSuspect() uint64 { return (chain.Digest("", h.build, nil) | 1) << 3 }

// clearedReads has digests of subjects whose reads have ended well on trial in this process. Unless one is blamed, it needs no
// other: a death in it goes uncounted, but not those that follow. One that is displaced costs only another trial.
type clearedReads [4096]atomic.Uint64

func (c *clearedReads) slot(id string) (_ *atomic.Uint64, digest uint64) {
	digest = chain.Digest(id, "", nil)
	return &c[digest%uint64(len(c))], digest
}

func (c *clearedReads) add(id string) {
	slot, digest := c.slot(id)
	slot.Store(digest)
}

func (c *clearedReads) has(id string) bool {
	slot, digest := c.slot(id)
	return slot.Load() == digest
}

// beginTrial refuses a read that rests. Otherwise end must follow, and say whether the code has run to its end.
func (r *stateRead) beginTrial(ctx context.Context) (end func(cleared bool), _ error) {
	t, h := r.table, r.table.host
	if r.kind.apart {
		return func(bool) {}, nil
	} else if h.provisional != nil {
		return r.beginTrialOnBoard()
	}
	note := &pb.Trial{Subject: r.id, Input: pb.TrialInput_LINGERING_INPUT, Suspect: h.readSuspect()}
	for _, last := range r.image.Trials {
		// A read that hung may have ended its process later, on the trial of an entry, a snapshot or the encoder.
		ofState := last.Suspect == note.Suspect || last.Suspect%2 == 0 && slices.Contains(last.Builds, h.build)
		if last.Input == note.Input && ofState && last.Deaths() >= limits.Trials && !last.TryDue(h.clock.Now()) {
			return nil, r.rests(last.Deaths(), last.NextTry().Sub(h.clock.Now()))
		}
	}
	last := unendedTrialOf(r.image.Trials, note.Input, note.Suspect)
	blamed := r.suspected || h.diedIn != nil && h.diedIn(suspectDigest(r.id, note.Input))
	if last.Deaths() == 0 && !blamed {
		if local := h.localTrial(note); local != nil {
			return func(bool) { local.unmark() }, nil
		} else if h.markSuspect == nil && !r.image.AnotherFell || h.readers.cleared.has(r.id) {
			return func(bool) {}, nil
		}
	}
	note.Id, note.Count, note.Hosts, note.SetAsideUnixMs = rand.Uint64(), last.GetCount()+1, []*tesselv1.Host{h.self}, h.clock.Now().UnixMilli()
	save := func(stage pb.TrialStage) bool {
		saved := make(chan bool, 1)
		t.noteTrial(note, stage, func() { saved <- true })
		return await(ctx, saved)
	}
	end = func(cleared bool) {
		how := pb.TrialStage_TRIAL_WITHDRAWN
		if t.openTrials.Delete(note); cleared {
			how = pb.TrialStage_TRIAL_ENDED
			h.readers.cleared.add(r.id)
		}
		save(how)
	}
	t.openTrials.Store(note, nil)
	if !save(pb.TrialStage_TRIAL_BEGUN) {
		end(false)
		return nil, refusal.New(refusal.Unavailable, "a process has died, so %s is read only on trial, and its shard has not saved that", r.id)
	}
	return end, nil
}

func (r *stateRead) beginTrialOnBoard() (end func(cleared bool), _ error) {
	h := r.table.host
	if h.readers.cleared.has(r.id) {
		return func(bool) {}, nil
	}
	if deaths, left := h.provisional.RestOfCall(h.readSuspect(), 0); left > 0 {
		return nil, r.rests(deaths, left)
	}
	h.provisional.Calling(h.readSuspect())
	return func(cleared bool) {
		if h.provisional.Called(h.readSuspect(), cleared); cleared {
			h.readers.cleared.add(r.id)
		}
	}, nil
}

func (r *stateRead) rests(deaths uint32, left time.Duration) error {
	h := r.table.host
	why := refusal.New(refusal.Stopped, "reading %s is set aside, because a process died %d times in a row while it built that state; this build tries again in %v", r.id, deaths, left.Round(time.Second))
	h.stopped.Note(r.id, why.Reason, h.clock.Uptime())
	return why
}
