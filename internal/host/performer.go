package host

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A performer can end its process as a handler can, and the next host would check or repeat the same commitment.
// So a host that suspects a subject makes its first such call of each commitment on trial; see trial.go.
// Calls are long, so many are under way at any death, and they cannot be run one at a time. Their subjects are
// therefore not set aside. Only the calls rest, each subject's for a time of its own, which parts the sound from the deadly.

const (
	// A Do may take hours, and so be under way at every kill. Once it has gone on for longAfter, it
	// lingers on a trial with a count of its own, of which excusedLongDeaths do not count.
	longAfter         = 2 * time.Minute
	excusedLongDeaths = 2 * limits.Trials
	// noteTime bounds the wait for a trial's note.
	noteTime = 30 * time.Second
)

// callSort is one of a performer's two functions. Each has its own count, since a sound check may lead to a deadly call.
type callSort string

const (
	doCall    callSort = "Do"
	checkCall callSort = "Check"
)

func (s callSort) suspect(c *tesselv1.Commitment) uint64 {
	return commitmentSuspect(string(s) + " " + c.Id)
}

func longCallSuspect(c *tesselv1.Commitment) uint64 { return commitmentSuspect("long " + c.Id) }

// mayHaveBeenCalled spares a commitment's first call, which has killed nothing yet.
func mayHaveBeenCalled(c *tesselv1.Commitment) bool {
	return c.Doubt != "" || c.Repeats+c.FreshKeys > 0
}

// rests reports whether a call has killed too many processes to be made yet. If so it lists the subject, and arranges to look again.
func (a *incarnation) rests(c *tesselv1.Commitment, sort callSort) bool {
	if !mayHaveBeenCalled(c) {
		return false
	}
	deaths, left := a.restOf(sort.suspect(c))
	if left <= 0 && sort == doCall {
		deaths, left = a.table.lingeringRest(a.id, longCallSuspect(c), excusedLongDeaths)
	}
	if left <= 0 {
		return false
	}
	why := fmt.Sprintf("its process died %d times in a row during a performer's call, so this build puts off the %s of %s", deaths, sort, c.Id)
	if r := a.retries[c.Id]; !r.rested {
		r.rested = true
		a.setRetry(c.Id, r)
		a.table.host.log.Error("a performer rests", "subject", a.id, "reason", why, "left", left)
	}
	a.noteUnperformed(c, why)
	a.setAlarm(a.uptime() + left)
	// A subject that left memory would forget its trials.
	a.firstCheckAt = max(a.firstCheckAt, a.uptime()+left+time.Second)
	return true
}

// restOf gives a call that was under way at a death the longest rest of its subject's, so that many deadly ones cost little more than one.
func (a *incarnation) restOf(suspect uint64) (deaths uint32, left time.Duration) {
	h := a.table.host
	if h.provisional != nil {
		return h.provisional.RestOfCall(suspect, 0)
	}
	if unendedTrialOf(a.unended, pb.TrialInput_PERFORMER_INPUT, suspect).Deaths() == 0 {
		return 0, 0
	}
	stretch := 1 + float64(chain.Digest(a.id, "", nil))/math.MaxUint64
	for _, t := range a.unended {
		if t.Input != pb.TrialInput_PERFORMER_INPUT || t.Deaths() < limits.Trials || !slices.Contains(t.Builds, h.build) {
			continue
		}
		began := time.UnixMilli(t.SetAsideUnixMs)
		if rest := time.Duration(stretch*float64(t.NextTry().Sub(began))) - h.clock.Now().Sub(began).Abs(); rest > left {
			deaths, left = t.Deaths(), rest
		}
	}
	return deaths, left
}

// callTrial covers one call. A nil one is for a call that is not suspected.
type callTrial struct {
	of       *incarnation
	note     *pb.Trial
	finished atomic.Bool
	// local is nil if the note is saved.
	local *trial
	// long is the suspect that a Do becomes after longAfter. It is 0 for a Check, which has no right to take so long.
	long       uint64
	becomeLong *time.Timer
	returned   chan struct{}
}

// trialOfCall runs in the subject's turn.
func (a *incarnation) trialOfCall(c *tesselv1.Commitment, sort callSort) *callTrial {
	h := a.table.host
	if !mayHaveBeenCalled(c) || h.provisional == nil && (a.suspected == 0 || c.OpenedAt > a.inherited) {
		return nil
	}
	suspect := sort.suspect(c)
	firstCheck := sort == checkCall && a.retries[c.Id].unasked && c.Repeats+c.FreshKeys == 0
	if firstCheck || a.clearedCalls[suspect] {
		return nil
	}
	last := unendedTrialOf(a.unended, pb.TrialInput_PERFORMER_INPUT, suspect)
	t := &callTrial{of: a, returned: make(chan struct{}), note: &pb.Trial{
		Subject: a.id, Input: pb.TrialInput_PERFORMER_INPUT, Suspect: suspect,
		Id: rand.Uint64(), Count: last.GetCount() + 1, Hosts: []*tesselv1.Host{h.self}, Builds: h.buildsAfter(last),
	}}
	if sort == doCall {
		t.long = longCallSuspect(c)
	}
	return t
}

// begin reports whether a death would now be counted. Either way, end must follow.
func (t *callTrial) begin(ctx context.Context) (noted bool) {
	if t == nil {
		return true
	}
	table, h := t.of.table, t.of.table.host
	if noted = h.provisional != nil; noted {
		h.provisional.Calling(t.note.Suspect)
	} else if t.beginLocally() {
		noted = t.of.heldBy.Load() != 0
	} else {
		ctx, cancel := context.WithTimeout(ctx, noteTime)
		defer cancel()
		saved := make(chan bool, 1)
		t.note.SetAsideUnixMs = h.clock.Now().UnixMilli()
		table.openTrials.Store(t.note, nil)
		table.noteTrial(t.note, pb.TrialStage_TRIAL_BEGUN, func() { saved <- true })
		noted = await(ctx, saved) && t.of.heldBy.Load() != 0
	}
	t.becomeLong = time.AfterFunc(longAfter, func() {
		if t.long != 0 && h.ctx.Err() == nil {
			table.linger(t.of.id, t.long, t.returned)
			t.finish(true)
		}
	})
	return noted
}

func (t *callTrial) beginLocally() bool {
	if t.note.Count == 1 {
		t.local = t.of.table.host.localTrial(t.note)
	}
	return t.local != nil
}

// end says whether the call was made and has returned. If not, its count stays as it was.
func (t *callTrial) end(returned bool) {
	if t != nil {
		t.becomeLong.Stop()
		close(t.returned)
		t.finish(returned && t.of.table.host.ctx.Err() == nil)
	}
}

func (t *callTrial) finish(cleared bool) {
	if t.finished.Swap(true) {
		return
	}
	a, suspect, how := t.of, t.note.Suspect, pb.TrialStage_TRIAL_WITHDRAWN
	if cleared {
		how = pb.TrialStage_TRIAL_ENDED
		a.tell(func() { a.clearCall(suspect) })
	}
	if p := a.table.host.provisional; p != nil {
		p.Called(suspect, cleared)
	} else if t.local != nil {
		t.local.unmark()
	} else {
		a.table.openTrials.Delete(t.note)
		a.table.noteTrial(t.note, how, func() {})
	}
}

func (a *incarnation) clearCall(suspect uint64) {
	// A subject that is never idle would keep them all. One that is forgotten costs only another trial.
	if a.clearedCalls == nil || len(a.clearedCalls) >= 2*limits.Unsettled {
		a.clearedCalls = map[uint64]bool{}
	}
	a.clearedCalls[suspect] = true
	a.unended = without(a.unended, unendedTrialOf(a.unended, pb.TrialInput_PERFORMER_INPUT, suspect))
}
