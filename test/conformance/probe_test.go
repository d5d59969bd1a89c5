//go:build long

package conformance

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
)

// script is the data of the probe's main command, "run". Spans are milliseconds from the step's time.
type script struct {
	Notes        []string          `json:"notes,omitempty"`
	Refuse       string            `json:"refuse,omitempty"`
	Fail         bool              `json:"fail,omitempty"`
	Tell         []later           `json:"tell,omitempty"`
	Timers       []later           `json:"timers,omitempty"`
	CancelTimers []string          `json:"cancelTimers,omitempty"`
	Owe          []order           `json:"owe,omitempty"`
	Cancel       []string          `json:"cancel,omitempty"`
	Retire       bool              `json:"retire,omitempty"`
	Labels       map[string]string `json:"labels,omitempty"`
	// Due clears the due time if it is 0.
	Due *int `json:"due,omitempty"`
	// Ask has the subject and the span of each question. Later keeps the one that is run open, and Answer replies to all that are, or refuses them.
	Ask      []later `json:"ask,omitempty"`
	Withdraw bool    `json:"withdraw,omitempty"`
	Later    bool    `json:"later,omitempty"`
	Answer   string  `json:"answer,omitempty"`
	// Harm has a child exit, hang or write rubbish.
	Harm string `json:"harm,omitempty"`
}

// later is a message to a subject, or a timer with a name.
type later struct {
	Name   string `json:"name"`
	In     int    `json:"in"`
	Script script `json:"script"`
}

type order struct {
	URL           string `json:"url"`
	Harmless      bool   `json:"harmless,omitempty"`
	Long          bool   `json:"long,omitempty"`
	Unchecked     bool   `json:"unchecked,omitempty"`
	Key           string `json:"key,omitempty"`
	Deadline      int    `json:"deadline,omitempty"`
	NotBefore     int    `json:"notBefore,omitempty"`
	NotAfter      int    `json:"notAfter,omitempty"`
	AfterPrevious bool   `json:"afterPrevious,omitempty"`
	Cancel        bool   `json:"cancel,omitempty"`
}

type notebook struct {
	Notes   []string          `json:"notes"`
	Waiting []tessel.Question `json:"waiting"`
}

type reply struct {
	Notes   int      `json:"notes"`
	IDs     []string `json:"ids"`
	Asked   []string `json:"asked"`
	Name    string   `json:"name"`
	OnBoard bool     `json:"onBoard"`
}

var (
	probe = tessel.Define[notebook]("probe", tessel.DropsLateMessages())
	noted = tessel.Event(probe, "noted", func(n *notebook, note string) { n.Notes = append(n.Notes, note) })
	call  = tessel.Action(probe, "call", settled).OnOverdue(func(d *tessel.Decision, _ notebook, o tessel.Owed[string]) { noted.Record(d, "overdue "+o.ID) })
	sense = tessel.Action(probe, "sense", settled).Harmless()
	drive = tessel.Action(probe, "drive", settled).ReportsWithin(time.Hour)
	throw = tessel.Action(probe, "throw", settled)
	kept  = tessel.Event(probe, "kept", func(n *notebook, waiting []tessel.Question) { n.Waiting = waiting })
	run   *tessel.CommandType[script, reply]
)

func init() {
	run = tessel.CommandWithReply(probe, "run", runScript)
	tessel.OnAnswer(probe, run, func(d *tessel.Decision, _ notebook, a tessel.Answer[script, reply]) {
		noted.Record(d, fmt.Sprintf("heard %s: %s %d %s", a.ID, a.Asked, len(a.Question.Notes), map[bool]string{true: "timeout"}[a.TimedOut]+a.Reply.Name+a.Refusal.GetCode()))
	})
	tessel.OnReturned(probe, run, func(d *tessel.Decision, _ notebook, r tessel.Returned[reply]) {
		noted.Record(d, fmt.Sprintf("returned %s: %s %s %s", r.ID, r.Asker, r.Reply.Name, r.Why.Code))
	})
	tessel.OnAnswer(probe, ping, func(*tessel.Decision, notebook, tessel.Answer[tessel.None, string]) {})
	tessel.OnLateAnswer(probe, ping, func(d *tessel.Decision, _ notebook, late tessel.LateAnswer[string]) {
		noted.Record(d, fmt.Sprintf("late %s: %s %s", late.ID, late.Asked, late.Reply))
	})
}

var ping = tessel.CommandWithReply(probe, "ping", func(*tessel.Decision, notebook, tessel.None) (string, error) { return "pong", nil })

// ask returns the questions' ids. One with no span is a ping.
func (s script) ask(d *tessel.Decision, n notebook) (ids []string) {
	for _, q := range s.Ask {
		if q.In == 0 {
			ids = append(ids, ping.Ask(d, q.Name, tessel.None{}, time.Hour))
		} else {
			ids = append(ids, run.Ask(d, q.Name, q.Script, time.Duration(q.In)*time.Millisecond))
		}
		if s.Withdraw {
			d.Withdraw(ids[len(ids)-1])
		}
	}
	if s.Later {
		kept.Record(d, append(slices.Clone(n.Waiting), d.AnswerLater()))
	}
	if s.Answer == "" {
		return ids
	}
	for _, q := range n.Waiting {
		if s.Answer == "none" {
			run.Refuse(d, q, s.Answer, "as asked")
		} else {
			run.Answer(d, q, reply{Name: s.Answer})
		}
	}
	kept.Record(d, nil)
	return ids
}

func settled(d *tessel.Decision, _ notebook, o tessel.Outcome[string]) {
	noted.Record(d, fmt.Sprintf("settled %s: %v %v %v %s", o.ID, o.Fulfilled, o.Expired, o.Basis, o.Answer))
	if o.NotStarted {
		noted.Record(d, "never started "+o.ID)
	}
}

func runScript(d *tessel.Decision, n notebook, s script) (reply, error) {
	for _, note := range s.Notes {
		noted.Record(d, note+d.From()+d.Timer())
	}
	for _, message := range s.Tell {
		run.Tell(d, message.Name, message.Script)
	}
	for _, timer := range s.Timers {
		run.Schedule(d, timer.Name, fromNow(d, timer.In), timer.Script)
	}
	for _, id := range s.Cancel {
		d.Cancel(id)
	}
	for _, name := range s.CancelTimers {
		d.CancelTimer(name)
	}
	r := reply{Notes: len(n.Notes), Name: d.Name(), OnBoard: d.OnBoard()}
	for _, o := range s.Owe {
		r.IDs = append(r.IDs, o.owe(d, r.IDs))
	}
	r.Asked = s.ask(d, n)
	for name, value := range s.Labels {
		d.Label(name, value)
	}
	if s.Due != nil {
		d.Due(fromNow(d, *s.Due), "as asked")
	}
	if s.Retire {
		d.Retire()
	}
	if s.Fail {
		panic("as asked")
	} else if s.Refuse != "" {
		return r, tessel.Refuse(s.Refuse, "as asked")
	}
	return r, nil
}

func fromNow(d *tessel.Decision, ms int) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return d.Now().Add(time.Duration(ms) * time.Millisecond)
}

func (o order) owe(d *tessel.Decision, earlier []string) string {
	terms := []tessel.OweOption{tessel.Deadline(fromNow(d, o.Deadline)), tessel.NotBefore(fromNow(d, o.NotBefore)), tessel.NotAfter(fromNow(d, o.NotAfter))}
	if o.Key != "" {
		terms = append(terms, tessel.Key(o.Key))
	}
	if o.AfterPrevious {
		terms = append(terms, tessel.After(earlier[len(earlier)-1]))
	}
	action := call
	switch {
	case o.Harmless:
		action = sense
	case o.Long:
		action = drive
	case o.Unchecked:
		action = throw
	}
	id := action.Owe(d, o.URL, terms...)
	if o.Cancel {
		d.Cancel(id)
	}
	return id
}

func boundProbe() (tessel.Hostable, error) {
	checked := tessel.Performer[string]{Address: "the crane", Do: post(""), Check: post("?check")}
	unchecked := tessel.Performer[string]{Do: post("")}
	stopped := checked
	stopped.Stop = func(ctx context.Context, c tessel.Call[string]) error {
		_, err := post("?stop")(ctx, c)
		return err
	}
	return probe.Bind(call.With(checked), drive.With(stopped), sense.With(unchecked), throw.With(unchecked))
}

func post(query string) func(context.Context, tessel.Call[string]) ([]byte, error) {
	return func(ctx context.Context, c tessel.Call[string]) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Payload+query, nil)
		if err != nil {
			return nil, err
		}
		request.Close, request.Header = true, http.Header{"Idempotency-Key": {c.IdempotencyKey}, "Tessel-Token": {c.Token}}
		for _, name := range c.Trace.Keys() {
			request.Header.Set(name, c.Trace.Get(name))
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		switch err := errors.New(response.Status); response.StatusCode {
		case http.StatusOK:
			return io.ReadAll(response.Body)
		case http.StatusAccepted:
			return nil, tessel.Accepted
		case http.StatusUnprocessableEntity:
			return nil, tessel.Failed(err)
		case http.StatusTooManyRequests:
			return nil, tessel.TryLater(err, 0)
		default:
			return nil, err
		}
	}
}
