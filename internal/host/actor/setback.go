package actor

import (
	"math/bits"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/host/calls"
)

// A hand-back or a doubt says why its call failed, and what wait was asked for. A check that decides nothing, and a call whose
// release a tractor keeps, change no phase. So they are saved as setbacks, for operators and for the subject's next host.

// setback is one that is yet to be saved.
type setback struct {
	failure   string
	notBefore *timestamppb.Timestamp
}

// worthSaving spaces setbacks at gaps that double, since a reason may differ each time, as by a port's number.
func worthSaving(failures, unsaved int) bool {
	return failures%(unsaved+1) == 0 && bits.OnesCount(uint(failures/(unsaved+1))) == 1
}

func (a *Subject) noteSetback(id string, news setback) {
	if news.failure == "" {
		return
	}
	if a.unsavedSetbacks == nil {
		a.unsavedSetbacks = map[string]setback{}
	}
	a.unsavedSetbacks[id], a.tasksDue = news, true
}

// draftSetbacks leaves them in memory while a tractor is offline, where they would only fill its disk.
func (a *Subject) draftSetbacks() {
	if a.unsavedSetbacks == nil || !a.shard.Policy.MayRelease() {
		return
	}
	for _, c := range a.view.Owed((commitment.Released | commitment.InDoubt).Has) {
		if len(a.draft.Step().Entry.Commitments) >= stepReleases {
			return
		}
		if news, found := a.unsavedSetbacks[c.Id]; found && news.addsTo(commitment.WithoutMisdatedWait(c, a.SiteTime(a.shard.Clock.Now()))) {
			a.draft.Setback(c.Id, news.failure, news.notBefore)
		}
	}
	a.unsavedSetbacks = nil
}

func (s setback) addsTo(c *tesselv1.Commitment) bool {
	later := s.notBefore != nil && (c.NotBefore == nil || s.notBefore.AsTime().Sub(c.NotBefore.AsTime()) > calls.BriefWait)
	return later || s.failure != c.LastFailure
}

// askedToWait reports whether a commitment's target has asked this host or an earlier one for no call yet, and if so arranges to look again.
func (a *Subject) askedToWait(c *tesselv1.Commitment) bool {
	if c.NotBefore == nil {
		return false
	}
	left := calls.LeftOfWait(c.NotBefore.AsTime(), a.SiteTime(a.shard.Clock.Now()))
	if left > 0 {
		a.setAlarm(a.uptime() + left)
	}
	return left > 0
}
