package actor

import "fmt"

// violated ends the process. A subject that has broken its own rules may start an action twice, and its shard will give it another host.
func (a *Subject) violated(format string, args ...any) {
	panic(fmt.Sprintf("subject %s: %s", a.ID, fmt.Sprintf(format, args...)))
}

// checkInvariants states what holds between turns. It allocates nothing unless one fails.
func (a *Subject) checkInvariants(how Ending) {
	holds := func(is bool, what string) {
		if !is {
			a.violated("it is not so that %s", what)
		}
	}
	holds(!a.held || a.epoch != 0 && !a.fenced, "only the holder of an epoch takes requests straight")
	holds(!a.fenced || a.view == nil, "a fenced subject has no view")
	holds(a.view == nil || !a.view.Spoiled(), "no view has changes that no entry records")
	holds(a.view == nil || a.loading == nil, "a subject loads only while it has no view")
	holds(a.inFlight.Len() > 0 || !a.broken && a.redo.empty(), "rejected steps' requests are back in line once all steps have their results")
	holds(how > EndIdle || !a.busy(), "a subject that may leave memory would lose nothing")

	var steps, bytes int32
	for f := a.inFlight.first; f != nil; f = f.next {
		steps, bytes = steps+1, bytes+f.bytes
		holds(f.view != a.view || f.position <= a.view.Position(), "the view is past each of its steps")
		holds(f.view != a.view || f.position > a.saved, "a step in flight is not known to be saved")
		for at := f.releases.first; at != nil; at = at.next {
			holds(!at.saved, "a release in flight is not saved")
		}
	}
	holds(steps == a.inFlight.count && bytes == a.inFlight.bytes, "the steps in flight are counted")
	for at := a.ready.first; at != nil; at = at.next {
		holds(at.saved && !at.Claimed(), "a call that is ready has a saved release, and has not started")
	}
	for at := a.ended.first; at != nil; at = at.next {
		holds(at.saved && at.report.Outcome != nil && at.Claimed(), "a call that has ended has its report, and cannot start")
	}
}
