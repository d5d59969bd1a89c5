package shard

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// parkedList is a table whose keys go on with a subject, and whose rows are listed as parked.
type parkedList struct {
	prefix rowKey
	// show may return nil.
	show func(subject string, rest, value []byte) *tesselv1.Parked
}

// parkedLists are in the order of their keys, so that one key marks a place in all of them.
func (v *view) parkedLists() (items, handlers, subjects parkedList) {
	return parkedList{parkedTable.key(), v.showParked()},
		parkedList{retryTable.key().tag(retryAlarm), v.showFailedHandler},
		parkedList{trialTable.key(), v.showSetAside}
}

// visit goes through a list from a key on, for one subject or else for all.
func (l parkedList) visit(v *view, subject string, from rowKey, visit func(key []byte, p *tesselv1.Parked) bool) {
	scope := rowKey(bytes.Clone(l.prefix))
	if subject != "" {
		scope = scope.text(subject)
	}
	if bytes.Compare(from, scope.end()) >= 0 {
		return
	}
	v.scan(rowKey(max(string(scope), string(from))), scope.end(), func(key, value []byte) bool {
		owner, rest := cutText(key[len(l.prefix):])
		p := l.show(owner, rest, value)
		if p == nil {
			return true
		}
		p.Subject = owner
		return visit(key, p)
	})
}

func (v *view) showParked() func(string, []byte, []byte) *tesselv1.Parked {
	var queue retry
	var first uint64
	return func(subject string, rest, value []byte) *tesselv1.Parked {
		p := decode[tesselv1.Parked](value)
		sender, _ := cutText(rest)
		if r := (retry{parkedAlarm, subject, sender}); r != queue {
			queue = r
			v.scanUnder(Sender(sender).key(parkedTable, subject), func(id, _ []byte) bool {
				first = decodeNumber(id)
				return false
			})
		}
		if p.Id == first {
			p.RetryInMs = v.retryIn(queue)
		} else {
			p.Behind = first
		}
		return p
	}
}

func (v *view) showFailedHandler(subject string, id, _ []byte) *tesselv1.Parked {
	c := v.commitments.named(subject, string(id)).Commitment
	return &tesselv1.Parked{
		Item: handlerRetry(c.Id, c.HandlerFailures), Command: c.Promise.GetAction(), Failures: c.HandlerFailures,
		Failure: refusal.New(refusal.HandlerFailed, "%s", c.HandlerFailure), RetryInMs: v.retryIn(retry{retryAlarm, subject, c.Id}),
	}
}

func (v *view) showSetAside(subject string, _, value []byte) *tesselv1.Parked {
	t := decode[pb.Trial](value)
	if t.Stage != pb.TrialStage_TRIAL_SET_ASIDE || v.authority(v.subjectRow(subject)).Holder != nil {
		return nil
	}
	return &tesselv1.Parked{SetAside: true, Failures: t.Count, Failure: SetAside(t)}
}

// SetAside is how a subject that is set aside refuses.
func SetAside(t *pb.Trial) *tesselv1.Refusal {
	input := "its inbox"
	switch t.Input {
	case pb.TrialInput_REQUEST_INPUT:
		input = "a request"
	case pb.TrialInput_CHECK_INPUT:
		input = "the result of a check"
	case pb.TrialInput_OUTCOME_INPUT:
		input = "the end of a commitment"
	case pb.TrialInput_JOURNAL_INPUT:
		input = "its snapshot and events"
	default:
	}
	next := ""
	if t.SetAsideUnixMs != 0 {
		next = "; it is tried again at " + t.NextTry().UTC().Format(time.RFC3339)
	}
	return refusal.New(refusal.Stopped, "%s is set aside, because its process died %d times in a row while it handled %s%s", t.Subject, t.Deaths(), input, next)
}

func (v *view) listParked(q *tesselv1.ListParkedRequest) *pb.Answer {
	from, err := base64.RawURLEncoding.DecodeString(q.GetPageToken())
	if err != nil {
		return Refused(invalid("the page token is not from this list"))
	}
	if q.GetSubject() != "" {
		if refused := checkSubject(q.Subject); refused != nil {
			return Refused(refused)
		}
	}
	return &pb.Answer{Answer: &pb.Answer_Parked{Parked: v.pageOfParked(q.GetSubject(), from, pageOf(q.GetLimit()))}}
}

func (v *view) pageOfParked(subject string, from rowKey, room page) *tesselv1.ParkedPage {
	result := new(tesselv1.ParkedPage)
	items, handlers, subjects := v.parkedLists()
	for _, list := range []parkedList{items, handlers, subjects} {
		if result.NextPageToken != "" {
			break
		}
		list.visit(v, subject, from, func(key []byte, p *tesselv1.Parked) bool {
			if !gather(&room, &result.Parked, p) {
				result.NextPageToken = base64.RawURLEncoding.EncodeToString(key)
			}
			return result.NextPageToken == ""
		})
	}
	return result
}

// Stalled counts what a shard has parked or set aside. It counts failed handlers, doubts and echoes only up to a page of each.
func Stalled(tables Reader, now time.Time) (*tesselv1.Stalled, error) {
	s := new(tesselv1.Stalled)
	err := guard(func() {
		v := newView(tables)
		items, handlers, subjects := v.parkedLists()
		s.Parked = v.parkedCount()
		if s.Parked > 0 {
			items.visit(v, "", nil, func(_ []byte, p *tesselv1.Parked) bool {
				s.ParkedExample = example(p)
				return false
			})
		}
		handlers.visit(v, "", nil, func(_ []byte, p *tesselv1.Parked) bool {
			s.FailedHandlerExample = example(p)
			return false
		})
		v.scanUnder(handlers.prefix, func(_, _ []byte) bool {
			s.FailedHandlers++
			return s.FailedHandlers < limits.PageItems
		})
		v.scanUnder(echoTable.key(), func(rest, _ []byte) bool {
			if s.EchoTimers++; s.EchoTimers == 1 {
				s.EchoTimerExample, _ = cutText(rest)
			}
			return s.EchoTimers < limits.PageItems
		})
		v.countContradictions(s, now)
		v.countLate(s, now)
		v.scanUnder(doubtTable.key(), func(rest, _ []byte) bool {
			if s.InDoubt++; s.InDoubt == 1 {
				s.InDoubtExample, _ = cutText(rest)
			}
			return s.InDoubt < limits.PageItems
		})
		subjects.visit(v, "", nil, func(_ []byte, p *tesselv1.Parked) bool {
			s.SetAside++
			s.SetAsideExample = cmp.Or(s.SetAsideExample, p.Subject)
			return true
		})
	})
	return s, err
}

func example(p *tesselv1.Parked) string {
	return fmt.Sprintf("%s, %q: %.200s", p.Subject, p.Command, cmp.Or(p.Failure.GetReason(), "it waits for its turn"))
}
