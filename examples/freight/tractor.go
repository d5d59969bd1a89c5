package freight

import "github.com/tessel-freight/tessel"

// Tractor is the state of a tractor. The zero Tractor is free.
type Tractor struct {
	// Job is the id of the job that it is working on.
	Job        string `json:"job"`
	Key        string `json:"key"`
	Commitment string `json:"commitment"`
}

// Offer is a job's move, and the key under which it may run.
type Offer struct {
	Move
	Key string `json:"key"`
}

// Tractors is the kind "tractor".
var Tractors = tessel.Define[Tractor]("tractor")

var (
	assigned = tessel.Event(Tractors, "assigned", func(t *Tractor, now Tractor) { *t = now })
	freed    = tessel.Event(Tractors, "freed", func(t *Tractor, _ struct{}) { *t = Tractor{} })
)

// Haul is the action of driving a container to a crane. While one is in doubt
// the tractor stays busy, since it may still have the container.
var Haul = tessel.Action(Tractors, "haul", onHaulEnded).OnBoard().OnOverdue(onHaulOverdue)

// offer is a job's message. Nobody hears a message being refused, so a busy
// tractor answers with a message of its own.
var offer = tessel.Command(Tractors, "offer", func(d *tessel.Decision, t Tractor, o Offer) error {
	job, news := d.From(), News{Progress: Progress{Status: Accepted}, Tractor: d.Name(), Key: o.Key}
	switch {
	case job == "":
		return tessel.Refuse("invalid", "only a job can offer a move")
	case t.Job == job && t.Key == o.Key:
	case t.Job != "":
		news.Progress = Progress{Status: Unassigned, Reason: d.Name() + " is busy with " + t.Job}
	case !d.OnBoard():
		news.Progress = Progress{Status: Unassigned, Reason: d.Name() + " is docked or out of service"}
	default:
		// However many tractors take the move on under this key, only one starts it.
		commitment := Haul.Owe(d, o.Move, tessel.Key(o.Key), tessel.Deadline(o.By), tessel.Destination(o.Crane))
		assigned.Record(d, Tractor{Job: job, Key: o.Key, Commitment: commitment})
	}
	report.Tell(d, job, news)
	return nil
})

// recall takes a job back, unless the tractor has set off.
var recall = tessel.Command(Tractors, "recall", func(d *tessel.Decision, t Tractor, _ struct{}) error {
	if t.Job != "" && t.Job == d.From() {
		d.Cancel(t.Commitment)
	}
	return nil
})

func onHaulEnded(d *tessel.Decision, t Tractor, haul tessel.Outcome[Move]) {
	freed.Record(d, struct{}{})
	news := News{Progress: Progress{Status: Unassigned, Reason: haul.Reason}, Tractor: d.Name(), Key: haul.Key}
	switch {
	case haul.Fulfilled:
		news.Progress = Progress{Status: Done}
	case haul.Basis == tessel.KeyClosed, haul.Basis == tessel.ByReport && haul.Reason == keyIsClosed:
		// Whoever closed the key may never have heard the crane's answer.
		news.KeyClosed = true
	case haul.NotStarted:
		// An operator has found that it never set off. The key stays used, so the job takes its next.
		news.KeyClosed = true
	case haul.Basis != tessel.Unstarted:
		news.Status = Failed
	}
	report.Tell(d, t.Job, news)
}

func onHaulOverdue(d *tessel.Decision, t Tractor, haul tessel.Owed[Move]) {
	reportLate.Tell(d, t.Job, struct{}{})
	if !d.OnBoard() {
		// No server will start it, so another tractor should.
		d.Cancel(haul.ID)
	}
}
