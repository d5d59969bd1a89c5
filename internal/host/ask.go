package host

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/calls"
)

// This file turns the host's rarer methods into events.

// asker makes an actor.Asker of a function, which must not block.
type asker func(yes bool, why *tesselv1.Refusal)

func (f asker) Answer(yes bool, why *tesselv1.Refusal) { f(yes, why) }

// yesOrNo is an asker that needs no reason.
type yesOrNo func(bool)

func (f yesOrNo) Answer(yes bool, _ *tesselv1.Refusal) { f(yes) }

// closer is one that only waits.
type closer chan struct{}

func (c closer) Answer(bool, *tesselv1.Refusal) { close(c) }

// Grant offers a key's grant to a subject that is held here; see actor.Grant. It never blocks.
// If it returns true it calls done once, unless the host closes. done must not block.
func (h *Host) Grant(subject, commitment string, first bool, done func(recorded, used bool)) bool {
	t := h.runnerOf(subject)
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(subject)
	if a == nil || t.closed || a.heldBy.Load() != t.Run.Load() {
		return false
	}
	t.post(a, &actor.Grant{Commitment: commitment, First: first, Done: done})
	return true
}

// HandOver gives a subject up by a planned move, pinning it to a host unless to
// is empty. It returns nil once this host does not hold the subject. Actions
// under way finish and report. If ctx ends first, the move still goes on.
func (h *Host) HandOver(ctx context.Context, id, to, reason string) error {
	if to != "" {
		if err := subject.CheckLabel("host", to); err != nil {
			return refusal.New(refusal.Invalid, "%v", err)
		}
	}
	done := make(chan *tesselv1.Refusal, 1)
	refused := h.runnerOf(id).visit(id, actor.HandOver{Asker: asker(func(_ bool, why *tesselv1.Refusal) { done <- why }), To: to, Reason: reason})
	if refused == nil {
		h.runnerOf(id).hurry(id)
		select {
		case refused = <-done:
		case <-ctx.Done():
			return ctx.Err()
		case <-h.Ctx.Done():
			return h.Ctx.Err()
		}
	}
	// A host holds no subject of a kind that it does not run.
	if refused == nil || refusal.Is(refused, refusal.NoHost) {
		return nil
	}
	return refused
}

// HasRequest says whether a request waits on this host, is in its handler, or has a step on its way. done must not block.
func (h *Host) HasRequest(subject, name string, sequence uint64, done func(bool)) {
	if !h.runnerOf(subject).visitIfAwake(subject, actor.HasRequest{Asker: yesOrNo(done), Name: name, Sequence: sequence}) {
		done(false)
	}
}

// AtWork says whether this host has a call of a commitment under way, or is about to. done must not block.
func (h *Host) AtWork(subject, commitment string, done func(bool)) {
	if !h.runnerOf(subject).visitIfAwake(subject, actor.AtWork{Asker: yesOrNo(done), Commitment: commitment}) {
		done(false)
	}
}

// AnyHost asks Config.Inquire about all other hosts at once.
const AnyHost = calls.AnyHost

// StillAtWork reports whether a host that had a release is heard, and has not ended its call.
func (h *Host) StillAtWork(ctx context.Context, ask *pb.AskAtWork) bool {
	return h.runnerOf(ask.Subject).calls.StillAtWork(ctx, ask)
}

// Hear has a tractor's subject record an outside report that was given on board. It is dropped if the subject is lost first.
func (h *Host) Hear(subject string, report *tesselv1.Report) {
	_ = h.runnerOf(subject).visit(subject, actor.Heard{Report: report})
}

// Resume makes a subject look again for commitments to release.
func (h *Host) Resume(subject string) { _ = h.runnerOf(subject).visit(subject, actor.Resume{}) }

// EndRun gives up the run that has a subject's shard, as if the shard had
// fenced it, and returns the next. Once it returns, the old run starts nothing.
func (h *Host) EndRun(subject string) (next uint64) {
	t, done := h.runnerOf(subject), make(chan struct{})
	t.EndRun(t.Run.Load())
	if t.visit(subject, actor.Ping{Asker: closer(done)}) == nil {
		base.Await(h.Ctx, done)
	}
	return t.Run.Load()
}
