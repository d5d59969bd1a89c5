package actor

// Grant is the word of a key's shard that a commitment has its key. Through the inbox it
// would take another round, so the leader offers it to its own host first. Its answer says whether a step that records it is saved.
type Grant struct {
	isEvent
	Asker
	Commitment string

	next *Grant
	step InFlight
}

// stepGrant leaves a grant to the inbox if that holds anything, such as a wish to cancel, which must come first.
func (a *Subject) stepGrant() bool {
	if a.grants.empty() {
		return false
	}
	g := a.grants.pop()
	c := a.view.Commitment(g.Commitment)
	if !c.GetAwaitingKey() || c.EchoMs > 0 || a.view.Begins() || a.moreItems || a.wakesRead != a.wakes {
		a.emit(Answer{To: g.Asker})
		return true
	}
	f := a.draftStep(g)
	a.draft.Grant(c.Id)
	a.propose(f)
	return true
}

// declineGrants ends a turn. No grant waits for a later one, since the inbox will do as well.
func (a *Subject) declineGrants() {
	for !a.grants.empty() {
		a.emit(Answer{To: a.grants.pop().Asker})
	}
}

// reportGrant says what became of a step, if it was for a grant.
func (a *Subject) reportGrant(f *InFlight, recorded bool) {
	if g, granting := f.cause.(*Grant); granting {
		a.emit(Answer{To: g.Asker, Yes: recorded})
	}
}
