package freight

import (
	"time"

	"github.com/tessel-freight/tessel"
)

// Job is the state of one move of one container.
type Job struct {
	Order
	Progress
	Late bool `json:"late"`
}

// Order gives a move to a tractor.
type Order struct {
	Move
	Assignment
}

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
const AnswerTime = 30 * time.Second

const answerTimer = "answer"

// Jobs is the kind "job".
var Jobs = tessel.Define[Job]("job")

var (
	offered = tessel.Event(Jobs, "offered", func(j *Job, order Order) {
		j.Order, j.Progress = order, Progress{Status: Offered}
	})
	ranLate = tessel.Event(Jobs, "ran-late", func(j *Job, _ struct{}) { j.Late = true })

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
	}
	makeOffer(d, order)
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
	case to != j.Assignment:
		recall.Tell(d, Tractors.Subject(d.Site(), j.Tractor), struct{}{})
	}
	makeOffer(d, Order{j.Move, to})
	return nil
})

func makeOffer(d *tessel.Decision, order Order) {
	offered.Record(d, order)
	offer.Tell(d, Tractors.Subject(d.Site(), order.Tractor), order.Move)
	giveUpWaiting.Schedule(d, answerTimer, d.Now().Add(AnswerTime), struct{}{})
}

var giveUpWaiting = tessel.Command(Jobs, "give-up-waiting", func(d *tessel.Decision, j Job, _ struct{}) error {
	if j.Status == Offered {
		Progressed.Record(d, Progress{Status: Unassigned, Reason: j.Tractor + " did not answer"})
	}
	return nil
})

// report is a tractor's message. An earlier tractor counts only if it was the one that drove.
var report = tessel.Command(Jobs, "report", func(d *tessel.Decision, j Job, news Progress) error {
	if d.From() == "" {
		return tessel.Refuse("invalid", "only a tractor can report")
	}
	current := d.From() == Tractors.Subject(d.Site(), j.Tractor)
	if !j.Status.final() && (current || news.Status.final()) {
		Progressed.Record(d, news)
		d.CancelTimer(answerTimer)
	}
	return nil
})

var reportLate = tessel.Command(Jobs, "report-late", func(d *tessel.Decision, _ Job, _ struct{}) error {
	ranLate.Record(d, struct{}{})
	return nil
})
