package shard

import (
	"cmp"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A handler that kills its process leaves no word of it. So a host that has reason to suspect one saves a
// trial first, and ends it when the handler has returned. The shard only keeps the count; see package host.

// keptHosts bounds a trial's row. Those that it drops count as dead.
const keptHosts = 32

func trialKey(t *pb.Trial) rowKey {
	key := trialTable.of(t.Subject).number(uint64(t.Input))
	if t.Suspect != 0 {
		return key.number(t.Suspect)
	}
	return key
}

func (m *Machine) trial(t *pb.Trial) *tesselv1.Refusal {
	refused := cmp.Or(checkSubject(t.Subject), checkSize("the trial", t.SizeVT(), limits.ReasonBytes))
	for _, build := range t.Builds {
		refused = cmp.Or(refused, checkName("a build", build))
	}
	if refused != nil {
		return refused
	}
	var last *pb.Trial
	if m.mayBeOnTrial(t.Subject) {
		last = read[pb.Trial](m.view, trialKey(t))
	}
	h := m.head(t.Subject)
	h.excuse(last)
	same := last != nil && last.Id == t.Id
	withdrawn := t.Stage == pb.TrialStage_TRIAL_WITHDRAWN && same && last.Count == t.Count
	own := len(last.GetHosts()) - 1
	// Code that a move left behind runs beside its next try, and neither host knows of the other's trial. So these go by host.
	if t.Input == pb.TrialInput_LINGERING_INPUT && len(t.Hosts) == 1 && m.follows(lingeringIsTriedByHost) {
		own = slices.IndexFunc(last.GetHosts(), func(host *tesselv1.Host) bool { return host.GetBoot() == t.Hosts[0].GetBoot() })
		if withdrawn = t.Stage == pb.TrialStage_TRIAL_WITHDRAWN && own >= 0; own < 0 {
			t.Count = last.GetCount() + 1
		}
	}
	switch {
	case h.Retired && (t.Input != pb.TrialInput_LINGERING_INPUT || !m.follows(retiredStatesStayReadable)): // Its host learns that from its step.
	case t.Stage == pb.TrialStage_TRIAL_BEGUN && !same:
		isNew := last == nil
		if isNew && t.Suspect != 0 {
			last = read[pb.Trial](m.view, trialKey(&pb.Trial{Subject: t.Subject, Input: t.Input}))
		}
		if t.Count != last.GetCount()+1 {
			return wrongState("%s has had %d trials that did not end", t.Subject, last.GetCount())
		}
		t.InboxFloor, t.Hosts, t.Marking = h.InboxFloor, latest(last.GetHosts(), t.Hosts), latest(last.GetMarking(), t.Marking)
		m.write(trialKey(t), t)
		if isNew {
			m.memo.trialsOf(t.Subject).Add(1)
		}
	case t.Stage == pb.TrialStage_TRIAL_ENDED && last != nil, withdrawn && last.Count <= 1:
		// Even if another host has begun one since: that counted this one as a death, and it was none.
		m.endTrial(t)
	case withdrawn:
		if last.Count--; own >= 0 {
			last.Hosts = slices.Delete(last.Hosts, own, own+1)
		}
		m.write(trialKey(t), last)
	case t.Stage == pb.TrialStage_TRIAL_SET_ASIDE && same && min(last.Count, t.Deaths()) >= limits.Trials:
		last.Stage, last.Count, last.Hosts = t.Stage, t.Deaths(), nil
		last.Marking, last.Alibis = nil, nil
		if m.follows(settingAsideIsTimed) {
			last.SetAsideUnixMs = t.SetAsideUnixMs
		}
		m.write(trialKey(t), last)
	}
	return nil
}

func (m *Machine) endTrial(t *pb.Trial) {
	m.remove(trialKey(t))
	m.memo.trialsOf(t.Subject).Add(-1)
}

func latest[T any](earlier, added []T) []T {
	all := slices.Concat(earlier, added)
	return all[max(len(all)-keptHosts, 0):]
}

// excuse does not count a trial in which the inbox moved on. If an item does kill its hosts, it is soon the first. t may be nil.
func (h *head) excuse(t *pb.Trial) {
	if t != nil && t.Input == pb.TrialInput_INBOX_INPUT && t.Stage == pb.TrialStage_TRIAL_BEGUN && t.InboxFloor != h.InboxFloor {
		t.Count, t.Hosts = t.Count-1, t.Hosts[:max(len(t.Hosts)-1, 0)]
	}
}

func (v *view) trials(subject string) (trials []*pb.Trial) {
	if !v.mayBeOnTrial(subject) {
		return nil
	}
	v.scanUnder(trialTable.of(subject), func(_, value []byte) bool {
		trials = append(trials, decode[pb.Trial](value))
		return true
	})
	return trials
}

// setAside returns the trial for which a subject is set aside, or nil.
func (v *view) setAside(h *head) *pb.Trial {
	for _, t := range v.trials(h.subject) {
		// New code may have taken the subject up.
		if t.Stage == pb.TrialStage_TRIAL_SET_ASIDE && v.authority(h).Holder == nil {
			return t
		}
	}
	return nil
}

// grantTrial gives a subject that is set aside one more trial.
func (m *Machine) grantTrial(h *head) {
	for _, t := range m.trials(h.subject) {
		if t.Stage == pb.TrialStage_TRIAL_SET_ASIDE {
			t.Stage, t.Count, t.InboxFloor = pb.TrialStage_TRIAL_BEGUN, limits.Trials-1, h.InboxFloor
			m.write(trialKey(t), t)
			m.stir(h.subject)
		}
	}
}

// noteTrials tells the next holder how the last one ended, and how many have died trying to follow it.
func (v *view) noteTrials(h *head, image *pb.Image) {
	if image.Authority.Holder == nil {
		image.Fallen, image.Trials = v.run(h.Run).GetHost(), v.trials(h.subject)
	}
	for _, t := range image.Trials {
		h.excuse(t)
	}
}

// loadForReader adds the trials that reads have left, though the subject is held.
func (v *view) loadForReader(h *head, q *pb.Load) *pb.Answer {
	answer := v.load(h, q)
	if image := answer.GetImage(); image.Authority.Holder != nil {
		image.Trials = slices.DeleteFunc(v.trials(h.subject), func(t *pb.Trial) bool { return t.Input != pb.TrialInput_LINGERING_INPUT })
	}
	return answer
}
