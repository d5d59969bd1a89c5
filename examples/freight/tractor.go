package freight

import (
	"time"

	"github.com/tessel-freight/tessel"
)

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
var Haul = tessel.Action(Tractors, "haul", onHaulEnded).OnBoard().ReportsWithin(10 * time.Minute).OnOverdue(onHaulOverdue)

// offer is a job's question. The tractor takes the move on, or refuses.
var offer = tessel.CommandWithReply(Tractors, "offer", func(d *tessel.Decision, t Tractor, o Offer) (News, error) {
	switch {
	case t.Job == d.From() && t.Key == o.Key:
	case t.Job != "":
		return News{}, tessel.Refuse("busy", "%s is busy with %s", d.Name(), t.Job)
	case !d.OnBoard():
		return News{}, tessel.Refuse("ashore", "%s is docked or out of service", d.Name())
	default:
		// However many tractors take the move on under this key, only one starts it.
		commitment := Haul.Owe(d, o.Move, tessel.Key(o.Key), tessel.Deadline(o.By), tessel.Destination(o.Crane))
		assigned.Record(d, Tractor{Job: d.From(), Key: o.Key, Commitment: commitment})
	}
	return News{Progress: Progress{Status: Accepted}, Tractor: d.Name(), Key: o.Key}, nil
}, tessel.Internal())

// recall takes a job back. A crane that has accepted the lift is told to stop.
var recall = tessel.Command(Tractors, "recall", func(d *tessel.Decision, t Tractor, _ struct{}) error {
	if t.Job == d.From() {
		d.Cancel(t.Commitment)
	}
	return nil
}, tessel.Internal())

func onHaulEnded(d *tessel.Decision, t Tractor, haul tessel.Outcome[Move]) {
	freed.Record(d, struct{}{})
	news := News{Progress: Progress{Status: Unassigned, Reason: haul.Reason}, Tractor: d.Name(), Key: haul.Key}
	switch {
	case haul.Fulfilled:
		news.Progress = Progress{Status: Done}
	case haul.Basis == tessel.KeyClosed, haul.Reason == KeyIsClosed && haul.Basis != tessel.ByRuling:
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

func onHaulOverdue(d *tessel.Decision, _ Tractor, haul tessel.Owed[Move]) {
	if !d.OnBoard() {
		// No server will start it, so another tractor should.
		d.Cancel(haul.ID)
	}
}
