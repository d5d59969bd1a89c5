package crashguard

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/host/decide"
)

// Task is a run of a kind's code outside a step. It gets a goroutine of its own, which it may end or keep without harm.
type Task struct{ Subject, What string }

// What a task does to its subject's state.
const (
	Rebuilt = "rebuilt"
	Encoded = "encoded"
	Read    = "read"
)

var (
	errExited = errors.New("the kind's code ended its goroutine")
	// ErrGivenUp leaves whatever the task was given to its goroutine.
	ErrGivenUp   = errors.New("the kind's code did not return")
	errStillHung = errors.New("the kind's code has yet to return from an earlier try")
)

// RunTask waits for work, and gives it up if one of its calls hangs. It does not start one whose last try still hangs, which
// would cost another goroutine. If slow is not nil, it is called at each look that finds a late task in the kind's code.
// suspect names the call that is given up.
func (s *Shard) RunTask(e Task, slow func(), suspect func() uint64, work func(*decide.Calls)) error {
	if s.stillHangs(e) {
		return errStillHung
	}
	return s.watchTask(func() Task { return e }, slow, suspect, work)
}

func (s *Shard) stillHangs(e Task) bool {
	if s.hungTasks.Load() == 0 {
		return false
	}
	givenUp, _ := s.slowTasks.Load(e)
	return givenUp == true
}

// watchTask is runErrand for work that may do one task after another. current says which it is at.
func (s *Shard) watchTask(current func() Task, slow func(), suspect func() uint64, work func(*decide.Calls)) error {
	e := current()
	calls, ended, err := new(decide.Calls), make(chan struct{}), errExited
	go func() {
		defer close(ended)
		work(calls)
		err = nil
	}()
	// Spans count the looks, so a frozen process adds nothing.
	looks := time.NewTicker(WatchEvery)
	defer looks.Stop()
	var seenCall uint64
	forget := func(age time.Duration) {
		if age > HungAfter {
			s.slowTasks.CompareAndDelete(e, false)
		}
	}
	for age, seenFor := WatchEvery, WatchEvery; ; age, seenFor = age+WatchEvery, seenFor+WatchEvery {
		select {
		case <-ended:
			forget(age)
			return err
		case <-looks.C:
		}
		if call := calls.Running(); call != seenCall {
			seenCall, seenFor = call, 0
		}
		// This is read after the call's number, so it is that call's task if the call is still there to be given up.
		if now := current(); now != e {
			forget(age)
			e, age = now, 0
		}
		if seenCall != 0 && slow != nil {
			slow()
		}
		if age == HungAfter {
			s.Log.Error("a subject's state is still being "+e.What+", so its code may hang", "subject", e.Subject, "after", HungAfter)
			s.slowTasks.LoadOrStore(e, false)
		}
		if seenFor >= Patience(s.KindOf(e.Subject), s.Hurried(e.Subject)) && calls.End(seenCall) {
			s.hungTasks.Add(1)
			s.slowTasks.Store(e, true)
			if s.Linger(e.Subject, suspect(), ended); seenFor >= GiveUpAfter {
				s.Standbys.HoldUntil(s.Number, ended)
			}
			go func() {
				<-ended
				s.slowTasks.Delete(e)
				s.hungTasks.Add(-1)
			}()
			return ErrGivenUp
		}
	}
}

// Stalled adds the tasks that have lasted too long.
func (g *Guard) Stalled(stalled *tesselv1.Stalled) {
	for key := range g.slowTasks.Range {
		task := key.(Task)
		stalled.HungHandlers++
		stalled.HungHandlerExample = fmt.Sprintf("%s, as its state is %s on %s", task.Subject, task.What, g.host.Self.Name)
	}
}
