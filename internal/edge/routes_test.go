package edge_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// hearing follows one piece of evidence that a drive has ended.
type hearing struct {
	*tractor
	puppet *puppet
	id     string
	// first is the drive's first call.
	first question
	// says is how the evidence has it end.
	says tesselv1.CommitmentState
}

func (h *hearing) result() kind.Result {
	if h.says == fulfilled {
		return kind.Result{Ending: kind.Done}
	}
	return kind.Result{Ending: kind.Failed, Reason: "stuck"}
}

func (h *hearing) otherwise() tesselv1.CommitmentState { return fulfilled + cancelled - h.says }

// report allows for the refusal of one that contradicts a settlement.
func (h *hearing) report(to *client.Client, state tesselv1.CommitmentState) {
	var err error
	if state == fulfilled {
		_, err = to.ReportDone(h.ctx, h.first.token, nil)
	} else {
		_, err = to.ReportFailed(h.ctx, h.first.token, "stuck")
	}
	require.True(h.T, err == nil || refusal.Is(err, refusal.WrongState), err)
}

// An evidenceSort leaves the call under way, or else in doubt, and returns how to give the evidence.
type evidenceSort func(*hearing) (give func())

func (h *hearing) doubt() {
	h.first.answer <- kind.Result{}
	h.awaitState(h.id, inDoubt)
}

var evidenceSorts = map[string]evidenceSort{
	"answer": func(h *hearing) func() { return func() { h.first.answer <- h.result() } },
	"check": func(h *hearing) func() {
		h.doubt()
		check := <-h.puppet.checks
		return func() { check.answer <- h.result() }
	},
	"early report": func(h *hearing) func() { return func() { h.report(h.client, h.says) } },
	"report": func(h *hearing) func() {
		h.doubt()
		return func() { h.report(h.client, h.says) }
	},
	"early report on board": func(h *hearing) func() { return func() { h.report(h.onBoard(), h.says) } },
	"report on board": func(h *hearing) func() {
		h.doubt()
		return func() { h.report(h.onBoard(), h.says) }
	},
}

// These are what the site is told before the evidence reaches it.
var evidenceStates = map[string]func(*hearing){
	"as it was":          func(*hearing) {},
	"accepted":           func(h *hearing) { h.told(h.client.ReportWorking(h.ctx, h.first.token, "")) },
	"reported otherwise": func(h *hearing) { h.report(h.client, h.otherwise()) },
	"ruled otherwise": func(h *hearing) {
		h.awaitState(h.id, inDoubt)
		_, err := h.client.API().ResolveCommitment(h.ctx, &tesselv1.ResolveCommitmentRequest{Subject: h.subject, Id: h.id, State: h.otherwise(), By: "kim", Reason: "seen"})
		require.NoError(h.T, err)
	},
}

// An evidenceRoute lists what happens, in order. The subject starts on a tractor if the first word says so.
var evidenceRoutes = []string{
	"server state give",
	"server takeover state give",
	"server state takeover give",
	"server state retire give",
	"tractor state give",
	"tractor dock state give",
	"tractor dock cut state give heal",
	"tractor dock state retire give",
	"tractor cut give state heal",
	"tractor cut give reboot state heal",
	"tractor cut give takeover state heal",
	"tractor cut give takeover state retire heal",
	"tractor takeover state give",
}

func (h *hearing) retire() {
	h.await("it retires", func() bool {
		_, err := h.client.Send(h.ctx, &tesselv1.SendRequest{Subject: h.subject, Command: "append.proto", Data: pb.Encode(&tesselv1.Append{Retire: true})})
		return err == nil
	})
}

// canHappen is false without a tractor to report on, a doubt to rule on, or a settlement to retire after.
func canHappen(sort, route, state string) bool {
	before, _, _ := strings.Cut(route, "state")
	underWay := (sort == "answer" || strings.HasPrefix(sort, "early")) && !strings.Contains(before, "takeover")
	if strings.HasSuffix(sort, "report") && strings.Contains(before, "give") && (state == "accepted" || state == "ruled otherwise") {
		return false // The site has the report by then.
	}
	return (strings.HasPrefix(route, "tractor") || !strings.HasSuffix(sort, "on board")) &&
		(!underWay || state != "ruled otherwise") &&
		(!strings.Contains(route, "retire") || strings.HasSuffix(state, "otherwise"))
}

func followEvidence(t *testing.T, sort, route, state string, says tesselv1.CommitmentState) {
	inPuppetsYard(t, func(_ *testing.T, y *yard, p *puppet) {
		h := &hearing{tractor: y.park("t1"), puppet: p, says: says}
		if strings.HasPrefix(route, "tractor") {
			h.start().awaitHolding()
		}
		// A closed key cancels only if it was chosen.
		h.id = h.call("owe", &tesselv1.Call{Target: "drive", Key: "k"}).Commitments[0]
		h.first = <-p.calls
		acts := map[string]func(){
			"give": evidenceSorts[sort](h), "state": func() { evidenceStates[state](h) },
			"takeover": h.takeOver, "retire": h.retire, "dock": h.dock, "cut": h.goOffline, "heal": h.heal, "reboot": h.reboot,
		}
		for _, act := range strings.Fields(route)[1:] {
			acts[act]()
			time.Sleep(time.Second)
		}
		h.await("the evidence settles the drive, or shows against its settlement", func() bool {
			c := h.commitment(h.id)
			// A ruling that waits for a tractor yields to what that has settled meanwhile.
			yields := state == "ruled otherwise" && strings.HasPrefix(route, "tractor cut") && !strings.Contains(route, "takeover")
			if yields || !strings.HasSuffix(state, "otherwise") {
				return c.GetState() == says
			}
			return c.GetContradiction() != nil && c.Contradiction.State != c.State && strings.Contains(y.warnings(), "contradict")
		})
	})
}

func TestNoEvidenceIsLostByAnyRoute(t *testing.T) {
	t.Parallel()
	var cases int
	for _, sort := range slices.Sorted(maps.Keys(evidenceSorts)) {
		for _, route := range evidenceRoutes {
			for _, state := range slices.Sorted(maps.Keys(evidenceStates)) {
				for _, says := range []tesselv1.CommitmentState{fulfilled, cancelled} {
					if !canHappen(sort, route, state) {
						continue
					}
					if cases++; cases%evidenceStride == 0 {
						t.Run(sort+"/"+route+"/"+state+"/"+says.String(), func(t *testing.T) { followEvidence(t, sort, route, state, says) })
					}
				}
			}
		}
	}
}
