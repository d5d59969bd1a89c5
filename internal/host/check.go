package host

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/kind"
)

// finding is what the outside system proved about a commitment in doubt.
type finding struct {
	commitment string
	evidence   *tesselv1.Settlement
}

// startChecks asks the outside system about each commitment in doubt whose time has come.
func (a *incarnation) startChecks() {
	if a.epoch == 0 {
		return
	}
	for _, c := range a.view.Owed(decide.InDoubt) {
		action := a.kind.actions[c.Promise.Action]
		// One that lost its key after a restore must not ask about, or close, the key of another.
		if action == nil || c.AwaitingKey || a.checking[c.Id] || a.quiet() {
			continue
		}
		if _, seen := a.retries[c.Id]; !seen {
			a.delay(c.Id) // A late report may save the question.
			a.firstCheckAt = a.retries[c.Id].at
		}
		if a.delayed(c.Id) || !a.takeSlot(&action.checks) {
			continue
		}
		if a.checking == nil {
			a.checking = map[string]bool{}
		}
		a.checking[c.Id] = true
		a.table.host.goroutines.Go(func() { a.check(action, c) })
	}
}

func (a *incarnation) check(action *action, c *tesselv1.Commitment) {
	h := a.table.host
	ctx, cancel := context.WithTimeout(h.ctx, checkTimeout)
	defer cancel()
	guard(ctx, action.Check, c, func(result kind.Result) {
		action.checks.give(1)
		a.tell(func() { a.checked(c.Id, h.settlement(result, tesselv1.Basis_LOOKUP)) })
	})
}

func (a *incarnation) checked(id string, evidence *tesselv1.Settlement) {
	delete(a.checking, id)
	if a.epoch == 0 {
		return // The next holder asks again.
	}
	a.delay(id)
	if evidence != nil {
		a.findings = append(a.findings, &finding{id, evidence})
	}
}

func (a *incarnation) stepFinding() bool {
	found := a.findings[0]
	c, known := a.commitment(found.commitment)
	if !known {
		return false
	}
	a.findings = a.findings[1:]
	if !decide.InDoubt(c) && !c.GetState().Settled() {
		return true
	}
	f := a.draftStep(found)
	f.finding = found
	if a.draft.Evidence(c, found.evidence); !a.draft.Empty() {
		a.takeOffOwn(f)
	}
	return true
}
