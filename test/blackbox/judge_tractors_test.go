//go:build long && linux

package blackbox

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// step names an entry of a tractor's own chain.
type step struct {
	run, position uint64
	tag           string
}

func stepOf(e *pb.Entry) step { return step{e.GetRun(), e.GetPosition(), tagOf(e)} }

func (j *judgement) tractors() {
	rejected := map[step]bool{}
	for subject, end := range j.Endings {
		j.neverMerged(subject, end)
		for _, r := range end.Rejected {
			rejected[stepOf(r.Entry)] = true
			j.holds(nameOf(subject) == rough || nameOf(subject) == forgetful, "cuts and docking reject nothing", "%s: %v", subject, r)
		}
	}
	for tag, tries := range j.attempts {
		subject := j.Requests[tag].Subject
		for _, a := range tries {
			if r := a.Receipt; r.ProvisionalRun != 0 && r.Status != pb.Status_REJECTED || r.Status == pb.Status_PROVISIONAL {
				s := step{r.ProvisionalRun, r.Position, tag}
				kept := stepOf(j.at(subject, r.Position).GetEntry()) == s || rejected[s] || j.diskLostAfter(a.Via, a.Start)
				j.holds(kept && a.Via == nameOf(subject), "a provisional step is saved or listed as rejected", "%v", a)
			}
		}
		listed := slices.ContainsFunc(j.Endings[subject].Rejected, func(r *pb.RejectedStep) bool { return tagOf(r.Entry) == tag })
		j.verdict(tries, listed)
	}
	j.withdrawals()
}

func (j *judgement) diskLostAfter(tractor string, t time.Duration) bool {
	return slices.ContainsFunc(j.Faults, func(f fault) bool {
		return f.Target == tractor && (f.Kind == oldDisk || f.Kind == emptyDisk) && f.End > t
	})
}

// verdict checks that a request is not said to be rejected once it is known to be saved, and
// that it is in the journal only if another attempt than the rejected one may have put it there.
// listed says that a step of the request is among the rejected ones.
func (j *judgement) verdict(tries []attempt, listed bool) {
	steps, provisional, refuted, saved, late := 0, false, false, false, false
	for _, a := range tries {
		// A tractor that loses its subject refuses those who still wait, and their steps are rejected.
		// That cannot excuse a verdict on a provisional step from before, or this attempt would have got its result.
		lost := !provisional && a.Receipt.Refusal.GetCode() == "moving" && a.Via == nameOf(j.Requests[a.Tag].Subject) &&
			(listed || j.diskLostAfter(a.Via, a.Start))
		if a.Verb == send && (!retryable(a.Receipt) || lost) {
			steps++
		}
		if a.Receipt.Status == pb.Status_REJECTED {
			refuted, late = true, late || saved
		}
		provisional = provisional || a.Receipt.ProvisionalRun != 0
		saved = saved || a.Receipt.Status == pb.Status_SAVED
	}
	j.holds(!late && (!refuted || steps > 1 || len(j.handled[tries[0].Tag]) == 0), "a verdict of rejected is true", "%v", tries)
}

func TestWhichVerdictsOfRejectedAreTrueOfARequestInTheJournal(t *testing.T) {
	const tag, subject = "tag", "yard/desk/" + rough
	answer := func(v verb, receipt *pb.Receipt) attempt {
		return attempt{Tag: tag, Via: rough, Verb: v, Receipt: receipt}
	}
	var (
		provisional = answer(send, &pb.Receipt{Status: pb.Status_PROVISIONAL, ProvisionalRun: 1})
		lost        = answer(send, &pb.Receipt{Status: pb.Status_REFUSED, Refusal: &pb.Refusal{Code: "moving", RetryAfterMs: 10}})
		rejected    = answer(lookUp, &pb.Receipt{Status: pb.Status_REJECTED})
		saved       = answer(send, &pb.Receipt{Status: pb.Status_SAVED})
	)
	listed := true
	isTrue := func(tries ...attempt) bool {
		j := &judgement{
			record: &record{Requests: map[string]request{tag: {Subject: subject}}},
			broken: map[rule][]string{}, applied: map[rule]parts{}, handled: map[string][]*pb.Entry{tag: {{}}},
		}
		j.verdict(tries, listed)
		return len(j.broken) == 0
	}
	require.True(t, isTrue(provisional, rejected, saved))
	require.True(t, isTrue(lost, rejected, saved))
	require.False(t, isTrue(provisional, rejected))
	require.False(t, isTrue(provisional, lost, rejected))
	require.False(t, isTrue(lost, saved, rejected))
	listed = false
	require.False(t, isTrue(lost, rejected, saved), "no step of it was rejected")
}

// withdrawals checks that a stream takes back a provisional entry before it gives another in its place.
func (j *judgement) withdrawals() {
	shown := map[int64]map[uint64]string{}
	for _, r := range j.Reads {
		if shown[r.Stream] == nil || r.Withdrawn {
			shown[r.Stream] = map[uint64]string{}
		}
		for _, l := range slices.Concat(r.Links, r.Provisional) {
			hash, seen := shown[r.Stream][l.Position]
			j.holds(!seen || hash == l.Hash, "a provisional entry is confirmed or withdrawn", "%v in %+v", l, r)
		}
		for _, l := range r.Provisional {
			shown[r.Stream][l.Position] = l.Hash
		}
	}
}

func (j *judgement) neverMerged(subject string, end ending) {
	for _, r := range end.Rejected {
		j.holds(!slices.Equal(j.at(subject, r.Entry.Position).GetHash(), r.Hash), "a rejected step is never merged", "%s: %v", subject, r)
	}
}

// undoubted checks what was released to the gentle tractor, which never stops and so always has the crane's answer.
func (j *judgement) undoubted(id string, h *history) {
	if nameOf(h.subject) != gentle || len(h.doubts) == 0 {
		return
	}
	journal := j.Endings[h.subject].Journal
	onTractor := slices.ContainsFunc(journal, func(e *pb.JournalEntry) bool {
		return slices.Contains(h.doubts, e.Entry.Epoch) && e.Entry.Begin.GetHost().GetName() == gentle
	})
	q := j.Requests[tagOf(h.opening)]
	j.holds(!onTractor || q.Order == nil || q.Order.Target != office.Crane || !q.Order.Conduct.answers(), "cuts and docking put nothing in doubt", "%s %+v", id, h)
}
