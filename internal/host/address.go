package host

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// A target's address may be changed to another system's during a doubt. That one has never seen the key, so it
// would call the key closed, or carry a repeat out. So a release records where its call goes.

const notWhereItWasSent = "the key is closed at this host's url, but the call went to another; if that is the same system, name it in the target's moved_from"

// sentTo is an address as a release on this host records it.
func (a *incarnation) sentTo(address uint64) uint32 {
	if a.onBoard() {
		return uint32(address) | 1
	}
	return uint32(address) &^ 1
}

// SendsTo implements decide.Host.
func (a *incarnation) SendsTo(c *tesselv1.Commitment) uint32 {
	if address := a.kind.actions[c.Promise.Action].address; address != 0 && c.Promise.Repeat != tesselv1.Repeat_HARMLESS {
		return a.sentTo(address)
	}
	return 0
}

// sentElsewhere compares no tractor's address with a server's, since they may well reach one system by two.
// So may two servers, unless one of them has left the address.
func (a *incarnation) sentElsewhere(c *tesselv1.Commitment, action *action) bool {
	here := a.sentTo(action.address)
	wentTo := func(address uint64) bool { return c.SentTo == a.sentTo(address) }
	if c.SentTo == 0 || c.SentTo&1 != here&1 || wentTo(action.address) || wentTo(action.formerAddress) {
		return false
	}
	return a.table.host.hasLeft == nil || a.table.host.hasLeft(wentTo)
}

// weighCheck takes no other system's word that a call never ran.
func (a *incarnation) weighCheck(c *tesselv1.Commitment, action *action, result kind.Result) *kind.Result {
	if result.Ending == kind.Failed && a.sentElsewhere(c, action) {
		return &kind.Result{Reason: notWhereItWasSent}
	}
	return &result
}
