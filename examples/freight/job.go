package freight

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
)

// Job is the state of one move of one container.
type Job struct {
	Order
	Progress
	Schedule
	// ClosedKeys counts the keys under which the crane has promised never to do the move.
	ClosedKeys int `json:"closed_keys"`
	// Takers are the tractors that have taken the move on under the present key. At most one of them is granted that key.
	Takers []string `json:"takers"`
	// Lookup is the id of a question to the crane that is not yet answered.
	Lookup string `json:"lookup"`
}

// key changes only once the crane has closed the last one, so the move cannot run twice.
func (j Job) key(job string) string {
	if j.ClosedKeys == 0 {
		return job
	}
	return fmt.Sprintf("%s#%d", job, j.ClosedKeys+1)
}

// Order gives a move to a tractor.
type Order struct {
	Move
	Assignment
	// Spares are offered the move if that tractor does not do it. With none, a person must reassign it.
	Spares []string `json:"spares"`
}

// Schedule says when a silent tractor is given up.
type Schedule struct {
	// CheckAt is the deadline. A tractor that gets the move after that has as long as the first had, since it too will pass through lanes.
	CheckAt time.Time     `json:"check_at,omitzero"`
	Allowed time.Duration `json:"allowed"`
}

type offering struct {
	Order
	Schedule
}

// MaxSpares is how many spare tractors an order may name.
const MaxSpares = 8

// Assignment names a tractor of the job's site.
type Assignment struct {
	Tractor string `json:"tractor"`
}

// Progress is how a job stands, and why.
type Progress struct {
	Status Status `json:"status"`
	Reason string `json:"reason,omitempty"`
}

// Status is empty until the job is dispatched.
type Status string

// The statuses of a job. Done and Failed are final.
const (
	Offered    Status = "offered"
	Accepted   Status = "accepted"
	Unassigned Status = "unassigned"
	Done       Status = "done"
	Failed     Status = "failed"
)

func (s Status) final() bool { return s == Done || s == Failed }

// AnswerTime is how long a job waits for a tractor to answer its offer.
const AnswerTime = 10 * time.Second

// Jobs is the kind "job".
var Jobs = tessel.Define[Job]("job")

var (
	offered = tessel.Event(Jobs, "offered", func(j *Job, o offering) {
		j.Order, j.Schedule, j.Progress = o.Order, o.Schedule, Progress{Status: Offered}
	})
	takersChanged = tessel.Event(Jobs, "takers-changed", func(j *Job, takers []string) { j.Takers = takers })

	// Progressed is the event of a job's status changing after an offer.
	Progressed = tessel.Event(Jobs, "progressed", func(j *Job, now Progress) { j.Progress = now })
)

// Dispatch starts a job.
var Dispatch = tessel.Command(Jobs, "dispatch", func(d *tessel.Decision, j Job, order Order) error {
	switch {
	case j.Status != "":
		return tessel.Refuse("dispatched", "the job is already %s", j.Status)
	case order.Container == "" || order.Crane == "" || order.Tractor == "":
		return tessel.Refuse("invalid", "an order needs a container, a crane and a tractor")
	case len(order.Spares) > MaxSpares || slices.Contains(order.Spares, ""):
		return tessel.Refuse("invalid", "an order names at most %d spare tractors", MaxSpares)
	}
	j.Order, j.Schedule = order, Schedule{CheckAt: order.By, Allowed: max(order.By.Sub(d.Now()), AnswerTime)}
	d.Label("container", order.Container)
	d.Label("crane", order.Crane)
	makeOffer(d, j, order.Tractor)
	return nil
})

// Reassign offers an unfinished job to another tractor. It is safe even if the
// first one is out of reach and already driving.
var Reassign = tessel.Command(Jobs, "reassign", func(d *tessel.Decision, j Job, to Assignment) error {
	switch {
	case j.Status == "" || j.Status.final():
		return tessel.Refuse("not_under_way", "the job's status is %q", j.Status)
	case to.Tractor == "":
		return tessel.Refuse("invalid", "the tractor is missing")
	}
	makeOffer(d, j, to.Tractor)
	return nil
})

func makeOffer(d *tessel.Decision, j Job, tractor string) {
	if tractor != j.Tractor {
		recall.Tell(d, Tractors.Subject(d.Site(), j.Tractor), struct{}{})
	}
	stopSeeking(d, j)
	// A spare changes places with the last tractor, which is tried again after the others.
	if slices.Contains(j.Spares, tractor) {
		j.Spares = append(without(j.Spares, tractor), j.Tractor)
	}
	j.Tractor, j.Status = tractor, Offered
	if !j.By.IsZero() && d.Now().After(j.By) && len(j.Takers) == 0 {
		j.CheckAt = d.Now().Add(j.Allowed)
	}
	offered.Record(d, offering{j.Order, j.Schedule})
	d.Label("tractor", tractor)
	d.Due(j.By, "offered to "+tractor)
	offer.Ask(d, Tractors.Subject(d.Site(), tractor), Offer{j.Move, j.key(d.Subject())}, AnswerTime)
}

// progress records how the job stands, and what a supervisor sees of it once it is late.
func (j *Job) progress(d *tessel.Decision, now Progress) {
	j.Progress = now
	Progressed.Record(d, now)
	switch {
	case now.Status.final():
		d.ClearDue()
	case len(j.Takers) > 0:
		d.Due(j.By, "under way with "+j.Takers[0])
	case len(j.Spares) == 0:
		d.Due(d.Now(), "waiting for a person to reassign it")
	default:
		d.Due(j.By, "waiting for a spare tractor")
	}
}

func without(tractors []string, tractor string) []string {
	return slices.DeleteFunc(slices.Clone(tractors), func(other string) bool { return other == tractor })
}

var _ = tessel.OnAnswer(Jobs, offer, func(d *tessel.Decision, j Job, a tessel.Answer[Offer, News]) {
	if a.Replied() {
		hear(d, j, a.Reply)
	} else if j.Status == Offered && a.Asked == Tractors.Subject(d.Site(), j.Tractor) {
		j.progress(d, Progress{Status: Unassigned, Reason: cmp.Or(a.Refusal.GetReason(), j.Tractor+" did not answer")})
		goOn(d, j)
	}
})

// A tractor that was in a lane may take the move on after the job has stopped waiting. The key lets only one start it.
var _ = tessel.OnLateAnswer(Jobs, offer, func(d *tessel.Decision, j Job, late tessel.LateAnswer[News]) {
	if late.Refusal == nil {
		hear(d, j, late.Reply)
	}
})

// News is how a move stands with a tractor that has taken it on under a key.
type News struct {
	Progress
	Tractor string `json:"tractor"`
	Key     string `json:"key"`
	// KeyClosed says that the crane has closed the key, or that an operator has found it unused.
	KeyClosed bool `json:"key_closed,omitempty"`
}

var report = tessel.Command(Jobs, "report", func(d *tessel.Decision, j Job, news News) error {
	hear(d, j, news)
	return nil
}, tessel.Internal())

func hear(d *tessel.Decision, j Job, news News) {
	// One that has replaced a recalled tractor cannot start under that one's key. It is asked again once both are done with it.
	own, current := news.Tractor == j.Tractor, news.Key == j.key(d.Subject())
	if !own && current && news.KeyClosed || own && !current && !news.KeyClosed && news.Status == Unassigned {
		spareIsHeard.Schedule(d, "reassigned", d.Now(), j.Assignment)
	}
	switch {
	case j.Status.final():
	case news.Status == Done:
		finish(d, j, news.Progress)
	case !current || j.Lookup != "":
		// The crane turns a tractor away once the job has asked, which is no failure of the move.
	case news.KeyClosed:
		nextKey(d, j, news.Reason)
	case news.Status == Failed:
		finish(d, j, news.Progress)
	default:
		if news.Status != Accepted {
			j.Takers = without(j.Takers, news.Tractor)
		} else if !slices.Contains(j.Takers, news.Tractor) {
			j.Takers = append(slices.Clone(j.Takers), news.Tractor)
		}
		if takersChanged.Record(d, j.Takers); news.Tractor == j.Tractor {
			j.progress(d, news.Progress)
		}
		goOn(d, j)
	}
}

func finish(d *tessel.Decision, j Job, end Progress) {
	j.progress(d, end)
	if end.Status == Done {
		Place.Tell(d, Containers.Subject(d.Site(), j.Container), Location{Place: "crane " + j.Crane})
	}
	if j.Lookup != "" {
		d.Cancel(j.Lookup)
	}
	d.CancelTimer(silenceTimer)
	stopSeeking(d, j)
}
