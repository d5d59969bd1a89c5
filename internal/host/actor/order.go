package actor

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// This file chooses a subject's next step. Each sort of input has a queue, and one that must wait holds up no other.
// A sort that has had the most of a full turn goes last in the next, so none waits for another's later inputs for more than a few turns.
// backlog.go says what must follow the inbox's earlier items.

// inputSort lists the most pressing first.
type inputSort uint8

const (
	outcomeSort inputSort = iota
	inboxSort
	findingSort
	taskSort
	alarmSort
	requestSort
	inputSorts
)

// rotation is zero unless the subject's last turn was full.
type rotation struct {
	// The sorts from lead on go ahead of the others, once. Outcomes go ahead of all unless outcomesLast, since a crash would lose them.
	lead         inputSort
	outcomesLast bool
}

func (r *rotation) putLast(sort inputSort) {
	if r.outcomesLast = sort == outcomeSort; !r.outcomesLast {
		r.lead = (sort + 1) % inputSorts
	}
}

// takeSteps fills a turn, and reports whether there is more to do.
func (a *Subject) takeSteps() bool {
	length := a.shard.Policy.Turn
	var spent [inputSorts]time.Duration
	a.scratch.slowFor = 0
	for range stepsPerTurn {
		if a.inFlightFull() {
			a.tasksDue = a.tasksDue || a.view.Timed() || a.view.OwesUndated() || a.onBoard() // So that stepAlarm sees the last step.
			return false
		}
		before := a.scratch.slowFor
		sort, stepped := a.step()
		if !stepped {
			a.rotation = rotation{}
			a.readInbox(true)
			return false
		}
		if a.shard.EndingActions.Load() {
			a.putLast(sort)
			a.outcomesLast = false
			return true
		}
		spent[sort] += max(a.scratch.slowFor-before, length/stepsPerTurn)
		if a.view == nil || a.run != a.shard.Run.Load() || a.scratch.Worker.CutShort() || a.scratch.slowFor >= length {
			break
		}
	}
	a.putLast(inputSort(slices.Index(spent[:], slices.Max(spent[:]))))
	return true
}

// step sees to one input, and reports whether there was one that could be.
func (a *Subject) step() (inputSort, bool) {
	if only := a.onlyEnds(); only || !a.outcomesLast {
		if stepped := a.stepOutcome(); stepped || only {
			return outcomeSort, stepped
		}
	}
	for ; a.lead != outcomeSort; a.lead = (a.lead + 1) % inputSorts {
		if a.stepSort(a.lead) {
			return a.lead, true
		}
	}
	for sort := inboxSort; sort < inputSorts; sort++ {
		if a.stepSort(sort) {
			return sort, true
		}
	}
	return outcomeSort, a.outcomesLast && a.stepOutcome()
}

func (a *Subject) stepSort(sort inputSort) bool {
	switch {
	case sort == inboxSort && a.items.Len() > 0:
		return a.stepAside() || a.stepRequest() || a.stepInbox() // A request that need not follow the first item came before it.
	case sort == inboxSort:
		return a.stepAside() || a.stepGrant()
	case a.mustStartNothing():
		return false
	case sort == findingSort:
		return a.stepFinding()
	case sort == taskSort:
		return a.stepTasks()
	case sort == alarmSort:
		return a.stepAlarm()
	default:
		return a.stepRequest() || a.items.Len() == 0 && a.stepBegin()
	}
}

// mustStartNothing holds while the subject's next input may kill the process, or it is taken up only to be moved on.
func (a *Subject) mustStartNothing() bool {
	if t := a.probe; t != nil && !t.saved && (t.Note.Input == pb.TrialInput_INBOX_INPUT || t.Note.Input == pb.TrialInput_CHECK_INPUT) {
		return true
	}
	return a.epoch == 0 && a.items.Len() > 0 && a.items.First().GetMove() != nil
}
