package host

import (
	"errors"
	"time"

	"github.com/tessel-freight/tessel/internal/host/decide"
)

// errand is a run of a kind's code outside a step. It gets a goroutine of its own, which it may end or keep without harm.
type errand struct{ subject, what string }

// What an errand does to its subject's state.
const rebuilt, encoded, shown = "rebuilt", "encoded", "read"

var (
	errExited = errors.New("the kind's code ended its goroutine")
	// After errGivenUp, whatever the errand was given is still its goroutine's.
	errGivenUp   = errors.New("the kind's code did not return")
	errStillHung = errors.New("the kind's code has yet to return from an earlier try")
)

// runErrand waits for work, and gives it up if one of its calls hangs. It does not start one whose last try still hangs, which
// would cost another goroutine. If slow is not nil, it is called at each look that finds a late errand in the kind's code.
// suspect names the call that is given up.
func (t *table) runErrand(e errand, slow func(), suspect func() uint64, work func(*decide.Calls)) error {
	if t.host.stillHangs(e) {
		return errStillHung
	}
	return t.watchErrand(func() errand { return e }, slow, suspect, work)
}

func (h *Host) stillHangs(e errand) bool {
	if h.hungErrands.Load() == 0 {
		return false
	}
	givenUp, _ := h.slowErrands.Load(e)
	return givenUp == true
}

// watchErrand is runErrand for work that may do one errand after another. current says which it is at.
func (t *table) watchErrand(current func() errand, slow func(), suspect func() uint64, work func(*decide.Calls)) error {
	h, e := t.host, current()
	calls, ended, err := new(decide.Calls), make(chan struct{}), errExited
	go func() {
		defer close(ended)
		work(calls)
		err = nil
	}()
	// Spans count the looks, so a frozen process adds nothing.
	looks := time.NewTicker(watchEvery)
	defer looks.Stop()
	var seenCall uint64
	forget := func(age time.Duration) {
		if age > hungAfter {
			h.slowErrands.CompareAndDelete(e, false)
		}
	}
	for age, seenFor := watchEvery, watchEvery; ; age, seenFor = age+watchEvery, seenFor+watchEvery {
		select {
		case <-ended:
			forget(age)
			return err
		case <-looks.C:
		}
		if call := calls.Running(); call != seenCall {
			seenCall, seenFor = call, 0
		}
		// This is read after the call's number, so it is that call's errand if the call is still there to be given up.
		if now := current(); now != e {
			forget(age)
			e, age = now, 0
		}
		if seenCall != 0 && slow != nil {
			slow()
		}
		if age == hungAfter {
			h.log.Error("a subject's state is still being "+e.what+", so its code may hang", "subject", e.subject, "after", hungAfter)
			h.slowErrands.LoadOrStore(e, false)
		}
		if seenFor >= t.patienceWith(e.subject) && calls.End(seenCall) {
			h.hungErrands.Add(1)
			h.slowErrands.Store(e, true)
			if t.linger(e.subject, suspect(), ended); seenFor >= giveUpAfter {
				h.follower.markUntil(t.shard, ended)
			}
			go func() {
				<-ended
				h.slowErrands.Delete(e)
				h.hungErrands.Add(-1)
			}()
			return errGivenUp
		}
	}
}
