package host

import (
	"bytes"
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// Go cannot stop a goroutine. So a handler that does not return is left behind: the
// step that it was deciding is dropped, and the subject goes on from a fresh view.

// worker is a goroutine that gives turns. The runner's lock guards it.
type worker struct {
	// goroutine is how its stack begins in a dump.
	goroutine []byte
	calls     decide.Calls
	scratch   *scratch
	// serving is nil between turns, and turns counts those that it began.
	serving *resident
	turns   uint64
	// atWork is unset until it has a core, and while it is parked. movedIn is the workers' watch in which it last took something up.
	atWork  bool
	movedIn uint64
	// calling is set while it makes instant calls, until it is replaced.
	calling bool

	// It has been at the same turn and call for seenFor. That counts the watch's looks, so a frozen process adds nothing.
	seenTurn, seenCall uint64
	seenFor            time.Duration
	// hung names the subject once the turn has lasted too long, and givenUp says that the subject has gone on without it.
	hung    string
	givenUp bool
	// returned is closed if it ends after that.
	returned chan struct{}
	// seeksMove means that the subject's inbox is being read for it. In the turn soughtIn, it had no move up to soughtTo.
	seeksMove          bool
	soughtIn, soughtTo uint64
}

func newWorker() *worker {
	header := make([]byte, 64)
	header, _, _ = bytes.Cut(header[:runtime.Stack(header, false)], []byte("["))
	return &worker{goroutine: header}
}

func (h *Host) watchHandlers() {
	for syncx.Sleep(h.Ctx, crashguard.WatchEvery) {
		h.actors.Settling.Age(h.Cores.Read.Full())
		stalled := new(tesselv1.Stalled)
		var named []*worker
		for _, t := range h.runners {
			named = append(named, t.watchWorkers(stalled)...)
		}
		h.guard.Stalled(stalled)
		stalled.NoPerformer, stalled.NoPerformerExample = h.Unperformed.Summary(h.Clock.Uptime())
		stalled.Ashore, stalled.AshoreExample = h.Ashore.Summary(h.Clock.Uptime())
		stalled.NotRunning, stalled.NotRunningExample = h.Stopped.Summary(h.Clock.Uptime())
		stalled.ColdKinds, stalled.ColdKindExample = h.standbys.ColdKinds()
		stalled.FailingApps, stalled.FailingAppExample = h.failingApp()
		stalled.ChangedKind = h.loader.ChangedKind()
		h.hung.Store(stalled)
		h.logHung(named)
	}
}

// Stalled counts the handlers that hang, and the subjects that are stopped.
func (h *Host) Stalled() *tesselv1.Stalled {
	return cmp.Or(h.hung.Load().CloneVT(), new(tesselv1.Stalled))
}

// watchWorkers counts the workers that hang, and returns copies of those that it had not found so before.
func (t *runner) watchWorkers(stalled *tesselv1.Stalled) (named []*worker) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.workers.all {
		if a := m.serving; a != nil {
			m.seenFor += crashguard.WatchEvery
			if call := m.calls.Running(); m.turns != m.seenTurn || call != m.seenCall || a.Kind.IsAway() {
				m.seenTurn, m.seenCall, m.seenFor, m.hung = m.turns, call, 0, ""
			}
			patience := crashguard.Patience(a.Kind, a.scheduled && a.hurried)
			if m.seenFor >= min(crashguard.HungAfter, patience) && m.hung == "" {
				m.hung = a.ID
				named = append(named, &worker{goroutine: m.goroutine, hung: m.hung})
			}
			if m.seenFor >= patience {
				t.giveUp(m, patience)
			} else if m.seenFor >= crashguard.WatchEvery && a.Mail().Woken && !m.seeksMove {
				m.seeksMove = true
				if m.soughtIn != m.turns {
					m.soughtTo = 0
				}
				turn, after := m.turns, m.soughtTo
				t.reads.Submit(base.JobFunc(func() { t.seekMove(m, a.ID, turn, after) }))
			}
		}
		if m.hung != "" && (m.serving != nil || m.givenUp) {
			stalled.HungHandlers++
			stalled.HungHandlerExample = fmt.Sprintf("%s, on %s", m.hung, t.Self.Name)
		}
	}
	return named
}

func (h *Host) logHung(workers []*worker) {
	if len(workers) == 0 {
		return
	}
	dump := make([]byte, dumpBytes)
	stacks := bytes.Split(dump[:runtime.Stack(dump, true)], []byte("\n\n"))
	for _, m := range workers {
		var stack []byte
		if i := slices.IndexFunc(stacks, func(s []byte) bool { return bytes.HasPrefix(s, m.goroutine) }); i >= 0 {
			stack = stacks[i]
		}
		h.Log.Error("a handler does not return", "subject", m.hung, "stack", string(stack))
	}
}

// errCutShort is no hang, since the handler may be sound. It has no time for a retry, so that it stands in for the handler as any failure does.
var errCutShort = &tesselv1.Refusal{Code: string(refusal.Moving), Reason: "the handler was cut short, since a move or a stop waited for it"}

// giveUp takes a subject's turn from a worker that is still in the call where it was seen.
func (t *runner) giveUp(m *worker, after time.Duration) {
	ended := m.calls.End(m.seenCall)
	if !ended {
		return
	}
	a := m.serving
	m.serving, m.atWork, m.givenUp, m.returned = nil, false, true, make(chan struct{})
	// This goroutine takes the worker's place, so that a stop does not wait for the handler.
	go func() {
		defer t.Goroutines.Done()
		t.guard.Linger(a.ID, a.Suspect(), m.returned)
		if after < crashguard.GiveUpAfter {
			t.finishTurn(a, m.scratch, errCutShort, true)
		} else {
			t.finishTurn(a, m.scratch, refusal.New(refusal.HandlerHung, "the handler did not return within %v", after), false)
		}
	}()
}

// depart runs as a worker's goroutine ends. If it is still in a turn, the application's code has ended it.
func (t *runner) depart(m *worker) {
	if cause := recover(); cause != nil {
		panic(cause) // It may hold the lock.
	}
	t.mu.Lock()
	t.workers.all = without(t.workers.all, m)
	if m.calling {
		t.replaceCaller(m)
	}
	a, givenUp := m.serving, m.givenUp
	t.mu.Unlock()
	if givenUp {
		close(m.returned)
		return
	}
	defer t.Goroutines.Done()
	if a != nil {
		t.finishTurn(a, m.scratch, refusal.New(refusal.HandlerFailed, "the handler ended its goroutine"), false)
	}
}

// finishTurn ends the turn of a worker that was lost in a handler, and gives up its place among the workers.
func (t *runner) finishTurn(a *resident, s *scratch, why *tesselv1.Refusal, hurried bool) {
	how := a.GiveUp(why, hurried)
	s.Flush(false)
	addIfAny(&t.AwakeBytes, s.uncounted)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopWorking()
	t.endTurn(a, how)
}

// seekMove reads an inbox on from a sequence for a turn that cannot, and hurries that if an operator's move waits.
// An item that is parked for that is tried again as the move ends, wherever that leads.
func (t *runner) seekMove(m *worker, id string, turn, after uint64) {
	found := false
	_, _ = t.loads.ScanInbox(id, after, func(item *tesselv1.InboxItem) { found, after = found || item.GetMove() != nil, item.Sequence })
	if found || t.Policy.MoveWaits() {
		t.hurry(id)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	m.seeksMove, m.soughtIn, m.soughtTo = false, turn, after
}

// hurry says that a hand-over waits for a subject's present turn.
func (t *runner) hurry(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a := t.subjects.find(id); a != nil && a.scheduled {
		a.hurried = true
		a.cutShort.Store(true)
	}
}

// hurryAll is hurry for every turn that is under way.
func (t *runner) hurryAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.workers.all {
		if m.serving != nil {
			m.serving.hurried = true
		}
	}
}

// Hurried implements base.Runner.
func (t *runner) Hurried(id string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.subjects.find(id)
	return a != nil && a.scheduled && a.hurried
}
