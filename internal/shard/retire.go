package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A subject retires by its last entry, which is its holder's or, for an operator, the shard's own.
// This file says when it may. tombstone.go has what is left, and what becomes of all that comes later.

// Retires is the first format in which a subject can.
const Retires = 5

// CannotRetire refuses a retirement. The obstacle goes on from "while".
func CannotRetire(subject, obstacle string) *tesselv1.Refusal {
	return wrongState("%s cannot retire while %s", subject, obstacle)
}

// IsCannotRetire reports whether a failure, given as an error's text, is from CannotRetire.
func IsCannotRetire(subject, failure string) bool {
	return strings.HasPrefix(failure, CannotRetire(subject, "").Error())
}

// RetiringAwaitsFinish refuses a retirement under a format that has none.
func RetiringAwaitsFinish() *tesselv1.Refusal {
	return refusal.AwaitsFinish("retiring a subject", Retires)
}

// Obstacle names what a host too can see to stand in the way of a retirement, or returns "".
func Obstacle(onTractor bool, unsettled, timers, questions int64) string {
	switch {
	case onTractor:
		return "it is on a tractor"
	case unsettled > 0:
		return fmt.Sprintf("it has unsettled commitments: %d", unsettled)
	case questions > 0:
		return fmt.Sprintf("it has open questions: %d", questions)
	case timers > 0:
		return fmt.Sprintf("it has timers set: %d", timers)
	default:
		return ""
	}
}

// DefersRetirements is the first format in which a step can be saved ahead of the retirement that it decided.
const DefersRetirements = 6

// Handlers that have failed only to retire would wait for each other. So each but the last is saved with RetiresLater.
const onlyRivals = "other handlers that retire it are still to succeed"

// isRival reports whether a handler has failed only to retire.
func (h *head) isRival(failure string) bool {
	return IsCannotRetire(h.subject, failure) || failure == RetiringAwaitsFinish().Error()
}

// MayRetireLater reports whether a step that was refused its retirement can be saved with RetiresLater.
func MayRetireLater(subject string, why *tesselv1.Refusal) bool {
	return why != nil && why.Reason == CannotRetire(subject, onlyRivals).Reason
}

// checkRetirement takes a step that is drafted in full. What is still in the inbox came after the step's own input, and so is no obstacle.
func (m *Machine) checkRetirement(d *draft) *tesselv1.Refusal {
	if d.entry.Retires == nil {
		return nil
	}
	subject := d.head.subject
	switch obstacle := m.obstacle(d, func(string) bool { return false }); {
	case obstacle == "":
		return nil
	case m.follows(retirementsAreDeferred) && m.obstacle(d, d.head.isRival) == "":
		return CannotRetire(subject, onlyRivals)
	default:
		return CannotRetire(subject, obstacle)
	}
}

// obstacle passes over work whose last failure is excused.
func (m *Machine) obstacle(d *draft, excused func(failure string) bool) string {
	h := d.head
	timers := h.TimerItems + d.timers.growth(weighTimer).items - m.excusedTimers(d, excused)
	questions := min(timers, h.openQuestions().items+d.timers.growth(weighQuestion).items)
	switch obstacle := Obstacle(d.byTractor, h.UnsettledItems+d.commitments.growth(weighCommitment).items, timers-questions, questions); {
	case obstacle != "":
		return obstacle
	case m.leavesHandlerFailing(d, excused):
		return "the handler of a commitment has failed, and is to run again"
	case m.leavesParked(d, excused):
		return "it has parked work"
	default:
		return ""
	}
}

// excusedTimers counts among the timers that a step leaves set, and that are parked or whose answers are.
func (m *Machine) excusedTimers(d *draft, excused func(string) bool) int64 {
	names := map[string]bool{}
	m.findParked(d.head, func() rowKey { return parkedTable.of(d.head.subject) }, func(row *tesselv1.Parked) bool {
		name, isSet := row.Item.GetTimer().GetName(), row.Item.GetTimer() != nil
		if message := row.Item.GetMessage(); message.GetAnswer() != nil {
			name = message.Answer.Question
			isSet = Awaits(read[tesselv1.SetTimer](m.view, timerKey(d.head.subject, name)), message)
		}
		if isSet && d.timers.find(name) == nil && row.Failure != nil && excused(row.Failure.Error()) {
			names[name] = true
		}
		return false
	})
	return int64(len(names))
}

func (m *Machine) leavesHandlerFailing(d *draft, excused func(string) bool) bool {
	bars := func(row *commitment.Record) bool {
		return row.Commitment.HandlerFailures > 0 && !excused(row.Commitment.HandlerFailure)
	}
	failing := slices.ContainsFunc(d.commitments.list, func(e *edit[commitment.Record]) bool { return bars(e.after) })
	for _, r := range m.handlerTries(d.head) {
		failing = failing || bars(d.current(m.commitments.named(r.subject, r.name)))
	}
	return failing
}

// leavesParked passes over timers, which stay set while they are parked, and what came after the step's own item, unless that retires too.
func (m *Machine) leavesParked(d *draft, excused func(string) bool) bool {
	taken := d.taken.GetParkedId()
	var passed Sender
	return m.findParked(d.head, func() rowKey { return parkedTable.of(d.head.subject) }, func(row *tesselv1.Parked) bool {
		if row.Failure != nil && excused(row.Failure.Error()) {
			passed = cmp.Or(SenderOf(row.Item), passed) // So is what waits behind it.
		}
		earlier := taken == 0 || row.Id < taken
		rival := row.Id != taken && row.Failure != nil && m.follows(retirementsAreDeferred) && d.head.isRival(row.Failure.Error())
		return (passed == "" || SenderOf(row.Item) != passed) && row.Item.GetTimer() == nil && (earlier || rival)
	}) != nil
}

// handlerTries is in the order of the commitments' ids.
func (m *Machine) handlerTries(h *head) []retry {
	if h.Opened == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(m.owedRetries(rowKey{}.text(h.subject))), func(a, b retry) int { return strings.Compare(a.name, b.name) })
}

// retireIfDecided follows a step. The last of several handlers may see the job ended, and not retire.
func (m *Machine) retireIfDecided(d *draft) {
	if d.head.Retiring && !d.byTractor {
		m.retire(&pb.Retire{Subject: d.head.subject}) // Whatever refuses it ends by another step.
	}
}

// retire has the shard write the last entry.
func (m *Machine) retire(r *pb.Retire) *pb.Result {
	if !m.follows(subjectsRetire) {
		return refuse(errUnknownCommand)
	}
	if refused := checkSubject(r.Subject); refused != nil {
		return refuse(refused)
	}
	h := m.head(r.Subject)
	if h.Retired {
		return &pb.Result{RetiredAt: h.position}
	}
	entry := m.lastEntry(h, cmp.Or(r.Retirement, new(tesselv1.Retirement)))
	refused := cmp.Or(m.checkInTime(r), h.checkExists(), m.checkAtRest(h, r.IdleAt), m.checkNotDue(h, r.IdleAt), m.checkRetirement(&draft{head: h, entry: entry}))
	if refused != nil || r.DryRun {
		return refuse(refused)
	}
	holder, previous := m.authority(h).Holder.GetHost(), h.hash
	h.Run, h.rare().PinnedTo = 0, ""
	if denied := m.step(&pb.Step{Subject: h.subject, PreviousHash: previous[:], Entry: pb.Encode(entry)}, false); denied != nil {
		return denied
	}
	if holder != nil {
		m.applied.Dismissed = append(m.applied.Dismissed, Dismissal{h.subject, holder})
	}
	return &pb.Result{RetiredAt: h.position}
}

// Dismissal names the holder of a subject that its shard has retired, which may still have it in memory.
type Dismissal struct {
	Subject string
	Holder  *tesselv1.Host
}

// checkAtRest is stricter than checkRetirement, since an operator's command has no place in the order of the subject's inputs.
func (m *Machine) checkAtRest(h *head, idleAt uint64) *tesselv1.Refusal {
	switch tractor := m.oustedTractor(h); {
	case tractor != "":
		return CannotRetire(h.subject, "the tractor "+tractor+" is the last to have held it; move it to a server, or take it over")
	case h.AwaitsHost:
		return CannotRetire(h.subject, "it is moving to "+h.rare().PinnedTo)
	case h.InboxItems > 0:
		return CannotRetire(h.subject, "its inbox is not empty")
	case idleAt != 0 && h.position != idleAt:
		return wrongState("%s has taken a step meanwhile", h.subject)
	default:
		return nil
	}
}

// lastEntry begins an epoch of its own, so that each epoch still has one writer.
func (m *Machine) lastEntry(h *head, retirement *tesselv1.Retirement) *tesselv1.Entry {
	return &tesselv1.Entry{
		Position: h.position + 1, Epoch: m.epochFloor(h) + 1, Run: chain.Digest(h.subject, "", h.hash[:]) | 1,
		Time:  timestamppb.New(time.UnixMilli(m.reachedUnixMS)),
		Begin: &tesselv1.Begin{Host: shardAsHost}, Retires: retirement,
	}
}
