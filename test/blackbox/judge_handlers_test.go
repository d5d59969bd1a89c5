//go:build long && linux

package blackbox

import (
	"encoding/json"
	"maps"
	"slices"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// eventsOf decodes an entry's events of one type. One that does not decode is left zero, which no rule accepts.
func eventsOf[E any](e *pb.Entry, eventType string) []E {
	var all []E
	for _, event := range e.Events {
		if event.Type == eventType {
			var value E
			_ = json.Unmarshal(event.Data, &value)
			all = append(all, value)
		}
	}
	return all
}

const handlerFailed = "handler_failed"

type route struct{ from, to string }

// post lists, for each pair of subjects, the texts that saved steps were asked to send, and those that were applied.
// The entry that refuses a message does not name its sender, so such messages are counted for their receiver alone.
// A letter that the operator tried to discard is left out, if it was not applied and the journal shows a discard for it.
func (r *record) post() (sent, heard map[route][]string) {
	sent, heard = map[route][]string{}, map[route][]string{}
	dropped := map[route]int{}
	for subject, end := range r.Endings {
		for _, link := range end.Journal {
			if ran(link.Entry) {
				for _, l := range r.Requests[tagOf(link.Entry)].Letters {
					way := route{subject, l.To}
					if l.Text == office.Insult {
						way.from = ""
					}
					sent[way] = append(sent[way], l.Text)
				}
			}
			if discarded(link.Entry) {
				dropped[route{link.Entry.Cause.GetFrom(), subject}]++
			}
			hearings := eventsOf[office.Hearing](link.Entry, office.Heard)
			if link.Entry.Request.GetRefusal().GetCode() == office.Insult {
				hearings = append(hearings, office.Hearing{Text: office.Insult})
			}
			for _, h := range hearings {
				heard[route{h.From, subject}] = append(heard[route{h.From, subject}], h.Text)
			}
		}
	}
	for way, count := range dropped {
		sent[way] = slices.DeleteFunc(sent[way], func(text string) bool {
			gone := count > 0 && slices.ContainsFunc(r.Discards, func(d discard) bool { return d.Text == text }) && !slices.Contains(heard[way], text)
			if gone {
				count--
			}
			return gone
		})
	}
	if r.Restored != nil { // A backup is of one site, so only the messages within it are bound to agree.
		maps.DeleteFunc(sent, func(way route, _ []string) bool { return siteOf(way.from) != home || siteOf(way.to) != home })
		maps.DeleteFunc(heard, func(way route, _ []string) bool { return way.from == "" })
		// Another site sends again all that the earlier site took from it. A discard may have been lost with that site.
		_, earlier := (&record{Endings: r.Restored.Earlier}).post()
		for way, texts := range earlier {
			if r.resent(way) {
				sent[way] = texts
			}
		}
		for way := range heard {
			heard[way] = slices.DeleteFunc(heard[way], func(text string) bool {
				return r.resent(way) && !slices.Contains(sent[way], text) && slices.ContainsFunc(r.Discards, func(d discard) bool { return d.Text == text })
			})
		}
	}
	return sent, heard
}

// resent reports whether a route leads from another site to a restored one.
func (r *record) resent(way route) bool {
	return r.Restored != nil && way.from != "" && siteOf(way.from) != home && siteOf(way.to) == home
}

// handlers judges what only the application has: messages, timers, and handlers of outcomes.
func (j *judgement) handlers() {
	sent, heard := j.post()
	for way, texts := range heard {
		for i, text := range texts {
			if !j.holds(i < len(sent[way]) && sent[way][i] == text, "messages are applied once and in order", "%v: %q is number %d", way, text, i) {
				break
			}
		}
	}
	for way, texts := range sent {
		whole := rule("no message is lost")
		if j.resent(way) {
			whole = "a restored site is sent again what it forgot"
		}
		j.holds(len(heard[way]) >= len(texts), whole, "%v: %d of %d", way, len(heard[way]), len(texts))
	}
	for subject, end := range j.Endings {
		if kindOf(subject) != "log" {
			j.parking(subject, end.Journal)
			j.timers(subject, end.Journal)
			j.outcomes(subject, end.Journal)
		}
	}
}

func (j *judgement) parking(subject string, journal []*pb.JournalEntry) {
	final := map[string]bool{}
	for _, d := range j.Discards {
		final[d.Text] = final[d.Text] || d.Final
	}
	for _, link := range journal {
		e := link.Entry
		// A request to a tractor passes through the inbox though nobody asked. It counts as accepted only once it is said to be queued.
		q, isRequest := j.Requests[tagOf(e)]
		j.holds(e.Takes == 0 || isRequest && q.QueueSeconds == 0 || e.Request.GetRefusal().GetCode() != handlerFailed, "a handler that fails uses nothing up", "%s: %v", subject, e)
		j.holds(e.Parked == nil || len(e.Events)+len(e.Messages)+len(e.Timers)+len(opened(e)) == 0, "a handler that fails decides nothing", "%s: %v", subject, e)
		for _, h := range eventsOf[office.Hearing](e, office.Heard) {
			j.holds(!final[h.Text], "what was discarded never runs", "%s: %v", subject, e)
		}
	}
}

func (j *judgement) timers(subject string, journal []*pb.JournalEntry) {
	set := map[string]office.Alarm{}
	for _, link := range journal {
		for _, r := range eventsOf[office.Ringing](link.Entry, office.Rang) {
			alarm, isSet := set[r.Name]
			j.holds(isSet && alarm.Text == r.Text, "only a timer that is set fires, and once", "%s: %v while %+v was set", subject, link.Entry, alarm)
			j.holds(!r.At.Add(j.ClockSkew).Before(alarm.Due), "a timer does not fire early", "%s: %+v for %+v", subject, r, alarm)
			delete(set, r.Name)
		}
		if !ran(link.Entry) {
			continue
		}
		for _, alarm := range j.Requests[tagOf(link.Entry)].Alarms {
			if set[alarm.Name] = alarm; alarm.Due.IsZero() {
				delete(set, alarm.Name)
			}
		}
	}
	j.holds(len(set) == 0, "no timer is lost", "%s: %+v", subject, set)
}

// outcomes checks that a handler runs in the step that settles or flags, or else in the first retry that does not fail.
func (j *judgement) outcomes(subject string, journal []*pb.JournalEntry) {
	const once = "a handler hears of each outcome once"
	untold := map[string]office.Ending{}
	for _, link := range journal {
		var ended, late []office.Ending
		for _, change := range link.Entry.Commitments {
			if s := change.GetSettle(); s != nil {
				untold[change.Id] = office.Ending{ID: change.Id, Fulfilled: s.State == pb.CommitmentState_FULFILLED}
			}
			if change.GetOverdue() {
				late = append(late, office.Ending{ID: change.Id})
			} else if (change.GetSettle() != nil || change.GetHandlerRetried()) && change.HandlerFailure == "" {
				ended = append(ended, untold[change.Id])
				delete(untold, change.Id)
			}
		}
		told := slices.Equal(ended, eventsOf[office.Ending](link.Entry, office.Settled)) && slices.Equal(late, eventsOf[office.Ending](link.Entry, office.Overdue))
		j.holds(told, once, "%s: %v", subject, link.Entry)
	}
	j.holds(len(untold) == 0, once, "%s: %v", subject, untold)
}
