package freight

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
)

// A silent tractor may be dead, or at work in a lane, and may have finished. It
// keeps its subject and all that it records. The job, which a server runs, asks the crane.

const silenceTimer = "silence"

// spareGap spaces the offers of a job, and gives the spares their order.
const spareGap = time.Second

// CheckHaul asks the crane about an overdue move.
var CheckHaul *tessel.LookupType[Job, Move]

var (
	overdueAndSilent *tessel.CommandType[struct{}, tessel.None]
	spareIsHeard     *tessel.CommandType[Assignment, tessel.None]
)

func init() {
	CheckHaul = tessel.Lookup(Jobs, "check-haul", onHaulChecked)
	overdueAndSilent = tessel.Command(Jobs, "overdue-and-silent", onOverdueAndSilent, tessel.Internal())
	spareIsHeard = tessel.Command(Jobs, "spare-is-heard", onSpareHeard, tessel.Internal())
}

var (
	lookupChanged = tessel.Event(Jobs, "lookup-changed", func(j *Job, id string) { j.Lookup = id })
	keyClosed     = tessel.Event(Jobs, "key-closed", func(j *Job, _ struct{}) { j.ClosedKeys, j.Takers = j.ClosedKeys+1, nil })
)

// goOn sets the timers that keep an unfinished job moving: for the deadline and the silence of the tractor
// that it depends on, or else for a spare to be heard. j is as the decision leaves it.
func goOn(d *tessel.Decision, j Job) {
	if d.CancelTimer(silenceTimer); len(j.Takers) > 0 && !j.By.IsZero() {
		overdueAndSilent.ScheduleWhenSilent(d, silenceTimer, Tractors.Subject(d.Site(), j.Takers[0]), j.CheckAt, struct{}{})
	}
	if !j.needsTractor() {
		return
	}
	for i, tractor := range j.candidates() {
		due := d.Now().Add(time.Duration(i+1) * spareGap)
		spareIsHeard.ScheduleWhenHeard(d, spareTimer(i), Tractors.Subject(d.Site(), tractor), due, Assignment{tractor})
	}
}

func onOverdueAndSilent(d *tessel.Decision, j Job, _ struct{}) error {
	if j.Lookup == "" {
		lookupChanged.Record(d, CheckHaul.AskAbout(d, Tractors.Subject(d.Site(), j.Takers[0]), j.key(d.Subject()), j.Move))
	}
	return nil
}

func onHaulChecked(d *tessel.Decision, j Job, found tessel.Finding[Move]) {
	j.Lookup = ""
	lookupChanged.Record(d, j.Lookup)
	switch {
	case j.Status.final():
	case found.Used:
		finish(d, j, Progress{Status: Done})
	case found.Closed:
		nextKey(d, j, "the move was overdue, its tractor was silent, and the crane had not done it")
	default:
		j.progress(d, Progress{Status: Unassigned, Reason: "an operator ended the question to the crane: " + found.Reason})
	}
}

// nextKey starts afresh, now that no tractor can do the move under the present key.
func nextKey(d *tessel.Decision, j Job, why string) {
	for _, tractor := range j.Takers {
		recall.Tell(d, Tractors.Subject(d.Site(), tractor), struct{}{})
	}
	j.Takers = nil
	keyClosed.Record(d, struct{}{})
	j.progress(d, Progress{Status: Unassigned, Reason: why})
	goOn(d, j)
}

func onSpareHeard(d *tessel.Decision, j Job, spare Assignment) error {
	if j.needsTractor() {
		makeOffer(d, j, spare.Tractor)
	}
	return nil
}

func (j Job) needsTractor() bool { return j.Status == Unassigned && len(j.Takers) == 0 }

func (j Job) candidates() []string {
	if len(j.Spares) == 0 {
		return nil
	}
	return append(slices.Clone(j.Spares), j.Tractor)
}

func stopSeeking(d *tessel.Decision, j Job) {
	for i := range j.candidates() {
		d.CancelTimer(spareTimer(i))
	}
}

func spareTimer(i int) string { return fmt.Sprint("spare-", i) }
