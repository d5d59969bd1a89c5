//go:build long && linux

package blackbox

import (
	"bytes"
	"slices"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// restoredJournals compares a restored site with the earlier one. That it has all that was saved before the backup
// follows from the ordinary rules, since the record keeps those answers.
func (j *judgement) restoredJournals() {
	lostAny, kept := false, map[string]uint64{}
	for subject, end := range j.Endings {
		earlier, shared := j.Restored.Earlier[subject], 0
		for shared < min(len(earlier.Journal), len(end.Journal)) && bytes.Equal(earlier.Journal[shared].Hash, end.Journal[shared].Hash) {
			shared++
		}
		if shared < len(end.Journal) {
			e := end.Journal[shared].Entry
			j.holds(e.Begin != nil && e.Epoch > earlier.Description.Epoch, "epochs rise through a restore", "%s: %v after epoch %d", subject, e, earlier.Description.Epoch)
		}
		kept[subject] = uint64(shared)
		j.neverMerged(subject, end)
		lost := shared < len(earlier.Journal)
		j.lateCursor(subject, lost)
		lostAny = lostAny || lost
	}
	j.lateCursor(theFeed, lostAny)
	j.restoreReport(kept)
	for tag, entries := range j.handled {
		j.holds(!j.isNew(tag) || entries[0].EchoMs == 0, "a new request is no echo", "%v", entries[0])
	}
	for _, a := range j.Attempts {
		if subject := j.Requests[a.Tag].Subject; a.Start > j.Restored.At && a.Via == nameOf(subject) {
			j.receiptOnBoard(subject, a)
		}
	}
}

// receiptOnBoard checks that a step from before the restore, even one that is called provisional, is in the restored journal.
func (j *judgement) receiptOnBoard(subject string, a attempt) {
	r := a.Receipt
	if r.Position == 0 || r.Status == pb.Status_REJECTED {
		return
	}
	e := j.at(subject, r.Position).GetEntry()
	kept := tagOf(e) == a.Tag && e.GetEpoch() == r.Epoch
	j.holds(kept || r.Epoch > j.Restored.Earlier[subject].Description.Epoch, "a tractor gives no receipt from the lost history", "%v, and the journal has %v", a, e)
}

// isNew reports whether a request was first sent to the restored site.
func (j *judgement) isNew(tag string) bool {
	return len(j.attempts[tag]) > 0 && j.attempts[tag][0].Start > j.Restored.At
}

func (j *judgement) lateCursor(name string, pastTheBackup bool) {
	code := j.Restored.LateCursors[name]
	j.holds(code == "wrong_cursor" && pastTheBackup || code == "" && !pastTheBackup, "a cursor past the backup is refused", "%s: %q", name, code)
}

// inherited reports whether a restored site has a commitment from the earlier one, or by an echo of it.
func (r *record) inherited(h *history) bool {
	return r.Restored != nil && (h.opening.EchoMs > 0 || h.opening.Epoch <= r.Restored.Earlier[h.subject].Description.Epoch)
}

// rejectedByRestore reports whether only the restored site rejected a step. Its commitments are then not listed.
func (r *record) rejectedByRestore(subject string, step *pb.RejectedStep) bool {
	return r.Restored != nil && !slices.ContainsFunc(r.Restored.Earlier[subject].Rejected, func(s *pb.RejectedStep) bool { return bytes.Equal(s.Hash, step.Hash) })
}

// restoredActions judges by the request behind each call, since a restored site may owe the same work under another id.
func (j *judgement) restoredActions(histories map[string]*history) {
	isNew, actedOn := map[string]bool{}, map[string]bool{}
	for tag, q := range j.Requests {
		if q.Order != nil {
			isNew[q.body()] = j.isNew(tag)
		}
	}
	for _, c := range j.Calls {
		repeat := isNew[c.Body] && actedOn[c.Body] && (c.Target != office.Ledger || c.Acted)
		j.holds(c.At < j.Restored.At || c.Target == office.Sensor || isNew[c.Body] && !repeat, "a restored site starts only new work", "%+v", c)
		if c.Acted {
			actedOn[c.Body], actedOn[c.Key], actedOn[c.ID] = true, true, true
		}
	}
	known := j.evidence(histories)
	for id, h := range histories {
		if h.opening != nil && !j.inherited(h) {
			j.kept(id, h, known)
		}
		work := string(h.promise.Data)
		if h.promise.Action == office.Sensor && h.opening != nil {
			j.holds(settled(h.state) || h.unwanted, "harmless work starts again after a restore", "%s %+v", id, h)
		}
		if h.opening == nil { // Its step was rejected, so its request may have been sent again.
			work = id
		}
		truthful := h.state == pb.CommitmentState_FULFILLED && (actedOn[work] || actedOn[h.key(id)]) || h.state == pb.CommitmentState_CANCELLED && !actedOn[work]
		j.holds(truthful || !settled(h.state), "a restored site settles truthfully", "%s %+v", id, h)
	}
}
