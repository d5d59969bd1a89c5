package host

import (
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// boardTrial is a tractor's way with a handler that kills its process. A tractor has one subject, so it parks the item and
// goes on. An item that has killed it is in the first page of the inbox at the next start, so each of those is noted on the disk first.
type boardTrial struct {
	// through is the sequence of the first page's last item.
	through uint64
	// waiting says that the latest note is not on the disk yet.
	waiting bool
}

// recallTrial is for each load of a subject that a tractor holds.
func (a *incarnation) recallTrial(image *pb.Image) {
	if a.table.host.provisional != nil {
		a.table.lastOnBoard = unendedTrial(image.Trials, pb.TrialInput_INBOX_INPUT)
	}
}

// mayTakeOnBoard is mayDecide for the inbox's first item.
func (a *incarnation) mayTakeOnBoard() bool {
	b, last, sequence, boot := &a.onBoard, a.table.lastOnBoard, a.items.First().Sequence, a.table.host.self.Boot
	if b.through == 0 {
		b.through = a.inboxRead
	}
	var deaths uint32
	switch same := last != nil && last.InboxFloor+1 == sequence; {
	case b.waiting:
		return false
	case sequence > b.through, same && last.Id == boot:
		return true
	case same:
		deaths = last.Count
	}
	if deaths >= limits.Trials {
		if a.refusals == nil {
			a.refusals = map[any]refusals{}
		}
		a.refusals[sequence] = refusals{vetoAfter, refusal.New(refusal.HandlerHung, "the handler did not return before its tractor died, %d times in a row", deaths)}
		return true
	}
	a.table.lastOnBoard, b.waiting = &pb.Trial{Subject: a.id, Input: pb.TrialInput_INBOX_INPUT, Id: boot, Count: deaths + 1, InboxFloor: sequence - 1}, true
	a.table.noteTrial(a.table.lastOnBoard, pb.TrialStage_TRIAL_BEGUN, func() { a.tell(func() { b.waiting = false }) })
	return false
}
