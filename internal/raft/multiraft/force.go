package multiraft

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Forced recovery takes one replica's whole log as committed, with the witnesses' tails that continue it, so it keeps all that
// a restart would. It starts again from there with a membership that lacks the lost servers. The log goes on at a
// term and index far above any that those can hold. So if one of them does come
// back, it is simply behind, and a copy replaces what it has.

const (
	// indexLeap is more entries than the lost servers can hold unknown to the rest.
	indexLeap = 1_000_000_000_000
	// surveyTime is how long a group must stand still, and the named servers stay quiet.
	surveyTime = 2 * electionTimeout
	// surveyLife is how long after it began a survey may be acted on. Only a freeze takes that long.
	surveyLife = 5 * surveyTime
)

// Forcings counts the forced recoveries in a log up to an index. Terms cannot: they also
// leap at a seal, and a history that was given up takes on any higher one that it hears.
func Forcings(index uint64) uint64 { return index / indexLeap }

// ErrBadForce says that a group may not be forced as asked. Nothing was changed.
var ErrBadForce = errors.New("consensus: forced recovery refused")

// BetterCopyError says that another replica has more, so the group must be forced there.
type BetterCopyError struct{ At NodeID }

func (e BetterCopyError) Error() string {
	return fmt.Sprintf("%v: node %d has a later copy", ErrBadForce, e.At)
}

func (BetterCopyError) Unwrap() error { return ErrBadForce }

// UnnamedError says that a server which may hold a later copy does not answer, and was not given up.
type UnnamedError struct{ ID NodeID }

func (e UnnamedError) Error() string {
	return fmt.Sprintf("%v: node %d does not answer, and was not named", ErrBadForce, e.ID)
}

func (UnnamedError) Unwrap() error { return ErrBadForce }

// Loss says what forcing a group gives up.
type Loss struct {
	// Kept is the last index that survives. Anything saved after it is lost.
	Kept uint64
	// Witnessed is set if a server knows of entries that no survivor has, and is
	// the index of the last. If it is zero, entries may still have been lost.
	Witnessed uint64
	// Voters are those that go on. With only one, entries are saved on one disk until another is promoted.
	Voters []NodeID
	// Whole says that the survivors prove that no saved entry is lost.
	Whole bool
	// SurvivorsRestarted says that only the few voters of an earlier forcing are known, and that all who answer have restarted.
	// Their disks may be from before the group grew again.
	SurvivorsRestarted bool
}

// survey asks all of a group's servers how far they are.
type survey struct {
	nonce             uint64
	began             time.Time
	answers, attested map[NodeID]*report
	without           []NodeID
	// commit, last and leadership are the replica's when the survey began.
	commit, last uint64
	leadership   Leadership
	// tail is what the witnesses add to this replica's log.
	tail tail
	// applying stops the replica from taking messages while its machine moves on.
	applying bool
}

// Assess says what Force would lose, and changes nothing.
func (g *Group) Assess(ctx context.Context, without []NodeID) (Loss, error) {
	return g.afterSurvey(ctx, without, func(*survey, Loss) error { return nil })
}

// Force is the last resort for a group that waits for servers which are gone for
// good: it goes on from this replica's log without them. The caller must be sure
// that they are stopped. With none named, it gives up the entries that replicas have
// lost, or may have lost with an old disk. It takes two seconds to check that the group is stuck, that none of them
// answers, and that every other server that may hold a copy does.
// The group is left with no witnesses.
// If last is not nil and gives an entry, the machine applies that after those that are kept, and never goes on without it.
// After an error other than ErrBadForce, it may still take effect.
func (g *Group) Force(ctx context.Context, without []NodeID, last func(Loss) []byte) (Loss, error) {
	return g.afterSurvey(ctx, without, func(s *survey, loss Loss) error {
		if last == nil {
			return g.leap(s, loss, nil)
		}
		return g.leap(s, loss, last(loss))
	})
}

func (g *Group) afterSurvey(ctx context.Context, without []NodeID, then func(*survey, Loss) error) (loss Loss, err error) {
	s := &survey{nonce: rand.Uint64(), began: time.Now(), without: without, answers: map[NodeID]*report{}, attested: map[NodeID]*report{}}
	if err := g.call(func() error { return g.beginSurvey(s) }); err != nil {
		return loss, err
	}
	defer func() { _ = g.call(func() error { g.survey = nil; return nil }) }() // fails only if the replica has stopped
	select {
	case <-time.After(surveyTime):
	case <-ctx.Done():
		return loss, ctx.Err()
	}
	if err := g.call(func() (err error) { loss, err = g.judge(s); return err }); err != nil {
		return Loss{}, err
	}
	return loss, then(s, loss)
}

func (g *Group) beginSurvey(s *survey) error {
	if g.survey != nil {
		return fmt.Errorf("%w: another is under way", ErrBadForce)
	}
	// A leader outlasts its witnesses, so only an entry shows whether an idle group can save without them.
	if g.leads() && g.log.commit == g.log.lastIndex() && len(except(g.members.witnesses, s.without...)) < len(g.members.witnesses) {
		_ = g.raft().Propose(nil) // dropped only during a transfer
		g.handleReady()
	}
	s.commit, s.last, s.leadership, g.survey = g.log.commit, g.log.lastIndex(), g.leadership, s
	return nil
}

// surveyed returns every server that any known membership names.
func (g *Group) surveyed(s *survey) (voters, witnesses []NodeID) {
	for _, m := range append(g.membersKnownTo(s.answers, s.attested), g.proposed()...) {
		voters, witnesses = union(voters, m.voters), union(witnesses, m.witnesses)
	}
	return except(voters, g.self), except(witnesses, g.self)
}

func (g *Group) pollSurvey() {
	s := g.survey
	g.dropLostCopy(s.without)
	voters, witnesses := g.surveyed(s)
	for _, id := range union(voters, g.otherServers()) {
		g.sendReport(id, kindSurvey, s.nonce, 0)
	}
	for _, id := range union(witnesses, g.otherServers()) {
		g.engine.outbox.addReport(id, g.log.id, kindSeal, &report{nonce: s.nonce})
	}
}

// dropLostCopy gives up a copy that has stopped coming from a named server. Its stream may take minutes to end.
func (g *Group) dropLostCopy(without []NodeID) {
	if !g.importing || !slices.Contains(without, g.source.peer) || !g.engine.silent(g.source.peer) {
		return
	}
	if cameAt := g.source.cameAt.Load(); cameAt == nil || time.Since(*cameAt) >= surveyTime/2 {
		g.source.abort(errCopyOrphaned)
	}
}

// vouched reports whether this replica may go on though it has lost its log.
func (g *Group) vouched() bool { return g.view.index > 0 && len(g.unvouched()) == 0 }

func (g *Group) answerSurvey(to NodeID, nonce uint64) {
	r := g.describe()
	r.nonce, r.vouched = nonce, g.vouched()
	g.engine.outbox.addReport(to, g.log.id, kindAnswer, r)
}

func (s *survey) heard(id NodeID) bool { return s.answers[id] != nil || s.attested[id] != nil }

// latestView returns the latest membership that this replica or any that answered knows to be committed.
func (s *survey) latestView(view members) members {
	for _, answer := range s.answers {
		if answer.view.index > view.index {
			view = answer.view
		}
	}
	return view
}

// take reports whether a message was an answer to the survey.
func (s *survey) take(m message) bool {
	switch {
	case s == nil || m.report == nil || m.report.nonce != s.nonce:
		return false
	case m.kind == kindAnswer:
		s.answers[m.from] = m.report
	case m.kind == kindSealed:
		s.attested[m.from] = m.report
	}
	return true
}

func refuseForce(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBadForce, fmt.Sprintf(format, args...))
}

// stuck reports whether the group has stood still for want of a quorum. An idle one commits nothing either,
// so an entry or a change of leader that began during the survey is no evidence: it may be about to succeed.
func (g *Group) stuck(s *survey) bool {
	if g.log.commit != s.commit || g.importing {
		return false
	}
	entryWaited := s.commit < min(s.last, g.log.lastIndex())
	changesLeader := s.leadership.Leader != 0 && g.leadership.Term > s.leadership.Term
	return entryWaited || g.leadership.Leader == 0 && !changesLeader
}

func (g *Group) judge(s *survey) (Loss, error) {
	if !g.stuck(s) {
		return Loss{}, refuseForce("the group is not stuck")
	}
	if err := g.checkAbsences(s, s.without); err != nil {
		return Loss{}, err
	}
	voters, _ := g.surveyed(s)
	s.tail = s.tailAfter(g.log.end())
	loss := Loss{Kept: s.tail.end().index, Voters: []NodeID{g.self}}
	best, end := g.self, g.log.end()
	for _, id := range slices.Sorted(maps.Keys(s.answers)) {
		if end.before(s.answers[id].end) {
			best, end = id, s.answers[id].end
		}
		if slices.Contains(voters, id) || g.view.index == 0 {
			loss.Voters = append(loss.Voters, id)
		}
	}
	if best != g.self {
		return Loss{}, BetterCopyError{best}
	}
	reached := g.log.lost
	for _, answer := range s.answers {
		reached = later(reached, answer.lost)
	}
	for _, answer := range s.attested {
		reached = later(reached, answer.end)
	}
	if s.tail.end().before(reached) {
		loss.Witnessed = reached.index
	}
	if end.index < g.view.index {
		loss.Witnessed = max(loss.Witnessed, g.view.index)
	}
	loss.Whole = loss.Witnessed == 0 && g.metEverySave(s)
	if view := s.latestView(g.view); Forcings(view.index) > 0 && len(view.voters) < minVoters {
		answered := g.those(view.voters, s.answers, func(*report) bool { return true })
		running := g.those(view.voters, s.answers, func(r *report) bool { return !r.recovering })
		loss.SurvivorsRestarted = len(answered) > 0 && len(running) == 0
	}
	switch {
	case len(s.without) > 0 || loss.Witnessed > 0 || g.mayLackEntries(s, loss.Voters, reached):
		return loss, nil
	case g.survivorsRestarted(s.latestView(g.view), s.answers): // This replica need not be one of them: a learner may have the latest log.
		return loss, nil
	case g.node == nil && g.listening():
		return Loss{}, refuseForce("it has lost nothing, and only waits for the control group")
	}
	return Loss{}, refuseForce("no server was named, and none knows of a lost entry")
}

// tailAfter returns the entries by which the witnesses continue a log.
func (s *survey) tailAfter(end point) tail {
	all := tail{after: end}
	for range s.attested { // One tail may begin where another ends.
		for _, witness := range s.attested {
			all.entries = append(all.entries, witness.tail.past(all.end()).entries...)
		}
	}
	return all
}

// mayLackEntries reports whether the voters cannot show that they have the whole log. If they can, they go on by themselves, however long that takes.
func (g *Group) mayLackEntries(s *survey, voters []NodeID, reached point) bool {
	emptied := g.those(voters, s.answers, func(r *report) bool { return r.emptied })
	// With none of these, a former voter or a learner holds what the voters have lost.
	whole := g.those(g.view.voters, s.answers, func(r *report) bool {
		return r.end.index >= g.view.index && !s.tailAfter(r.end).end().before(reached)
	})
	unvouched := slices.ContainsFunc(emptied, func(id NodeID) bool {
		return id == g.self && !g.vouched() || id != g.self && !s.answers[id].vouched
	})
	return len(whole) == 0 && g.view.index > 0 || len(emptied) > 1 && unvouched
}

// checkAbsences demands that the named servers are silent, and that no other is which may hold a copy.
func (g *Group) checkAbsences(s *survey, without []NodeID) error {
	needed, witnesses := g.surveyed(s)
	if g.view.index == 0 || g.view.mayMoveUnwitnessed() && g.restartedTogether(s.answers) {
		needed = union(needed, g.otherServers())
	}
	if len(g.those(g.view.voters, s.answers, func(r *report) bool { return r.emptied })) > 1 {
		needed = union(needed, witnesses)
	}
	awaited := union(needed, witnesses, g.possibleSurvivors(s.answers, s.attested))
	if len(without) > 0 && len(except(without, awaited...)) == len(without) {
		return refuseForce("none of %v is another voter or a witness of the group", without)
	}
	if i := slices.IndexFunc(without, func(id NodeID) bool { return id == g.self || s.heard(id) }); i >= 0 {
		return refuseForce("node %d is running", without[i])
	}
	if unheard := slices.DeleteFunc(except(needed, without...), s.heard); len(unheard) > 0 {
		return UnnamedError{unheard[0]}
	}
	return nil
}

// termAt is the least term for a group that is forced at some time. Every server may have forgotten
// an earlier recovery, and then only the clock is ahead of it: no group leaps once a second.
func termAt(now time.Time) uint64 {
	const mostSeconds = math.MaxInt64 / termLeap
	return uint64(min(max(now.Unix(), 0), mostSeconds)) * termLeap
}

// leap moves the machine past the end of the log, in one step so that a crash
// leaves all of it or none. The log then follows, as it does after a copy.
func (g *Group) leap(s *survey, loss Loss, last []byte) error {
	var kept []*raftpb.Entry
	var mark Mark
	next := members{index: max(loss.Kept, loss.Witnessed) + indexLeap, voters: loss.Voters}
	if earlier := g.engine.config.Forcings; earlier != nil {
		next.index = max(next.index, (earlier(g.log.id)+1)*indexLeap)
	}
	err := g.call(func() (err error) {
		if g.log.end() != s.tail.after || g.importing {
			return fmt.Errorf("%w: the group has moved on", ErrBadForce)
		}
		if time.Since(s.began) > surveyLife {
			return refuseForce("it was held up for over %v", surveyLife)
		}
		s.applying = true
		g.workers.Add(1)
		mark = Mark{next.index, max(highestTerm(g.log, s.answers, s.attested)+termLeap, termAt(time.Now())), next.appendTo(nil)}
		kept, err = raftStorage{g}.Entries(g.applied.index+1, s.tail.after.index+1, math.MaxUint64)
		if kept = slices.Concat(kept, s.tail.asEntries()); last != nil {
			kept = append(kept, &raftpb.Entry{Term: new(mark.Term), Index: new(mark.Index), Data: last})
		}
		return err
	})
	if s.applying {
		defer g.workers.Done()
	}
	if err != nil {
		return err
	}
	if err := g.applier.leap(kept, s.commit, mark); err != nil {
		if g.ctx.Err() == nil {
			g.engine.fail(fmt.Errorf("force group %d: %w", g.log.id, err))
		}
		return err
	}
	return g.call(func() error {
		g.logger.Warn("forced to go on", "voters", loss.Voters, "kept", loss.Kept, "witnessed", loss.Witnessed)
		g.begunAt = point{mark.Term, mark.Index}
		// The witnesses hear of it before any entry is saved. A leader repeats that (tellOfForcing).
		for _, id := range except(g.otherServers(), next.voters...) {
			g.engine.outbox.addReport(id, g.log.id, kindNote, &report{term: mark.Term, end: g.begunAt, view: next})
		}
		snapshot := snapshotAt(g.begunAt, next)
		if g.node == nil {
			g.adoptCopy(snapshot)
			return nil
		}
		g.step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(uint64(g.self)), To: new(uint64(g.self)), Term: new(mark.Term), Snapshot: snapshot})
		g.forgetLeader()
		return nil
	})
}

// mayBeGivenUp keeps a leader from saving and from confirming reads. Abandoned servers that were only frozen or cut off are still a quorum.
func (g *Group) mayBeGivenUp() bool { return g.engine.thawing || g.givenUp() }

// givenUp keeps a replica from leading at all. It needs no vote of the survivors, and would depose their leader with their own term.
func (g *Group) givenUp() bool {
	heard := g.engine.config.ForcingsHeard
	return heard != nil && heard(g.log.id) > Forcings(g.log.lastIndex())
}

// tellOfForcing has every other server of the site witness that the group was forced.
// Replicas that were given up then wait for this history, whichever of those they ask.
func (g *Group) tellOfForcing() {
	forcings := Forcings(g.onQuorum())
	if forcings == 0 {
		return
	}
	g.sendNote(tail{}, slices.DeleteFunc(g.otherServers(), func(id NodeID) bool {
		return g.members.isVoter(id) || g.engine.silent(id) || Forcings(g.leading.witnesses[id].index) >= forcings
	})...)
}
