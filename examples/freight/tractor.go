package freight

import "github.com/tessel-freight/tessel"

// Tractor is the state of a tractor. The zero Tractor is free.
type Tractor struct {
	// Job is the id of the job that it is working on.
	Job string `json:"job"`
	Key string `json:"key"`
	// Commitment, Drive and Halt are the ids of its haul, drive and halt, while those are unsettled.
	Commitment string `json:"commitment"`
	Drive      string `json:"drive,omitempty"`
	Halt       string `json:"halt,omitempty"`
	// Result is how the haul ended. The job hears it once the vehicle stands still.
	Result News `json:"result,omitzero"`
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
	advanced = tessel.Event(Tractors, "advanced", func(t *Tractor, now Tractor) { *t = now })
	freed    = tessel.Event(Tractors, "freed", func(t *Tractor, _ struct{}) { *t = Tractor{} })
)

// Haul is the action of handing a container to a crane, which lifts it off. While one is in doubt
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
		takeOn(d, o)
		news.More = true
	}
	report.Tell(d, job, news)
	return nil
})

// takeOn owes the whole move at once, so that the tractor needs no link for the rest of it.
func takeOn(d *tessel.Decision, o Offer) {
	t := Tractor{Job: d.From(), Key: o.Key}
	// However many tractors take the move on under this key, only one starts the haul.
	terms := []tessel.OweOption{tessel.Key(o.Key), tessel.Deadline(o.By)}
	if o.From != "" {
		t.Drive = Drive.Owe(d, o.Move, tessel.Deadline(o.By), tessel.NotAfter(o.By))
		terms = append(terms, tessel.After(t.Drive), tessel.NotAfter(o.By))
	}
	t.Commitment = Haul.Owe(d, o.Move, terms...)
	assigned.Record(d, t)
}

// advance records t, or frees the tractor if it owes nothing more.
func advance(d *tessel.Decision, t Tractor) {
	if t.Commitment != "" || t.Drive != "" || t.Halt != "" {
		advanced.Record(d, t)
		return
	}
	freed.Record(d, struct{}{})
	report.Tell(d, t.Job, t.Result)
}

// recall takes a job back, unless the haul has started.
var recall = tessel.Command(Tractors, "recall", func(d *tessel.Decision, t Tractor, _ struct{}) error {
	if t.Commitment != "" && t.Job == d.From() {
		d.Cancel(t.Commitment)
	}
	return nil
})

func onHaulEnded(d *tessel.Decision, t Tractor, haul tessel.Outcome[Move]) {
	news := News{Progress: Progress{Status: Unassigned, Reason: haul.Reason}, Tractor: d.Name(), Key: haul.Key}
	switch {
	case haul.Fulfilled:
		news.Progress = Progress{Status: Done}
	case haul.Basis == tessel.KeyClosed, haul.Basis == tessel.ByReport && haul.Reason == keyIsClosed:
		// Whoever closed the key may never have heard the crane's answer.
		news.KeyClosed = true
	case haul.Basis != tessel.Unstarted:
		news.Status = Failed
	}
	t.Commitment, t.Result = "", news
	advance(d, t)
}

func onHaulOverdue(d *tessel.Decision, t Tractor, haul tessel.Owed[Move]) {
	reportLate.Tell(d, t.Job, struct{}{})
	if !d.OnBoard() {
		// No server will start it, so another tractor should.
		d.Cancel(haul.ID)
	}
}
