package shard

import (
	"strings"

	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// mostAwaited bounds the commitments that are read to learn what a subject needs.
const mostAwaited = 64

// Need says why a subject has work pending.
type Need struct {
	HasInbox bool
	// Awaits is zero unless all that the subject can do is to call that one destination.
	Awaits Destination
}

// Destination is one of an action's.
type Destination struct{ Action, Name string }

// ReadNeeds gives subjects their needs.
func ReadNeeds(tables Reader, subjects []*PendingSubject) error {
	return guard(func() {
		v := viewOf(tables)
		for _, p := range subjects {
			p.Need = *v.need(v.subjectRow(p.Subject))
		}
	})
}

// CachedNeed is the need of a subject that is in memory, and otherwise nil.
func (m *Machine) CachedNeed(subject string) (need *Need) {
	m.fromMemory(unreadable{}, func() { need = m.need(m.head(subject)) })
	return need
}

func (v *view) need(h *head) *Need {
	need := &Need{HasInbox: h.InboxItems > 0}
	if need.HasInbox || h.rare().PinnedTo != "" || h.UnsettledItems > mostAwaited || v.authority(h).Holder != nil {
		return need
	}
	var first *Destination
	v.commitments.unsettled(h, func(row *commitment.Record) bool {
		c := row.Commitment
		to := Destination{strings.Clone(c.Promise.GetAction()), strings.Clone(c.Promise.GetDestination())}
		if !commitment.Waiting.Has(c) || c.CancelRequested || c.EchoMs != 0 || commitment.HasTerms(c.Promise) || first != nil && to != *first {
			first = nil
			return false
		}
		first = &to
		return true
	})
	if first != nil {
		need.Awaits = *first
	}
	return need
}
