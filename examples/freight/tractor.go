package freight

import "github.com/tessel-freight/tessel"

// Tractor is the state of a tractor. The zero Tractor is free.
type Tractor struct {
	// Job is the id of the job that it is working on.
	Job        string `json:"job"`
	Commitment string `json:"commitment"`
}

// Tractors is the kind "tractor".
var Tractors = tessel.Define[Tractor]("tractor")

var (
	assigned = tessel.Event(Tractors, "assigned", func(t *Tractor, now Tractor) { *t = now })
	freed    = tessel.Event(Tractors, "freed", func(t *Tractor, _ struct{}) { *t = Tractor{} })
)

// Haul is the action of driving a container to a crane. While one is in doubt
// the tractor stays busy, since it may still have the container.
var Haul = tessel.Action(Tractors, "haul", onHaulEnded).OnOverdue(onHaulOverdue)

// offer is a job's message. Nobody hears a message being refused, so a busy
// tractor answers with a message of its own.
var offer = tessel.Command(Tractors, "offer", func(d *tessel.Decision, t Tractor, move Move) error {
	job := d.From()
	if job == "" {
		return tessel.Refuse("invalid", "only a job can offer a move")
	}
	switch t.Job {
	case "":
		// The job's id is the key, so the move cannot run twice, however many tractors take it on.
		commitment := Haul.Owe(d, move, tessel.Key(job), tessel.Deadline(move.By))
		assigned.Record(d, Tractor{Job: job, Commitment: commitment})
		report.Tell(d, job, Progress{Status: Accepted})
	case job:
		report.Tell(d, job, Progress{Status: Accepted})
	default:
		report.Tell(d, job, Progress{Status: Unassigned, Reason: d.Name() + " is busy with " + t.Job})
	}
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
	switch {
	case haul.Fulfilled:
		Place.Tell(d, Containers.Subject(d.Site(), haul.Payload.Container), Location{Place: "crane " + haul.Payload.Crane})
		report.Tell(d, t.Job, Progress{Status: Done})
	case haul.Basis == tessel.Unstarted:
		report.Tell(d, t.Job, Progress{Status: Unassigned, Reason: haul.Reason})
	default:
		report.Tell(d, t.Job, Progress{Status: Failed, Reason: haul.Reason})
	}
}

func onHaulOverdue(d *tessel.Decision, t Tractor, _ tessel.Owed[Move]) {
	reportLate.Tell(d, t.Job, struct{}{})
}
