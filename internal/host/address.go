package host

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
)

// A target's address may be changed to another system's during a doubt. That one has never seen the key, so it
// would call the key closed, or carry a repeat out. So a release records where its call goes, and where it would be checked.

const notWhereItWasSent = "the key is closed at this host's check_url, but the target had another url or check_url for the call; if the system is the same, name that in the target's moved_from"

// markOf is an address as a release on this host records it, or 0 for none.
func (a *incarnation) markOf(address uint64) uint32 {
	switch {
	case address == 0:
		return 0
	case a.onBoard():
		return uint32(address>>32) | 1
	}
	return uint32(address>>32) &^ 1
}

// SendsTo implements decide.Host.
func (a *incarnation) SendsTo(c *tesselv1.Commitment) uint64 {
	if c.Promise.Repeat == tesselv1.Repeat_HARMLESS {
		return 0
	}
	action := a.kind.actions[c.Promise.Action]
	return uint64(a.markOf(action.checkAddress))<<32 | uint64(a.markOf(action.address))
}

// differs compares no tractor's address with a server's, since they may well reach one system by two.
// So may two servers, while each address is known to be one host's own.
func (a *incarnation) differs(then uint32, address, former uint64) bool {
	now, keeps := a.markOf(address), a.table.host.keepsTarget
	if then == 0 || (then&1 == 1) != a.onBoard() || then == now || then == a.markOf(former) {
		return false
	}
	kept := func(mark uint32) bool { return keeps(func(other uint64) bool { return a.markOf(other) == mark }) }
	return keeps == nil || !kept(then) || !kept(now)
}

func (a *incarnation) sentElsewhere(c *tesselv1.Commitment, action *action) bool {
	return a.differs(uint32(c.SentTo), action.address, action.formerAddress)
}

// checkedElsewhere takes it that a system which has moved has taken its check along.
func (a *incarnation) checkedElsewhere(c *tesselv1.Commitment, action *action) bool {
	moved := uint32(c.SentTo) == a.markOf(action.formerAddress) && action.formerAddress != action.address
	return a.sentElsewhere(c, action) || !moved && a.differs(uint32(c.SentTo>>32), action.checkAddress, action.formerAddress)
}

// weighCheck takes no other system's word that a call never ran.
func (a *incarnation) weighCheck(c *tesselv1.Commitment, action *action, result kind.Result) *kind.Result {
	if result.Ending == kind.Failed && a.checkedElsewhere(c, action) {
		return &kind.Result{Reason: notWhereItWasSent}
	}
	return &result
}
