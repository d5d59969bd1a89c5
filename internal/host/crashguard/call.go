package crashguard

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
)

// A performer can end its process as a handler can, and the next host would check or repeat the same commitment.
// So a host that suspects a subject makes its first such call of each commitment under a probe.
// Calls are long, so many are under way at any death, and they cannot be run one at a time. Their subjects are
// therefore not set aside. Only the calls rest, each subject's for a time of its own, which parts the sound from the deadly.

const (
	// A Do may take hours, and so be under way at every kill. Once it has gone on for longAfter, it
	// lingers under a probe with a count of its own, of which excusedLongDeaths do not count.
	longAfter         = 2 * time.Minute
	excusedLongDeaths = 2 * limits.Trials
	// noteTime bounds the wait for a probe's note.
	noteTime = 30 * time.Second
)

// CallSort is one of a performer's functions. Each has its own count, since a sound check may lead to a deadly call.
type CallSort string

// The sorts.
const (
	DoCall    CallSort = "Do"
	CheckCall CallSort = "Check"
	StopCall  CallSort = "Stop"
)

// Suspect names a commitment's call of this sort.
func (s CallSort) Suspect(c *tesselv1.Commitment) uint64 {
	return CommitmentSuspect(string(s) + " " + c.Id)
}

// MayHaveBeenCalled spares a commitment's first call, which has killed nothing yet. A stop leaves no trace before it is sent.
func (s CallSort) MayHaveBeenCalled(c *tesselv1.Commitment) bool {
	return s == StopCall || c.Doubt != "" || c.Repeats+c.FreshKeys > 0
}

// RestOfCall gives a call that was under way at a death the longest rest of its subject's, so that many deadly ones cost little more than one.
// unended has the notes that the subject's earlier hosts left.
func (s *Shard) RestOfCall(subject string, unended []*pb.Trial, c *tesselv1.Commitment, sort CallSort) (deaths uint32, left time.Duration) {
	if deaths, left = s.restOf(subject, unended, sort.Suspect(c)); left <= 0 && sort == DoCall {
		return s.LingeringRest(subject, LongCallSuspect(c), excusedLongDeaths)
	}
	return deaths, left
}

func (s *Shard) restOf(subject string, unended []*pb.Trial, suspect uint64) (deaths uint32, left time.Duration) {
	if s.Policy.Marks != nil {
		return s.Policy.Marks.RestOfCall(suspect, 0)
	}
	if UnendedOf(unended, pb.TrialInput_PERFORMER_INPUT, suspect).Deaths() == 0 {
		return 0, 0
	}
	stretch := 1 + float64(chain.Digest(subject, "", nil))/math.MaxUint64
	for _, t := range unended {
		if t.Input != pb.TrialInput_PERFORMER_INPUT || t.Deaths() < limits.Trials || !slices.Contains(t.Builds, s.Build) {
			continue
		}
		began := time.UnixMilli(t.SetAsideUnixMs)
		if rest := time.Duration(stretch*float64(t.NextTry().Sub(began))) - s.Clock.Now().Sub(began).Abs(); rest > left {
			deaths, left = t.Deaths(), rest
		}
	}
	return deaths, left
}

// Caller is the subject that a call is for. Its methods are safe for concurrent use.
type Caller interface {
	// Held reports whether this host still holds it.
	Held() bool
	// CallCleared says that a call has returned under its probe.
	CallCleared(suspect uint64)
}

// CallProbe covers one call. A nil one is for a call that is not suspected.
type CallProbe struct {
	shard    *Shard
	caller   Caller
	note     *pb.Trial
	finished atomic.Bool
	// local is nil if the note is saved.
	local *Probe
	// long is the suspect that a Do becomes after longAfter. It is 0 for a Check, which has no right to take so long.
	long       uint64
	becomeLong *time.Timer
	returned   chan struct{}
}

// NewCallProbe starts nothing. unended is as in RestOfCall.
func (s *Shard) NewCallProbe(subject string, caller Caller, unended []*pb.Trial, c *tesselv1.Commitment, sort CallSort) *CallProbe {
	suspect := sort.Suspect(c)
	last := UnendedOf(unended, pb.TrialInput_PERFORMER_INPUT, suspect)
	p := &CallProbe{shard: s, caller: caller, returned: make(chan struct{}), note: &pb.Trial{
		Subject: subject, Input: pb.TrialInput_PERFORMER_INPUT, Suspect: suspect,
		Id: rand.Uint64(), Count: last.GetCount() + 1, Hosts: []*tesselv1.Host{s.Self}, Builds: s.buildsAfter(last),
	}}
	if sort == DoCall {
		p.long = LongCallSuspect(c)
	}
	return p
}

// Begin reports whether a death would now be counted. Either way, end must follow.
func (p *CallProbe) Begin(ctx context.Context) (noted bool) {
	if p == nil {
		return true
	}
	s := p.shard
	if noted = s.Policy.Marks != nil; noted {
		s.Policy.Marks.Calling(p.note.Suspect)
	} else if p.beginLocally() {
		noted = p.caller.Held()
	} else {
		ctx, cancel := context.WithTimeout(ctx, noteTime)
		defer cancel()
		saved := make(chan bool, 1)
		p.note.SetAsideUnixMs = s.Clock.Now().UnixMilli()
		s.open.Store(p.note, nil)
		s.Note(p.note, pb.TrialStage_TRIAL_BEGUN, func() { saved <- true })
		noted = base.Await(ctx, saved) && p.caller.Held()
	}
	p.becomeLong = time.AfterFunc(longAfter, func() {
		if p.long != 0 && s.Ctx.Err() == nil {
			s.Linger(p.note.Subject, p.long, p.returned)
			p.finish(true)
		}
	})
	return noted
}

func (p *CallProbe) beginLocally() bool {
	if p.note.Count == 1 {
		p.local = p.shard.Local(p.note)
	}
	return p.local != nil
}

// End says whether the call was made and has returned. If not, its count stays as it was.
func (p *CallProbe) End(returned bool) {
	if p != nil {
		p.becomeLong.Stop()
		close(p.returned)
		p.finish(returned && p.shard.Ctx.Err() == nil)
	}
}

func (p *CallProbe) finish(cleared bool) {
	if p.finished.Swap(true) {
		return
	}
	s, suspect, how := p.shard, p.note.Suspect, pb.TrialStage_TRIAL_WITHDRAWN
	if cleared {
		how = pb.TrialStage_TRIAL_ENDED
		p.caller.CallCleared(suspect)
	}
	if marks := s.Policy.Marks; marks != nil {
		marks.Called(suspect, cleared)
	} else if p.local != nil {
		p.local.Unmark()
	} else {
		s.open.Delete(p.note)
		s.Note(p.note, how, func() {})
	}
}
