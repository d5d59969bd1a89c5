package checker

import (
	"math"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

// written is a step as an entry has it.
type written struct {
	*tesselv1.Entry
	id     record.StepID
	events record.Tally
	opened []string
	// plain counts those of them that have no terms.
	plain int
}

func (w *written) fact() Fact {
	return found("the journal has %v at position %d in epoch %d, with %d event(s), %d commitment(s) and result %08x",
		w.id, w.Position, w.Epoch, w.events.Count, len(w.opened), w.result())
}

func (w *written) result() uint32 { return record.ResultOf(w.Request.GetData(), w.opened) }

func (s *subject) indexBareSteps() {
	for id, st := range s.steps() {
		if st.events > 0 || st.is(commits) {
			continue
		}
		for a := range s.answers(id, st) {
			if a.Status == record.Saved || a.Status == record.Provisional && !st.is(rejected) && !s.lostDisk(st) {
				if s.journal.bare == nil {
					s.journal.bare = map[uint64]record.StepID{}
				}
				s.journal.bare[a.Position] = id
			}
		}
	}
}

// checkStep ties an entry to the request that it answers, if any.
func (s *subject) checkStep(e *tesselv1.Entry) {
	j := &s.journal
	w, tagged, ok := s.readStep(e)
	if refused := e.Request.GetRefusal(); refused != nil {
		if j.refusals == nil {
			j.refusals = map[uint64]refusal{}
		}
		j.refusals[e.Position] = refusal{code: strings.Clone(refused.Code), id: strings.Clone(when(e.Request.Id.GetSequence() == 0, e.Request.Id.GetName()))}
		if tagged {
			s.broke(SavedOnce, "an entry both refuses a request and carries it out", w.fact())
		}
		return
	}
	if !tagged && e.Request != nil {
		w.id, tagged = j.bare[e.Position]
	}
	if tagged {
		s.checkReply(e)
	}
	switch {
	case !ok:
		s.broke(SavedOnce, "an entry holds something that nobody sent", found("the events and commitments at position %d are not all of one step", e.Position))
	case !tagged:
	case w.id.Stream == record.HistoryStream:
		s.checkHistoryStep(&w)
	default:
		s.checkSentStep(&w)
	}
}

// readStep adds an entry's events to the subject's tally. ok says that all its tags agree.
func (s *subject) readStep(e *tesselv1.Entry) (w written, tagged, ok bool) {
	w.Entry, ok = e, true
	tag := func(data []byte) {
		id, valid := record.Tag(data)
		ok = ok && valid && (!tagged || id == w.id)
		w.id, tagged = id, true
	}
	for _, event := range e.Events {
		tag(event.Data)
		w.events.Add(event.Data)
		s.journal.tally.Add(event.Data)
	}
	for _, change := range e.Commitments {
		// An outcome handler may owe a long action again, which is no caller's step.
		if promise := change.GetOpen(); promise != nil && (promise.Action != record.LongAction || e.Request != nil) {
			tag(promise.Data)
			w.opened = append(w.opened, change.Id)
			w.plain += int(count(!termsOf(promise).hasTerms() && promise.Action != record.LongAction))
		}
	}
	return w, tagged, ok
}

func (s *subject) checkSentStep(w *written) {
	st := s.sent(w.id)
	if st == nil {
		s.nobodySent(w)
		return
	}
	if st.entry != 0 {
		s.broke(SavedOnce, "a step is in the journal twice", s.story(w.id, st, found("the journal has %v at position %d", w.id, st.entry), w.fact())...)
		return
	}
	st.entry = uint32(min(max(w.Position, 1), math.MaxUint32))
	if st.is(onboard) {
		st.acked = min(st.acked, s.syncedAt(w.Position))
	}
	s.checkFenceHeld(w, st)
	s.checkMail(w)
	if promise, problem := s.judgeWritten(w, st); problem != "" {
		s.broke(promise, problem, s.story(w.id, st, w.fact())...)
	}
}

func (s *subject) nobodySent(w *written) {
	if !s.checker.gaps {
		s.broke(SavedOnce, "a journal holds a step that nobody sent to it", w.fact())
	}
}

// judgeWritten compares an entry with what its caller sent and was told.
func (s *subject) judgeWritten(w *written, st *step) (Promise, string) {
	switch {
	case uint64(st.events) != w.events.Count || st.content != uint32(w.events.Hash):
		return SavedOnce, "a step's events differ from those that were sent"
	case st.is(commits) && w.plain == 0:
		return Commitments, "a step was saved without its commitment"
	case w.plain > 1 || !st.is(commits) && len(w.opened) > 0:
		return Commitments, "a step opened a commitment that nobody asked for"
	}
	var here, provisionalElsewhere bool
	twin := s.hasRejectedTwin(w, st)
	for a := range s.answers(w.id, st) {
		same := a.Position == w.Position && a.Epoch == w.Epoch && (!twin || a.Status == record.Saved)
		switch {
		case a.Status == record.Refused:
			return SavedOnce, "a request that was refused for good is in the journal"
		case a.Status == record.Rejected && same:
			return Provisional, "a step that was reported as rejected is in the journal"
		case a.Status == record.Rejected:
			provisionalElsewhere = provisionalElsewhere || a.Position != 0
		case same && a.Result != w.result():
			return TrueResults, "a caller's result differs from the journal's"
		case same:
			here = true
		case a.Status == record.Provisional:
			provisionalElsewhere = true
		default:
			return s.misplaced(w, st)
		}
	}
	return s.judgeProvisional(st, here, provisionalElsewhere)
}

// hasRejectedTwin reports whether only other runs' entries for the step were rejected at this position
// and epoch. A tractor on an old disk uses both again, and a retry may then meet them by chance.
func (s *subject) hasRejectedTwin(w *written, st *step) (twin bool) {
	for a := range s.answers(w.id, st) {
		if a.Code == record.Listed && a.Position == w.Position && a.Epoch == w.Epoch {
			if twin = a.Result != uint32(w.Run); !twin {
				break
			}
		}
	}
	return twin
}

func (s *subject) misplaced(w *written, st *step) (Promise, string) {
	for a := range s.answers(w.id, st) {
		if a.Status == record.Saved && a.Position == w.Position && a.Epoch == w.Epoch {
			return TrueResults, "a repeated request got another result than the first"
		}
	}
	return SavedOnce, "a step is not at the position and epoch that were acknowledged"
}

// judgeProvisional is for a step that is in the journal. here says that a
// receipt named its entry, and elsewhere that a provisional one named another.
// After a rejection or a lost disk, a repeat may rightly have run afresh.
func (s *subject) judgeProvisional(st *step, here, elsewhere bool) (Promise, string) {
	switch {
	case st.is(rejected) && here && !elsewhere && st.is(receiptProvisional):
		return Provisional, "a step that was reported as rejected is in the journal"
	case !elsewhere:
	case !here && !st.is(uncertain|queued|orphaned):
		return OneWriter, "a provisional step was merged into the journal at another position or epoch"
	case !st.is(rejected) && !s.lostDisk(st):
		return Provisional, "a provisional receipt was neither kept to nor withdrawn"
	}
	return "", ""
}

// concludeSteps judges the steps that the whole journal does not have.
func (s *subject) concludeSteps() {
	s.concludeSyncs()
	s.claimHeardRefusals()
	for id, st := range s.steps() {
		if st.entry != 0 {
			continue
		}
		if promise, problem := s.judgeAbsent(id, st); problem != "" {
			s.broke(promise, problem, s.story(id, st, found("the journal ends at position %d in epoch %d, without %v", s.journal.position, s.journal.epoch, id))...)
		}
	}
}

func (s *subject) judgeAbsent(id record.StepID, st *step) (Promise, string) {
	var refusedInJournal bool
	for a := range s.answers(id, st) {
		switch {
		case a.Status == record.Saved:
			return SavedOnce, "an acknowledged step is not in the journal"
		case a.Status != record.Refused || a.Position == 0:
		case s.journal.refusals[a.Position].answers(&a):
			refusedInJournal = true
		case !st.is(onboard): // a tractor's refusal may itself have been provisional
			return TrueResults, "a refusal is not in the journal at the position that it gave"
		}
	}
	switch c := s.checker; {
	case c.gaps || !c.audited:
	case st.is(provisional) && !st.is(rejected) && !s.lostDisk(st):
		return Provisional, "a provisional step was neither saved nor reported as rejected"
	// A request leaves the inbox by an entry, so a bare "not found" is no refusal.
	// A caller that died on board could not learn which entry refused its request.
	case st.is(queued) && !refusedInJournal && (!st.is(orphaned) || !s.claimRefusal(id)):
		return Answered, "a queued request neither ran nor was refused"
	case !st.is(heard | orphaned | rejected):
		return Answered, "a request was never answered, though its connection did not fail"
	}
	return "", ""
}

// claimHeardRefusals marks the refusals that reached their callers.
func (s *subject) claimHeardRefusals() {
	if len(s.journal.refusals) == 0 {
		return
	}
	// A refusal on board may have been rejected, and its position used again, so those come last.
	for _, last := range []bool{false, true} {
		for id, st := range s.steps() {
			for _, a := range s.rare[id] {
				if entry := s.journal.refusals[a.Position]; st.is(onboard) == last && entry.answers(&a) {
					entry.claimed, entry.heardBy = true, &id
					s.journal.refusals[a.Position] = entry
				}
			}
		}
	}
}

// answers reports whether this entry can be the one that a caller was told of. An entry refuses one step.
func (r refusal) answers(a *record.Answer) bool {
	return a.Status == record.Refused && r.code != "" && r.code == a.Code && (r.id == "" || r.id == a.Step.String()) && (r.heardBy == nil || *r.heardBy == a.Step)
}

// fate says why the journal lacks a step.
func (s *subject) fate(id record.StepID, st *step) string {
	var refused string
	for a := range s.answers(id, st) {
		if s.journal.refusals[a.Position].answers(&a) {
			return when(a.Code != expired, "refused in the journal as ") + a.Code
		} else if a.Status == record.Refused {
			refused = "refused as " + a.Code
		}
	}
	switch {
	case refused != "":
		return refused
	case st.is(rejected):
		return "rejected"
	case st.is(provisional) && s.lostDisk(st):
		return "lost with a tractor's disk"
	case st.is(orphaned):
		return "left by a killed caller"
	case st.is(toldOffline) && !st.is(queued):
		return "refused as offline until given up"
	}
	return "given up"
}

// claimRefusal finds the refusal that a dead caller missed: one with its
// step's id, or else one that has no chosen id and is no other step's.
func (s *subject) claimRefusal(id record.StepID) bool {
	name, spare := id.String(), uint64(0)
	for position, entry := range s.journal.refusals {
		if entry.id == name {
			return true
		}
		if entry.id == "" && !entry.claimed {
			spare = position
		}
	}
	if spare != 0 {
		s.journal.refusals[spare] = refusal{code: s.journal.refusals[spare].code, claimed: true}
	}
	return spare != 0
}
