package actor

import (
	"cmp"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

// triesUnsaved is how many tries of a kept release are not worth a setback.
const triesUnsaved = 7

// keepRelease reports whether an attempt whose call was not sent is tried again.
func (a *Subject) keepRelease(at *attempt, result kind.Result) bool {
	if !at.Again(result.RetryAfter) {
		return false
	}
	if result.RetryAfter > calls.BriefWait || worthSaving(at.Tries, triesUnsaved) {
		a.noteSetback(at.Commitment.Id, at.setback)
	}
	a.ready.push(at)
	return true
}

// EarlierWait implements decide.Host. The doubt that a power cut leaves takes the wait along to the subject's next host.
func (a *Subject) EarlierWait(promise *tesselv1.Promise) *timestamppb.Timestamp {
	if p := &a.shard.Policy; p.Starter != nil {
		action := cmp.Or(a.Kind.Actions[promise.Action], &kinds.Action{Names: []string{promise.Action}})
		if until, found := calls.EarlierWait(action, p, promise.Destination); found && until.After(p.SiteTime()) {
			return timestamppb.New(until)
		}
	}
	return nil
}

// reportEarlierWaits is for a tractor that has rebooted in a lane. It may be taken over before it records that doubt.
func (a *Subject) reportEarlierWaits() {
	if !a.onBoard() {
		return
	}
	for _, c := range a.view.Owed(commitment.Released.Has) {
		if until := a.EarlierWait(c.Promise); until != nil && c.Release.Run != a.run {
			a.post(commitment.FromWait(c.Id, until))
		}
	}
}
