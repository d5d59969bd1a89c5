package host

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// A stack overflow, or running out of memory, ends the process before it can say whose handler did it, and the next
// host would meet the same input. So a host that takes a subject up after what may have been such a death runs its
// first handlers on trial: it has the shard save a note first, and takes the note back when they have returned.
// The notes that are left by processes that have ended count the deaths. Most of those are bystanders', as any kill
// leaves open the trials that were under way. So with each death a subject's trial has less company, which bounds how many
// can reach the next, and the last runs alone. A server also keeps a mark on its disk while the handlers run.
// If it comes back without one, something else killed it, and that death does not count.
//
// Most deaths are no handler's doing, and must cost no round. So a server's first trial is local: a mark on its own disk, and no note.
// A server that comes back with such marks tells its site, and only then are those subjects' trials saved.
//
// An inbox's deadly item is soon its first, but requests and the ends of commitments come in any order, and sound ones must
// not clear a deadly one's count. So once a trial of those has not ended, each runs on a trial that names it.
// A busy subject cannot wait for a save before each request, so those that have no count of their own begin their trials together.

const (
	// youngFor is how long after its start a host suspects every subject. The process
	// that it replaces may have died before it had saved anything that a fence could end.
	youngFor = 30 * time.Second
	// suspectFor is how long a subject that was taken up waits for the retry of a request that may have killed its last host.
	// For the first firstAttemptsFor, one that is not marked as a retry may be that too, if a trial of requests has not ended.
	suspectFor, firstAttemptsFor = 30 * time.Second, 5 * time.Second
	// mostTrials may run at once after one death, and each further death divides that by trialsNarrowBy.
	mostTrials, trialsNarrowBy = 256, 16
	// deathsInCompany is how many a request can have from one kill: the one that its count went on from, and that of its company.
	deathsInCompany = 2
	// A subject with mostUnended trials gives its requests no company, so that a run of kills cannot swell its image.
	mostUnended = 1024
	// aloneFor bounds how long one trial keeps others waiting, as its shard may be out of reach.
	aloneFor = time.Second
	// steadyWrite is how soon a steady shard saves a command. Each miss doubles it, so that a site which is always slow gets its trials.
	steadyWrite = 100 * time.Millisecond
	// keptBuilds bounds the builds that a subject is known to have killed.
	keptBuilds = 8
)

// trialBackoff comes before a trial that follows a death, by their number.
var trialBackoff = syncx.Backoff{First: 500 * time.Millisecond, Last: 2 * time.Second}

// inputs is a set of pb.TrialInput.
type inputs uint8

// everyInput leaves out requests, which are suspected for a time.
const everyInput = 1<<pb.TrialInput_INBOX_INPUT | 1<<pb.TrialInput_CHECK_INPUT | 1<<pb.TrialInput_OUTCOME_INPUT

// suspicion is a subject's work on trials.
type suspicion struct {
	// suspected holds the inputs whose handlers may run only on trial.
	suspected inputs
	// inherited is the last position that an earlier host saved.
	inherited uint64
	// unended holds the trials of earlier hosts.
	unended []*pb.Trial
	trial   *trial
	// paused holds the inputs for which a trial has had the pause that follows a death.
	paused inputs
	// pausedAfter is the most deaths of its own after which a request has had a pause, up to deathsInCompany.
	pausedAfter uint32
	// clearedCalls holds the performers' calls that have returned on trial.
	clearedCalls map[uint64]bool
}

type trial struct {
	note *pb.Trial
	// company holds the notes of other requests, which differ only in their suspects.
	company []*pb.Trial
	// saved says that handlers may run, and used that some have.
	saved, used bool
	// local means that the shard has no note of it, and awaited that an input has had to wait for it.
	local, awaited bool
	// usedAt is the uptime at which it was first used.
	usedAt time.Duration
	// follows is the unended trial of the same input that it goes on from, or nil.
	follows *pb.Trial
	// makeWay lets the host's next trial begin.
	makeWay func()
	// unmark does not block.
	unmark func()
}

func (t *trial) covers(input pb.TrialInput, suspect uint64) bool {
	return t.note.Input == input && (t.note.Suspect == suspect || unendedTrialOf(t.company, input, suspect) != nil)
}

// noteAll gives a trial's notes a stage, and calls then once all are saved.
func (t *table) noteAll(of *trial, stage pb.TrialStage, then func()) {
	var left atomic.Int32
	left.Store(int32(1 + len(of.company)))
	noted := func() {
		if left.Add(-1) == 0 {
			then()
		}
	}
	for _, note := range append([]*pb.Trial{of.note}, of.company...) {
		if stage == pb.TrialStage_TRIAL_BEGUN {
			t.openTrials.Store(note, nil)
		} else {
			t.openTrials.Delete(note)
		}
		t.noteTrial(note, stage, noted)
	}
}

// checkTrials refuses a subject that has killed this build too often, until its next try is due, and has its shard show that.
func (t *table) checkTrials(image *pb.Image) *tesselv1.Refusal {
	for _, last := range image.Trials {
		if last.Input == pb.TrialInput_PERFORMER_INPUT || last.Deaths() < limits.Trials || !slices.Contains(last.Builds, t.host.build) {
			continue
		}
		now := t.host.clock.Now()
		if last.Stage != pb.TrialStage_TRIAL_SET_ASIDE {
			last.SetAsideUnixMs = now.UnixMilli()
			t.noteTrial(last, pb.TrialStage_TRIAL_SET_ASIDE, func() {})
		} else if last.TryDue(now) {
			continue
		}
		// The host looks again only after the refusal's wait, which must not outlast the rest.
		refused := shard.SetAside(last)
		if rest := last.NextTry().Sub(now); rest > 0 && rest < refused.RetryAfter() {
			refused.RetryAfterMs = uint32(rest.Milliseconds()) + 1
		}
		return refused
	}
	return nil
}

func (t *table) noteTrial(note *pb.Trial, stage pb.TrialStage, then func()) {
	note = note.CloneVT()
	note.Stage = stage
	// A note that is refused came from a stale image. It is no reason to hold the subject up.
	t.submit(&pb.Command{Command: &pb.Command_Trial{Trial: note}}, func(*pb.Result) { then() })
}

// suspect looks at a subject that this host is about to take up. For a tractor, see Provisional.Deciding.
func (a *incarnation) suspect(image *pb.Image) {
	h := a.table.host
	if a.trial == nil && h.provisional == nil && (image.Fallen != nil || image.AnotherFell || len(image.Trials) > 0 || h.young()) {
		a.suspected, a.inherited, a.unended = everyInput, image.Position, slices.Clone(image.Trials)
		a.suspectUntil, a.paused, a.pausedAfter, a.clearedCalls = a.uptime()+suspectFor, 0, 0, nil
		// What reaches the inbox from now on cannot have killed an earlier host.
		if len(image.Trials) == 0 && len(image.Inbox.GetItems()) == 0 && !image.Inbox.GetMore() {
			a.suspected &^= 1 << pb.TrialInput_INBOX_INPUT
		}
	}
}

// unendedTrial returns the one that names no suspect, or nil.
func unendedTrial(trials []*pb.Trial, input pb.TrialInput) *pb.Trial {
	return unendedTrialOf(trials, input, 0)
}

func unendedTrialOf(trials []*pb.Trial, input pb.TrialInput, suspect uint64) *pb.Trial {
	if i := slices.IndexFunc(trials, func(t *pb.Trial) bool { return t.Input == input && t.Suspect == suspect }); i >= 0 {
		return trials[i]
	}
	return nil
}

// A suspect is never 0.
func requestSuspect(r *request) uint64   { return r.digest | 1 }
func commitmentSuspect(id string) uint64 { return chain.Digest("", id, nil) | 1 }

// inputSuspect goes by content, since each try of an input may have another id and sequence.
func (a *incarnation) inputSuspect(in *kind.Input) uint64 {
	switch {
	case in.Settled != nil:
		return commitmentSuspect(in.Settled.Id)
	case in.Overdue != nil:
		return commitmentSuspect("overdue " + in.Overdue.Id)
	}
	return chain.Digest(a.id, in.Command, in.Data) | 1
}

// Deciding implements decide.Host.
func (a *incarnation) Deciding(in *kind.Input, fromInbox bool) *tesselv1.Refusal {
	a.kit.input = *in
	switch p := a.table.host.provisional; {
	case p == nil && !a.table.lingering.known.Load():
		return nil
	case p == nil:
		return a.table.barLingering(a.id, a.inputSuspect(in))
	case in.Settled != nil || in.Overdue != nil:
		return p.Deciding(pb.TrialInput_OUTCOME_INPUT, a.inputSuspect(in))
	case fromInbox:
		return p.Deciding(pb.TrialInput_INBOX_INPUT, a.inputSuspect(in))
	default:
		return p.Deciding(pb.TrialInput_REQUEST_INPUT, a.inputSuspect(in))
	}
}

// mayDecideRequest is mayDecide for the first waiting request.
func (a *incarnation) mayDecideRequest(r *request) bool {
	return !a.suspects(r) || a.onTrial(pb.TrialInput_REQUEST_INPUT, requestSuspect(r))
}

// suspects spares most first attempts the trial, since those cannot have killed anything yet.
func (a *incarnation) suspects(r *request) bool {
	const input = pb.TrialInput_REQUEST_INPUT
	return r.send.Retry && a.before(a.suspectUntil) || unendedTrialOf(a.unended, input, requestSuspect(r)) != nil ||
		unendedTrial(a.unended, input) != nil && a.before(a.suspectUntil-suspectFor+firstAttemptsFor)
}

// companyFor gives the suspects that wait behind a note's request, as far as one turn may get. A request with a count
// of its own has no company and is none, so one kill at most counts against it for being near another.
func (a *incarnation) companyFor(note *pb.Trial) (company []uint64) {
	if note.Input != pb.TrialInput_REQUEST_INPUT || note.Suspect == 0 ||
		len(a.unended) >= mostUnended || unendedTrial(a.unended, note.Input).GetCount() >= deathsInCompany {
		return nil
	}
	for r, n := a.waiting.first, 0; r != nil && n < stepsPerTurn; r, n = r.next, n+1 {
		suspect := requestSuspect(r)
		if unendedTrialOf(a.unended, note.Input, suspect) != nil {
			break
		}
		if r.known == nil && a.suspects(r) && suspect != note.Suspect && !slices.Contains(company, suspect) {
			company = append(company, suspect)
		}
	}
	return company
}

// mayEnd is mayDecide for a commitment's outcome handler. One that was opened on this host has killed no other.
func (a *incarnation) mayEnd(c *tesselv1.Commitment) bool {
	return c.OpenedAt > a.inherited || a.mayDecide(pb.TrialInput_OUTCOME_INPUT, commitmentSuspect(c.Id))
}

func (a *incarnation) mayTakeOutcome(at *attempt) bool {
	return a.suspected == 0 || commitment.Weigh(at.commitment, &at.report.Report).GetSettled() == nil || a.mayEnd(at.commitment)
}

// mayDoChores is for those that cancel a commitment, and so run its handler.
func (a *incarnation) mayDoChores() bool {
	if a.suspected == 0 {
		return true
	}
	unwanted := a.view.Owed(commitment.Unwanted)
	return len(unwanted) == 0 || a.mayEnd(unwanted[0])
}

// mayDecide reports whether handlers may run on an input now. If not, it arranges for a turn in which they may.
func (a *incarnation) mayDecide(input pb.TrialInput, suspect uint64) bool {
	return a.suspected&(1<<input) == 0 || a.onTrial(input, suspect)
}

// onTrial is mayDecide for an input that is suspected. Until one of its sort has not ended, one trial covers all of a turn.
func (a *incarnation) onTrial(input pb.TrialInput, suspect uint64) bool {
	if !slices.ContainsFunc(a.unended, func(t *pb.Trial) bool { return t.Input == input }) {
		suspect = 0
	}
	if a.trial == nil && suspect == 0 && unendedTrial(a.unended, input) == nil {
		a.trial = a.table.host.localTrial(&pb.Trial{Subject: a.id, Input: input})
	}
	switch t := a.trial; {
	case t == nil:
		own := unendedTrialOf(a.unended, input, suspect)
		// The many sound inputs of a bystander share one pause.
		pause := own != nil || a.paused&(1<<input) == 0
		a.paused |= 1 << input
		// So do the requests that one kill found in company.
		if deaths := own.Deaths(); own != nil && input == pb.TrialInput_REQUEST_INPUT && deaths <= deathsInCompany {
			pause, a.pausedAfter = deaths > a.pausedAfter, max(deaths, a.pausedAfter)
		}
		note := &pb.Trial{Subject: a.id, Input: input, Suspect: suspect}
		a.trial = a.table.beginTrial(note, cmp.Or(own, unendedTrial(a.unended, input)), a.companyFor(note), pause, func(t *trial) { a.tell(func() { t.saved = true }) })
		a.trial.follows = own
	case t.saved && t.covers(input, suspect):
		if !t.used {
			t.used, t.usedAt = true, a.uptime()
		}
		return true
	}
	a.trial.awaited = true
	return false
}

// localTrial returns a first trial whose handlers may run at once, or nil if its note must be saved.
func (h *Host) localTrial(note *pb.Trial) *trial {
	if h.markSuspect == nil {
		return nil
	}
	unmark := h.markSuspect(suspectDigest(note.Subject, note.Input))
	if unmark == nil {
		return nil
	}
	return &trial{note: note, saved: true, local: true, unmark: unmark}
}

// beginTrial completes a note that follows the last trial, which may be nil. It calls saved once the handlers may run, unless the host closes first.
func (t *table) beginTrial(note, last *pb.Trial, company []uint64, pause bool, saved func(*trial)) *trial {
	h := t.host
	note.Id, note.Count = rand.Uint64(), last.GetCount()+1
	begun := &trial{note: note, makeWay: func() {}, unmark: func() {}}
	begun.note.Hosts = []*tesselv1.Host{h.self}
	// A failover has thousands of first trials, so those leave no mark.
	first := last.GetCount() == 0
	begun.note.Builds, begun.note.Alibis = h.buildsAfter(last), last.GetAlibis()
	if !first && h.markTrial != nil {
		begun.note.Marking = []uint64{h.self.Boot}
	}
	for _, suspect := range company {
		other := note.CloneVT()
		other.Suspect = suspect
		begun.company = append(begun.company, other)
	}
	if first {
		t.noteAll(begun, pb.TrialStage_TRIAL_BEGUN, func() { saved(begun) })
		return begun
	}
	h.goroutines.Go(func() {
		if deaths := last.Deaths(); deaths > 0 {
			begun.makeWay = t.awaitRoomForTrial(deaths, len(company), pause)
			if begun.makeWay == nil {
				return
			}
		}
		if deaths := last.Deaths(); deaths > 0 && pause {
			h.log.Warn("an earlier host may have died in this subject's handlers, so they now run on trial", "subject", note.Subject, "deaths", deaths)
		}
		noted := make(chan *trial, 1)
		t.noteAll(begun, pb.TrialStage_TRIAL_BEGUN, func() { noted <- begun })
		if await(h.ctx, noted) != nil {
			h.mark(begun)
			saved(begun)
		}
	})
	return begun
}

// buildsAfter gives the builds of the trial that follows another, which may be nil.
func (h *Host) buildsAfter(last *pb.Trial) []string {
	if last.Deaths() == 0 {
		return nil
	}
	builds := append(without(slices.Clone(last.Builds), h.build), h.build)
	return builds[max(len(builds)-keptBuilds, 0):]
}

// mark lets the trial go on if the disk fails it: a deadly handler then costs one more process.
func (h *Host) mark(t *trial) {
	if h.markTrial == nil {
		return
	}
	warn := func(err error) {
		if err != nil {
			h.log.Warn("the disk did not keep a trial's mark", "subject", t.note.Subject, "error", err)
		}
	}
	unmark, err := h.markTrial(h.self.Boot, t.note.Id)
	warn(err)
	if unmark != nil {
		t.unmark = func() { h.goroutines.Go(func() { warn(unmark()) }) }
	}
}

// conclude says that a trial's handlers have returned.
func (t *table) conclude(ended *trial) { t.finishTrial(ended, pb.TrialStage_TRIAL_ENDED) }

func (t *table) finishTrial(ended *trial, how pb.TrialStage) {
	if ended.unmark(); !ended.local {
		t.noteAll(ended, how, ended.makeWay)
	}
}

// withdrawTrials keeps a planned stop from counting as a death.
func (t *table) withdrawTrials() {
	for note := range t.openTrials.Range {
		t.openTrials.Delete(note)
		t.noteTrial(note.(*pb.Trial), pb.TrialStage_TRIAL_WITHDRAWN, func() {})
	}
}

// errAwaitsTrial ends a fetch whose trial follows an earlier one. That may be long in coming, so the load gives up its place meanwhile.
var errAwaitsTrial = errors.New("the state may be rebuilt only on trial")

// awaitTrial returns nil once the state may be rebuilt. That is suspected only on a young host, or after the death of
// one that did not hold the subject, so an ordinary failover pays nothing.
func (l *load) awaitTrial() error {
	t, h := l.a.table, l.a.table.host
	switch {
	case l.trial != nil || h.provisional != nil:
	case unendedTrial(l.image.Trials, pb.TrialInput_JOURNAL_INPUT) != nil:
		return errAwaitsTrial
	case (l.repeats && (h.young() || l.image.AnotherFell) || h.blamed(l.a.id)) && l.view.Begins() && l.image.Position > 0:
		if l.trial = h.localTrial(l.trialNote()); l.trial != nil {
			return nil
		}
		saved := make(chan *trial, 1)
		t.beginTrial(l.trialNote(), nil, nil, true, func(begun *trial) { saved <- begun })
		if l.trial = await(h.ctx, saved); l.trial == nil {
			return h.ctx.Err()
		}
	}
	return nil
}

func (l *load) trialNote() *pb.Trial {
	return &pb.Trial{Subject: l.a.id, Input: pb.TrialInput_JOURNAL_INPUT}
}

// resumeOnTrial queues the load again once its trial has begun. It keeps no image meanwhile, since thousands may wait.
func (l *load) resumeOnTrial() {
	t, last := l.a.table, unendedTrial(l.image.Trials, pb.TrialInput_JOURNAL_INPUT)
	l.image, l.view = nil, nil
	t.beginTrial(l.trialNote(), last, nil, true, func(begun *trial) {
		l.trial = begun
		t.loads.submit(jobFunc(l.try))
	})
}

func (h *Host) young() bool { return h.clock.Uptime() < h.startedAt+youngFor }

// awaitRoomForTrial returns once any pause has passed, and few enough other trials run. After a second death the
// shard must also be steady, which those that share a pause find out once. It returns nil if the host closes first.
func (t *table) awaitRoomForTrial(deaths uint32, company int, pause bool) (makeWay func()) {
	h, share := t.host, int64(1+company)
	for range deaths - 1 {
		share = min(share*trialsNarrowBy, mostTrials)
	}
	for quick := steadyWrite; !pause || syncx.Sleep(h.ctx, trialBackoff.After(int(deaths))); quick, pause = min(2*quick, aloneFor), true {
		if h.trialRoom.Acquire(h.ctx, share) != nil {
			return nil
		}
		makeWay = sync.OnceFunc(func() { h.trialRoom.Release(share) })
		alone := time.AfterFunc(aloneFor, makeWay)
		steady := deaths == 1 || deaths == deathsInCompany && !pause || t.savesWithin(quick)
		if alone.Stop() && steady {
			time.AfterFunc(aloneFor, makeWay)
			return makeWay
		}
		makeWay()
	}
	return nil
}

// savesWithin times a command. A read would not do: it needs no disk, and a trial's note stands for as long as two writes take.
func (t *table) savesWithin(span time.Duration) bool {
	h := t.host
	asked, results := h.clock.Uptime(), make(chan *pb.Result, 1)
	t.submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: t.run.Load()}}}, func(r *pb.Result) { results <- r })
	return await(h.ctx, results) != nil && h.clock.Uptime()-asked <= span
}

// hasMoreFor reports whether a trial goes on into the next turn. It covers all of the inbox that was read, and its company until others have waited enough.
func (a *incarnation) hasMoreFor(t *trial, ready bool) bool {
	if t.note.Input == pb.TrialInput_INBOX_INPUT {
		return a.items.Len() > 0
	}
	r := a.waiting.first
	return len(t.company) > 0 && ready && r != nil && t.covers(t.note.Input, requestSuspect(r)) && a.before(t.usedAt+aloneFor)
}

// endTrial runs at the end of a turn, which is ready if another follows at once.
func (a *incarnation) endTrial(ready bool) {
	if p := a.table.host.provisional; p != nil {
		p.Decided()
	}
	t := a.trial
	if t == nil || !t.saved || t.used && a.hasMoreFor(t, ready) {
		return
	}
	if t.used && t.note.Input == pb.TrialInput_INBOX_INPUT {
		a.suspected &^= 1 << t.note.Input
	}
	if a.trial = nil; !t.used && t.note.Suspect != 0 && t.follows != nil {
		a.table.finishTrial(t, pb.TrialStage_TRIAL_WITHDRAWN)
	} else {
		a.unended = without(a.unended, t.follows)
		a.table.conclude(t)
	}
	if t.awaited {
		a.tell(nil)
	}
}

// outlastsOthers reports whether an unended trial is of a sort that a sound input does not end.
func outlastsOthers(t *pb.Trial) bool {
	return t.Input != pb.TrialInput_INBOX_INPUT && t.Input != pb.TrialInput_JOURNAL_INPUT
}

// dropMootTrials ends those whose inputs will not come again, and arranges to look at the rest later.
func (a *incarnation) dropMootTrials() {
	if a.trial == nil && a.epoch != 0 {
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
				a.table.noteTrial(t, pb.TrialStage_TRIAL_ENDED, func() {})
			}
			return moot
		})
	}
	if slices.ContainsFunc(a.unended, outlastsOthers) {
		a.setAlarm(a.uptime() + suspectFor)
	}
}

// owedSuspects has all that the subject's commitments may be tried as. That includes 0 if any is inherited.
func (a *incarnation) owedSuspects() map[uint64]bool {
	suspects := map[uint64]bool{}
	for _, c := range a.view.Owed(func(*tesselv1.Commitment) bool { return true }) {
		suspects[0] = suspects[0] || c.OpenedAt <= a.inherited
		suspects[commitmentSuspect(c.Id)], suspects[doCall.suspect(c)], suspects[checkCall.suspect(c)] = true, true, true
	}
	return suspects
}
