package actor

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
)

// This file chooses the inputs whose handlers may run only under a probe. Package crashguard says why.

// inputs is a set of pb.TrialInput.
type inputs uint8

// everyInput leaves out requests, which are suspected for a time.
const everyInput = 1<<pb.TrialInput_INBOX_INPUT | 1<<pb.TrialInput_CHECK_INPUT | 1<<pb.TrialInput_OUTCOME_INPUT

// suspicion is a subject's work on probes.
type suspicion struct {
	// suspected holds the inputs whose handlers may run only under a probe.
	suspected inputs
	// inherited is the last position that an earlier host saved.
	inherited uint64
	// unended holds the probes of earlier hosts.
	unended []*pb.Trial
	probe   *probe
	// paused holds the inputs for which a probe has had the pause that follows a death.
	paused inputs
	// pausedAfter is the most deaths of its own after which a request has had a pause, up to deathsInCompany.
	pausedAfter uint32
	// clearedCalls holds the performers' calls that have returned under a probe.
	clearedCalls map[uint64]bool
}

// suspect looks at a subject that this host is about to take up. For a tractor, see Provisional.Deciding.
func (a *Subject) suspect(image *pb.Image) {
	if a.probe == nil && a.shard.Policy.Marks == nil && (image.Fallen != nil || image.AnotherFell || len(image.Trials) > 0 || a.shard.Guard.Young()) {
		a.suspected, a.inherited, a.unended = everyInput, image.Position, slices.Clone(image.Trials)
		a.suspectUntil, a.paused, a.pausedAfter, a.clearedCalls = a.uptime()+suspectFor, 0, 0, nil
		// What reaches the inbox from now on cannot have killed an earlier host.
		if len(image.Trials) == 0 && len(image.Inbox.GetItems()) == 0 && !image.Inbox.GetMore() {
			a.suspected &^= 1 << pb.TrialInput_INBOX_INPUT
		}
	}
}

// A suspect is never 0.
func requestSuspect(r *Request) uint64 { return crashguard.RequestSuspect(r.digest) }

// Deciding implements decide.Host.
func (a *Subject) Deciding(in *kind.Input, fromInbox bool) *tesselv1.Refusal {
	a.scratch.input = *in
	return a.shard.Guard.Deciding(a.ID, in, fromInbox)
}

// mayDecideRequest is mayDecide for the first waiting request.
func (a *Subject) mayDecideRequest(r *Request) bool {
	return !a.suspects(r) || a.underProbe(pb.TrialInput_REQUEST_INPUT, requestSuspect(r))
}

// suspects spares most first attempts the probe, since those cannot have killed anything yet.
func (a *Subject) suspects(r *Request) bool {
	const input = pb.TrialInput_REQUEST_INPUT
	return r.send.Retry && a.before(a.suspectUntil) || crashguard.UnendedOf(a.unended, input, requestSuspect(r)) != nil ||
		crashguard.Unended(a.unended, input) != nil && a.before(a.suspectUntil-suspectFor+firstAttemptsFor)
}

// companyFor gives the suspects that wait behind a note's request, as far as one turn may get. A request with a count
// of its own has no company and is none, so one kill at most counts against it for being near another.
func (a *Subject) companyFor(note *pb.Trial) (company []uint64) {
	if note.Input != pb.TrialInput_REQUEST_INPUT || note.Suspect == 0 ||
		len(a.unended) >= mostUnended || crashguard.Unended(a.unended, note.Input).GetCount() >= crashguard.DeathsInCompany {
		return nil
	}
	for r, n := a.waiting.first, 0; r != nil && n < stepsPerTurn; r, n = r.next, n+1 {
		suspect := requestSuspect(r)
		if crashguard.UnendedOf(a.unended, note.Input, suspect) != nil {
			break
		}
		if r.known == nil && a.suspects(r) && suspect != note.Suspect && !slices.Contains(company, suspect) {
			company = append(company, suspect)
		}
	}
	return company
}

// mayEnd is mayDecide for a commitment's outcome handler. One that was opened on this host has killed no other.
func (a *Subject) mayEnd(c *tesselv1.Commitment) bool {
	return c.OpenedAt > a.inherited || a.mayDecide(pb.TrialInput_OUTCOME_INPUT, crashguard.CommitmentSuspect(c.Id))
}

func (a *Subject) mayTakeOutcome(at *attempt) bool {
	return a.suspected == 0 || commitment.Weigh(at.Commitment, &at.report.Report).GetSettled() == nil || a.mayEnd(at.Commitment)
}

// mayDoTasks is for those that cancel a commitment, and so run its handler.
func (a *Subject) mayDoTasks() bool {
	if a.suspected == 0 {
		return true
	}
	unwanted := a.view.Owed(commitment.Unwanted)
	return len(unwanted) == 0 || a.mayEnd(unwanted[0])
}

// mayDecide reports whether handlers may run on an input now. If not, it arranges for a turn in which they may.
func (a *Subject) mayDecide(input pb.TrialInput, suspect uint64) bool {
	return a.suspected&(1<<input) == 0 || a.underProbe(input, suspect)
}

// underProbe is mayDecide for an input that is suspected. Until one of its sort has not ended, one probe covers all of a turn.
func (a *Subject) underProbe(input pb.TrialInput, suspect uint64) bool {
	if !slices.ContainsFunc(a.unended, func(t *pb.Trial) bool { return t.Input == input }) {
		suspect = 0
	}
	if a.probe == nil && suspect == 0 && crashguard.Unended(a.unended, input) == nil {
		if local := a.shard.Guard.Local(&pb.Trial{Subject: a.ID, Input: input}); local != nil {
			a.probe = &probe{Probe: local, saved: true}
		}
	}
	switch t := a.probe; {
	case t == nil:
		own := crashguard.UnendedOf(a.unended, input, suspect)
		// The many sound inputs of a bystander share one pause.
		pause := own != nil || a.paused&(1<<input) == 0
		a.paused |= 1 << input
		// So do the requests that one kill found in company.
		if deaths := own.Deaths(); own != nil && input == pb.TrialInput_REQUEST_INPUT && deaths <= crashguard.DeathsInCompany {
			pause, a.pausedAfter = deaths > a.pausedAfter, max(deaths, a.pausedAfter)
		}
		note := &pb.Trial{Subject: a.ID, Input: input, Suspect: suspect}
		t = &probe{Probe: a.shard.Guard.NewProbe(note, cmp.Or(own, crashguard.Unended(a.unended, input)), a.companyFor(note), pause), follows: own}
		a.probe = t
		a.emit(BeginProbe{a.mailbox, t.Probe})
	case t.saved && t.Covers(input, suspect):
		if !t.used {
			t.used, t.usedAt = true, a.uptime()
		}
		return true
	}
	a.probe.awaited = true
	return false
}

// hasMoreFor reports whether a probe goes on into the next turn. It covers all of the inbox that was read, and its company until others have waited enough.
func (a *Subject) hasMoreFor(t *probe, ready bool) bool {
	if t.Note.Input == pb.TrialInput_INBOX_INPUT {
		return a.items.Len() > 0
	}
	r := a.waiting.first
	return len(t.Company) > 0 && ready && r != nil && t.Covers(t.Note.Input, requestSuspect(r)) && a.before(t.usedAt+crashguard.AloneFor)
}

// endProbe runs at the end of a turn, which is ready if another follows at once. It reports whether an input waited for the probe's end.
func (a *Subject) endProbe(ready bool) (awaited bool) {
	a.shard.Guard.Decided()
	t := a.probe
	if t == nil || !t.saved || t.used && a.hasMoreFor(t, ready) {
		return false
	}
	if t.used && t.Note.Input == pb.TrialInput_INBOX_INPUT {
		a.suspected &^= 1 << t.Note.Input
	}
	if a.probe = nil; !t.used && t.Note.Suspect != 0 && t.follows != nil {
		a.emit(EndProbe{t.Probe, pb.TrialStage_TRIAL_WITHDRAWN})
	} else {
		a.unended = without(a.unended, t.follows)
		a.emit(EndProbe{t.Probe, pb.TrialStage_TRIAL_ENDED})
	}
	return t.awaited
}

// outlastsOthers reports whether an unended probe is of a sort that a sound input does not end.
func outlastsOthers(t *pb.Trial) bool {
	return t.Input != pb.TrialInput_INBOX_INPUT && t.Input != pb.TrialInput_JOURNAL_INPUT
}

// dropMootProbes ends those whose inputs will not come again, and arranges to look at the rest later.
func (a *Subject) dropMootProbes() {
	if a.probe == nil && a.epoch != 0 {
		var owed map[uint64]bool
		a.unended = slices.DeleteFunc(a.unended, func(t *pb.Trial) bool {
			if owed == nil {
				owed = a.owedSuspects()
			}
			moot := outlastsOthers(t) && !owed[t.Suspect]
			if t.Input == pb.TrialInput_REQUEST_INPUT {
				moot = !a.before(a.suspectUntil)
			}
			if moot {
				a.emit(DropNote{t})
			}
			return moot
		})
	}
	if slices.ContainsFunc(a.unended, outlastsOthers) {
		a.setAlarm(a.uptime() + suspectFor)
	}
}

// owedSuspects has all that the subject's commitments may be tried as. That includes 0 if any is inherited.
func (a *Subject) owedSuspects() map[uint64]bool {
	suspects := map[uint64]bool{}
	for _, c := range a.view.Owed(func(*tesselv1.Commitment) bool { return true }) {
		suspects[0] = suspects[0] || c.OpenedAt <= a.inherited
		suspects[crashguard.CommitmentSuspect(c.Id)], suspects[crashguard.DoCall.Suspect(c)], suspects[crashguard.CheckCall.Suspect(c)] = true, true, true
		suspects[crashguard.StopCall.Suspect(c)] = true
	}
	return suspects
}

const (
	// suspectFor is how long a subject that was taken up waits for the retry of a request that may have killed its last host.
	// For the first firstAttemptsFor, one that is not marked as a retry may be that too, if a probe of requests has not ended.
	suspectFor, firstAttemptsFor = 30 * time.Second, 5 * time.Second
	// A subject with mostUnended probes gives its requests no company, so that a run of kills cannot swell its image.
	mostUnended = 1024
)

// probe is a subject's part in one.
type probe struct {
	*crashguard.Probe
	// saved says that handlers may run, used that some have, and awaited that an input has had to wait for it.
	saved, used, awaited bool
	// usedAt is the uptime at which it was first used.
	usedAt time.Duration
	// follows is the unended probe of the same input that it goes on from, or nil.
	follows *pb.Trial
}

func (a *Subject) probeSaved(saved *crashguard.Probe) {
	if a.probe == nil || a.probe.Probe != saved {
		a.violated("it went on without a probe that it had begun")
	}
	a.probe.saved = true
}
