package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/actor"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/calls"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// scratch is a goroutine's batch of effects for one runner. It is the actor.Worker of each turn that the goroutine runs.
type scratch struct {
	actor.Scratch
	runner  *runner
	serving *resident
	mail    actor.Mail
	told    []told
	prints  []hashmap.Print
	// uncounted is its change to the host's AwakeBytes that is yet to be made.
	uncounted int64
}

func (t *runner) takeScratch() *scratch {
	s, ok := t.host.scratches.Get().(*scratch)
	if !ok {
		s = new(scratch)
		s.Worker = s
	}
	s.runner = t
	return s
}

// putBack is for one that has no effects left.
func (s *scratch) putBack() {
	addIfAny(&s.runner.AwakeBytes, s.uncounted)
	s.serving, s.mail, s.uncounted = nil, actor.Mail{}, 0
	s.runner.host.scratches.Put(s)
}

// Flush implements actor.Worker. Like the rest of this file, it runs without the runner's lock.
func (s *scratch) Flush(urgent bool) {
	s.count()
	s.submitSteps(urgent)
	s.carryOut()
	s.deliver()
}

// flushAllButSteps ends a usual turn, whose steps can wait for the lock that its end takes anyway.
func (s *scratch) flushAllButSteps() {
	if s.count(); len(s.Others) > 0 {
		s.submitSteps(false) // Any commands among those go behind them.
	}
	s.carryOut()
	s.deliver()
}

// count comes before any step leaves, so that no call is ever under way uncounted.
func (s *scratch) count() {
	t, c := s.runner, &s.Counts
	if *c == (actor.Counts{}) {
		return
	}
	if c.StepsSaved != 0 {
		t.StepsSaved.Add(c.StepsSaved)
		s.countByKind()
	}
	if c.FencedWrites != 0 {
		t.host.fencedWrites.Add(c.FencedWrites)
	}
	addIfAny(&t.calls.Releases, c.Releases) // A release is in both for a while, and never in neither.
	addIfAny(&t.calls.Attempts, c.Attempts)
	// Each commitment changes that figure and changes it back, and every core reads it after each turn.
	if s.uncounted += c.Bytes; max(s.uncounted, -s.uncounted) > t.Memory.Bytes/uncountedShare || t.NearBudget() {
		addIfAny(&t.AwakeBytes, s.uncounted)
		s.uncounted = 0
	}
	addIfAny(&t.host.queued, -c.Answered)
	if c.Settling != (actor.Turnover{}) {
		t.actors.Settling.Add(c.Settling)
	}
	*c = actor.Counts{}
}

func addIfAny(total *atomic.Int64, change int64) {
	if change != 0 {
		total.Add(change)
	}
}

func (s *scratch) submitSteps(urgent bool) {
	if len(s.Steps) == 0 && !urgent {
		return
	}
	t := s.runner
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.addSteps(s); urgent || t.outgoing.open.full() || t.workers.due.Len() == 0 && !s.serving.HasRequests() {
		t.propose()
	} else {
		t.startWatch() // It sends them if the next are slow.
	}
}

// carryOut does what must be done before the subjects have other turns.
func (s *scratch) carryOut() {
	t := s.runner
	if len(s.Others) > 0 {
		for _, effect := range s.Others {
			t.carryOut(effect, s)
		}
		s.Others = emptied(s.Others)
	}
	if len(s.Loads)+len(s.Lookups) > 0 {
		t.fetch(s.Loads, s.Lookups)
		s.Loads, s.Lookups = emptied(s.Loads), emptied(s.Lookups)
	}
	if len(s.Notices) > 0 {
		t.listeners.take(s.Notices, s)
		s.Notices = emptied(s.Notices)
	}
	if len(s.Grants) > 0 {
		for _, g := range s.Grants {
			g.Done(g.Recorded, g.Used)
		}
		s.Grants = emptied(s.Grants)
	}
}

// deliver does the rest.
func (s *scratch) deliver() {
	if s.Replies.Len() > 0 {
		s.Replies.Flush()
	}
	if len(s.Calls) > 0 {
		calls.Start(s.Calls)
		s.Calls = emptied(s.Calls)
	}
}

func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

// carryOut sees to one of the rare effects. None waits.
func (t *runner) carryOut(effect actor.Effect, s *scratch) {
	switch e := effect.(type) {
	case actor.Hold:
		e.By.(*resident).heldBy.Store(e.Run)
	case actor.SetAlarm:
		e.To.(*resident).setAlarm(e.At)
	case actor.Answer:
		e.To.Answer(e.Yes, e.Why)
	case *actor.Read:
		t.reads.Submit(base.JobFunc(func() {
			e.Answer, e.ReadAt, e.Err = t.loads.TimedQuery(e.Subject, e.Query)
			e.To.Post(e)
		}))
	case *actor.Survey:
		t.reads.Submit(base.JobFunc(func() {
			e.Last, e.Err = t.loads.ScanInbox(e.Subject, e.After, e.See)
			e.To.Post(e)
		}))
	case *calls.Check:
		t.calls.Check(e)
	case actor.SendStop:
		t.calls.Stop(e.Stop, func() { e.To.Post(actor.StopEnded{Stop: e.Stop}) })
	case actor.PostReport:
		t.postReport(e.Subject, e.Report)
	case actor.FetchReceipt:
		if !t.fetchReceipt(e) {
			s.Replies.Add(e.ReplyTo, e.Index, e.StandIn)
		}
	case actor.BeginProbe:
		t.guard.Begin(e.Probe, func() { e.To.Post(actor.ProbeSaved{Probe: e.Probe}) })
	case actor.EndProbe:
		t.guard.Finish(e.Probe, e.How)
	case actor.DropNote:
		t.guard.Note(e.Note, pb.TrialStage_TRIAL_ENDED, func() {})
	case actor.Pin:
		if e.Pinned {
			t.pinned.Store(e.Subject, nil)
		} else {
			t.pinned.Delete(e.Subject)
		}
	case actor.KeepStandby:
		t.standbys.Keep(e.Kind, e.Subject, e.View, e.Tail)
	case actor.AuditLater:
		t.loads.AuditLater(e.Subject, e.Kind)
	case actor.MoveClock:
		t.moveClock()
	case actor.HandlerFailed:
		t.host.handlerFailed(e.Subject, e.Failure)
	default:
		panic(fmt.Sprintf("an effect of type %T has no handler", e))
	}
}

// postReport takes one that counts among the releases which a stop waits for.
func (t *runner) postReport(subject string, report *tesselv1.Report) {
	post := &pb.Post{Subject: subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}}}
	t.Submit(&pb.Command{Command: &pb.Command_Post{Post: post}}, func(result *pb.Result) {
		if result.Verdict != pb.Verdict_ACCEPTED {
			t.Log.Warn("the shard refused a report", "subject", subject, "commitment", report.Commitment, "reason", result.Refusal)
		}
		t.calls.Releases.Add(-1)
	})
}

// moveClock does so once a second at most.
func (t *runner) moveClock() {
	now, last := int64(t.Clock.Uptime()), t.clockMovedAt.Load()
	if now-last >= int64(time.Second) && t.clockMovedAt.CompareAndSwap(last, now) {
		t.Submit(&pb.Command{Command: &pb.Command_Confirm{Confirm: &pb.Confirm{Run: t.Run.Load()}}}, func(*pb.Result) {})
	}
}

// Stopwatch implements actor.Worker.
func (s *scratch) Stopwatch() time.Duration { return time.Since(s.runner.host.began) + 1 }

// CutShort implements actor.Worker.
func (s *scratch) CutShort() bool { return s.serving.cutShort.Load() }
