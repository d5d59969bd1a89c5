//go:build long && linux

package blackbox

import (
	"slices"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// evidence is what the crane and the operator know of the commitments.
type evidence struct {
	// calls and ruled go by a commitment's id, and claims and closed by key.
	calls         map[string][]call
	claims        map[string]int
	closed, ruled map[string]bool
}

func (j *judgement) evidence(histories map[string]*history) evidence {
	known := evidence{map[string][]call{}, map[string]int{}, map[string]bool{}, map[string]bool{}}
	for _, c := range j.Calls {
		known.calls[c.ID] = append(known.calls[c.ID], c)
	}
	for id, h := range histories {
		known.claims[h.key(id)]++
	}
	for _, key := range j.Closed {
		known.closed[key] = true
	}
	for _, r := range j.Rulings {
		known.ruled[r.ID] = true
	}
	return known
}

func (e evidence) effects(id string) (count int) {
	for _, c := range e.calls[id] {
		if c.Acted {
			count++
		}
	}
	return count
}

const atMostOnce = "an action runs at most once for each key"

func (j *judgement) actions(histories map[string]*history) {
	j.calls(histories)
	known := j.evidence(histories)
	for id, h := range histories {
		effects, basis := known.effects(id), h.settlement.GetBasis()
		j.holds(effects <= 1 || h.promise.Action == office.Sensor, atMostOnce, "%+v", known.calls[id])
		started := slices.ContainsFunc(known.calls[id], func(c call) bool { return c.Key == h.key(id) && c.Status != tryLater })
		truthful := !settled(h.state) || (effects > 0) == (h.state == pb.CommitmentState_FULFILLED) && (basis != pb.Basis_UNSTARTED || !started)
		j.holds(truthful, "a settlement is what the crane did", "%s %+v, and %+v", id, h, known.calls[id])
		for _, k := range h.spent {
			used := slices.ContainsFunc(known.calls[id], func(c call) bool { return c.Key == k.OldKey && c.Acted })
			j.holds(!used && (k.Basis != pb.Basis_LOOKUP || known.closed[k.OldKey]), "a fresh key needs proof", "%v after %+v", k, known.calls[id])
		}
		j.kept(id, h, known)
		j.holds(basis != pb.Basis_RULING || h.settlement.By == j.Signer, "a ruling bears its maker's name", "%s %+v", id, h)
		j.undoubted(id, h)
	}
	j.rulings(histories)
}

func (j *judgement) calls(histories map[string]*history) {
	byKey := map[string][]call{}
	for _, c := range j.Calls {
		h := histories[c.ID]
		saved := h != nil && h.releases[release{c.Key, c.Epoch}] && h.subject == c.Subject && h.promise.Action == c.Target && string(h.promise.Data) == c.Body
		// A release that was taken back can have had no effect.
		stands := saved && (!c.Acted || h.repeatable() || h.release.GetEpoch() == c.Epoch && h.key(c.ID) == c.Key)
		j.holds(stands, "an action is that of a saved release", "%+v for %+v", c, h)
		for _, earlier := range byKey[c.Key] {
			// A key is not used up by a call that the crane says it did not act on.
			free := earlier.Status == tryLater || earlier.Status == refusedForGood && earlier.ID != c.ID
			j.holds(free || earlier.ID == c.ID && saved && h.repeatable(), atMostOnce, "%+v and %+v", earlier, c)
		}
		byKey[c.Key] = append(byKey[c.Key], c)
	}
}

// kept checks that a commitment was given up only for a reason that the docs name, and that the rest took effect.
func (j *judgement) kept(id string, h *history, known evidence) {
	order := j.Requests[tagOf(h.opening)].Order
	if order == nil { // Its step was rejected.
		return
	}
	key, chosen, asked, declined := h.key(id), h.promise.Key != "", slices.Contains(j.Cancels, id), order.Conduct == decline
	refused := slices.ContainsFunc(known.calls[id], func(c call) bool { return c.Key == key && c.Status == refusedForGood })
	wanted := true
	switch basis := h.settlement.GetBasis(); {
	case basis == pb.Basis_RULING:
		wanted = known.ruled[id]
	case h.state != pb.CommitmentState_CANCELLED:
	case basis == pb.Basis_UNSTARTED:
		wanted = asked || known.claims[key] > 1
	case basis == pb.Basis_LOOKUP:
		wanted = asked && known.closed[key]
	case basis == pb.Basis_KEY_CLOSED:
		wanted = chosen && known.closed[key]
	default: // A call that met a key which Tessel's own check had closed was not refused for good.
		wanted = refused && (declined || chosen || asked || known.ruled[id])
	}
	j.holds(wanted, "nothing is given up unasked", "%s %+v after %+v", id, h, known.calls[id])
	if !chosen && !asked && !declined && !known.ruled[id] {
		finished := h.state == pb.CommitmentState_FULFILLED || order.Conduct == jam && !h.repeatable()
		j.holds(finished && known.effects(id) > 0, "what is owed is done, with no person", "%s %+v after %+v", id, h, known.calls[id])
	}
}
