package tesseltest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/tesseltest"
)

const ann, bob, cid = "test/clerk/ann", "test/clerk/bob", "test/clerk/cid"

type clerk struct {
	Notes   []string
	Waiting []tessel.Question
}

type inquiry struct {
	To, Text string
	Times    int
	Withdraw bool
}

// bureau is a kind whose subjects ask each other. A question's text says what its receiver does, and what its asker does next.
type bureau struct {
	*tesseltest.Site
	kind    *tessel.Kind[clerk]
	consult *tessel.CommandType[string, string]
	inquire *tessel.CommandType[inquiry, tessel.None]
	// grant answers all that wait. It refuses them for "no", or for "refuse as CODE".
	grant *tessel.CommandType[string, tessel.None]
	// failing has the prefixes of the notes whose handlers panic.
	failing []string
}

func inBureau(t *testing.T, hearsLate bool, test func(*testing.T, *bureau)) {
	o := &bureau{kind: tessel.Define[clerk]("clerk")}
	noted := tessel.Event(o.kind, "noted", func(c *clerk, note string) { c.Notes = append(c.Notes, note) })
	queued := tessel.Event(o.kind, "queued", func(c *clerk, q tessel.Question) { c.Waiting = append(c.Waiting, q) })
	cleared := tessel.Event(o.kind, "cleared", func(c *clerk, _ tessel.None) { c.Waiting = nil })
	note := func(d *tessel.Decision, words ...string) {
		text := strings.Join(strings.Fields(strings.Join(words, " ")), " ")
		if slices.ContainsFunc(o.failing, func(prefix string) bool { return strings.HasPrefix(text, prefix) }) {
			panic("as asked")
		}
		noted.Record(d, text)
	}
	o.consult = tessel.CommandWithReply(o.kind, "consult", func(d *tessel.Decision, _ clerk, text string) (string, error) {
		switch first, _, _ := strings.Cut(text, " "); first {
		case "refuse":
			return "", tessel.Refuse("busy", "not now")
		case "later":
			queued.Record(d, d.AnswerLater())
		case "both":
			o.consult.Answer(d, d.AnswerLater(), "at once")
		case "twice":
			q := d.AnswerLater()
			o.consult.Answer(d, q, "once")
			o.consult.Answer(d, q, "twice")
		case "last":
			note(d, "leaving")
			d.Retire()
		default:
			note(d, "read", text)
		}
		return "yes", nil
	})
	o.inquire = tessel.Command(o.kind, "inquire", func(d *tessel.Decision, _ clerk, i inquiry) error {
		for range max(i.Times, 1) {
			if id := o.consult.Ask(d, i.To, i.Text, time.Minute); i.Withdraw {
				d.Withdraw(id)
			}
		}
		return nil
	})
	o.grant = tessel.Command(o.kind, "grant", func(d *tessel.Decision, c clerk, what string) error {
		for _, q := range c.Waiting {
			if code, ok := strings.CutPrefix(what, "refuse as "); ok {
				o.consult.Refuse(d, q, code, "as asked")
			} else if what == "no" {
				o.consult.Refuse(d, q, "none_left", "all are out")
			} else {
				o.consult.Answer(d, q, what)
			}
		}
		if what != "again" {
			cleared.Record(d, tessel.None{})
		}
		return nil
	})
	tessel.OnAnswer(o.kind, o.consult, func(d *tessel.Decision, _ clerk, a tessel.Answer[string, string]) {
		note(d, "heard", a.Question+":", a.Reply, a.Refusal.GetCode(), map[bool]string{true: "timeout"}[a.TimedOut])
		if strings.HasSuffix(a.Question, "and retire") {
			d.Retire()
		}
	})
	tessel.OnReturned(o.kind, o.consult, func(d *tessel.Decision, _ clerk, r tessel.Returned[string]) {
		note(d, "returned", r.Reply, "by", r.Asker, r.Why.Code)
	})
	if hearsLate {
		tessel.OnLateAnswer(o.kind, o.consult, func(d *tessel.Decision, _ clerk, late tessel.LateAnswer[string]) {
			note(d, "late", late.Reply, late.Refusal.GetCode(), "from", late.Asked)
		})
	}
	tesseltest.Run(t, []tesseltest.Kind{o.kind}, func(t *testing.T, site *tesseltest.Site) {
		o.Site = site
		test(t, o)
	})
}

func (o *bureau) ask(from, to, text string) {
	tesseltest.Send(o.Site, o.inquire, from, inquiry{To: to, Text: text})
}

func (o *bureau) notes(subject string) []string {
	return tesseltest.State(o.Site, o.kind, subject).Notes
}

func TestAQuestionEndsOnceWithItsReplyItsRefusalOrItsTimeout(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		for _, text := range []string{"hello", "refuse", "both", "later"} {
			o.ask(ann, bob, text)
		}
		o.ask(ann, ann, "myself")
		o.Crash()
		o.Advance(time.Hour)
		require.Equal(t, []string{"heard hello: yes", "heard refuse: busy", "heard both: at once", "read myself", "heard myself: yes", "heard later: timeout"}, o.notes(ann))
	})
}

func TestAnAnswerMayComeInALaterStepAndNeitherSideRetiresBefore(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.ask(ann, bob, "later")
		o.ask(bob, bob, "later")
		o.Crash()
		require.ErrorContains(t, o.Retire(ann), "open questions: 1")
		require.ErrorContains(t, o.Retire(bob), "open questions: 3")
		tesseltest.Send(o.Site, o.grant, bob, "T-17")
		o.ask(ann, bob, "later and retire")
		tesseltest.Send(o.Site, o.grant, bob, "no")
		require.True(t, o.Retired(ann))
		require.Equal(t, []string{"heard later: T-17", "heard later and retire: none_left"}, o.notes(ann))
		require.Equal(t, []string{"heard later: T-17"}, o.notes(bob))
		require.NoError(t, o.Retire(bob))
	})
}

func TestALateReplyReachesTheAskersHandlerOrElseReturns(t *testing.T) {
	for hearsLate, want := range map[bool][]string{
		true:  {"read withdrawn", "late yes from " + bob, "heard later: timeout", "late T-17 from " + bob, "heard later: timeout", "late none_left from " + bob},
		false: {"read withdrawn", "returned yes by " + ann + " late", "returned T-17 by " + ann + " late", "heard later: timeout", "heard later: timeout"},
	} {
		inBureau(t, hearsLate, func(t *testing.T, o *bureau) {
			tesseltest.Send(o.Site, o.inquire, ann, inquiry{To: bob, Text: "withdrawn", Withdraw: true})
			for _, answer := range []string{"T-17", "no"} {
				o.ask(ann, bob, "later")
				o.Advance(time.Hour)
				require.ErrorContains(t, o.Retire(bob), "open questions: 1")
				tesseltest.Send(o.Site, o.grant, bob, answer)
			}
			require.Equal(t, want, append(o.notes(bob), o.notes(ann)...))
		})
	}
}

func TestARetiredSubjectRefusesQuestionsAndReturnsRepliesAtOnce(t *testing.T) {
	inBureau(t, true, func(t *testing.T, o *bureau) {
		o.ask(cid, ann, "later and retire")
		o.Advance(time.Minute)
		tesseltest.Send(o.Site, o.grant, ann, "T-17")
		// The second is in the inbox when the first retires its receiver.
		tesseltest.Send(o.Site, o.inquire, ann, inquiry{To: bob, Text: "last", Times: 2})
		o.ask(ann, bob, "hello")
		require.Equal(t, []string{"returned T-17 by " + cid + " retired", "heard last: yes", "heard last: retired", "heard hello: retired"}, o.notes(ann))
		require.Empty(t, append(o.Parked(bob), o.Parked(cid)...))
	})
}

func TestAParkedQuestionIsAnsweredWhenItRunsOrIsDiscarded(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.failing = []string{"read"}
		o.ask(ann, bob, "first")
		o.ask(ann, bob, "second")
		o.DiscardParked(o.Parked(bob)[0])
		o.failing = nil
		o.RetryParked(bob)
		require.Equal(t, []string{"heard first: discarded", "heard second: yes"}, o.notes(ann))
	})
}

func TestAQuestionThatIsParkedWhenItsReceiverRetiresIsRefused(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.failing = []string{"read", "leaving"}
		o.ask(ann, bob, "last")
		o.ask(cid, bob, "failing")
		o.ask(cid, bob, "behind it")
		o.failing = o.failing[:1]
		o.Advance(30 * time.Second)
		require.Equal(t, []string{"heard last: yes", "heard failing: retired", "heard behind it: retired"}, append(o.notes(ann), o.notes(cid)...))
		require.Empty(t, o.Parked(bob))
	})
}

func TestAParkedAnswerLeavesItsQuestionOpen(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.failing = []string{"heard retried", "heard discarded: yes", "heard overtaken: yes"}
		o.ask(ann, bob, "retried")
		require.ErrorContains(t, o.Retire(ann), "open questions: 1")
		o.failing = o.failing[1:]
		o.RetryParked(ann)
		o.ask(ann, bob, "discarded")
		o.DiscardParked(o.Parked(ann)[0])
		o.ask(ann, bob, "overtaken")
		o.Advance(time.Hour)
		require.ElementsMatch(t, []string{"heard retried: yes", "heard discarded: timeout", "heard overtaken: timeout"}, o.notes(ann))
		require.Equal(t, []string{"read retried", "read discarded", "returned yes by " + ann + " discarded", "read overtaken", "returned yes by " + ann + " late"}, o.notes(bob))
		require.Empty(t, o.Parked(ann))
	})
}

func TestAnswersWhoseHandlersAllRetireDoNotWaitForEachOther(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.ask(ann, bob, "later and retire")
		o.ask(ann, cid, "later and retire")
		tesseltest.Send(o.Site, o.grant, bob, "T-1")
		tesseltest.Send(o.Site, o.grant, cid, "T-2")
		o.Advance(30 * time.Second)
		require.True(t, o.Retired(ann))
		require.ElementsMatch(t, []string{"heard later and retire: T-1", "heard later and retire: T-2"}, o.notes(ann))
	})
}

func TestATractorAsksAndAnswersAcrossASilence(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.ask(bob, ann, "later")
		o.Silence(ann)
		o.ask(ann, cid, "hello")
		o.Advance(30 * time.Second)
		tesseltest.Send(o.Site, o.grant, ann, "arrived")
		o.Advance(time.Minute)
		require.Equal(t, []string{"heard hello: timeout"}, o.notes(ann))
		o.Hear(ann)
		require.Equal(t, []string{"heard hello: timeout", "returned arrived by " + bob + " late"}, o.notes(ann))
		require.Equal(t, []string{"read hello", "returned yes by " + ann + " late"}, o.notes(cid))
	})
}

func TestMistakesWithQuestionsFailTheirDecisions(t *testing.T) {
	stranger := tessel.Define[int]("stranger")
	inBureau(t, false, func(t *testing.T, o *bureau) {
		failure := func(_ any, _ *tessel.Receipt, err error) string { return fmt.Sprint(err) }
		require.Contains(t, failure(o.consult.Send(t.Context(), o.Site, bob, "later")), "sent with Ask")
		o.ask(ann, bob, "later")
		tesseltest.Send(o.Site, o.grant, bob, "again")
		require.Contains(t, failure(o.grant.Send(t.Context(), o.Site, bob, "T-17")), "no unanswered question")
		o.ask(ann, cid, "twice")
		require.Contains(t, o.Parked(cid)[0].Failure.Reason, "answered twice")
		require.Panics(t, func() {
			tessel.OnReturned(stranger, o.consult, func(*tessel.Decision, int, tessel.Returned[string]) {})
		})
		require.Panics(t, func() {
			tessel.OnAnswer(o.kind, o.consult, func(*tessel.Decision, clerk, tessel.Answer[string, string]) {})
		})
	})
	var ask *tessel.CommandType[time.Duration, tessel.None]
	ask = tessel.Command(stranger, "ask", func(d *tessel.Decision, _ int, within time.Duration) error {
		ask.Ask(d, d.Subject(), 0, within)
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{stranger}, func(t *testing.T, site *tesseltest.Site) {
		for within, want := range map[time.Duration]string{0: "needs some time", time.Second: "has no handler for answers"} {
			_, _, err := ask.Send(t.Context(), site, "test/stranger/a", within)
			require.ErrorContains(t, err, want)
		}
	})
}

func TestATimerCannotReplaceAQuestionInTheStepThatAsksIt(t *testing.T) {
	askers := tessel.Define[int]("asker")
	ping := tessel.Command(askers, "ping", func(*tessel.Decision, int, tessel.None) error { return nil })
	tessel.OnAnswer(askers, ping, func(*tessel.Decision, int, tessel.Answer[tessel.None, tessel.None]) {})
	ask := tessel.Command(askers, "ask", func(d *tessel.Decision, _ int, _ tessel.None) error {
		ping.Schedule(d, ping.Ask(d, "test/asker/b", tessel.None{}, time.Minute), d.Now().Add(time.Second), tessel.None{})
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{askers}, func(t *testing.T, site *tesseltest.Site) {
		_, _, err := ask.Send(t.Context(), site, "test/asker/a", tessel.None{})
		require.ErrorContains(t, err, "is the name of an open question")
	})
}

func TestALaterRefusalCannotPassForTheRuntimes(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.ask(ann, bob, "later")
		for _, code := range []string{"retired", "overloaded"} {
			_, _, err := o.grant.Send(t.Context(), o.Site, bob, "refuse as "+code)
			require.ErrorContains(t, err, "may not use the runtime's code")
		}
		tesseltest.Send(o.Site, o.grant, bob, "refuse as busy")
		require.Equal(t, []string{"heard later: busy"}, o.notes(ann))
	})
}

func TestQuestionsHaveALimitOfTheirOwn(t *testing.T) {
	inBureau(t, false, func(t *testing.T, o *bureau) {
		o.Silence(bob)
		tesseltest.Send(o.Site, o.inquire, ann, inquiry{To: bob, Times: limits.Questions / 2})
		tesseltest.Send(o.Site, o.inquire, ann, inquiry{To: bob, Times: limits.Questions / 2})
		_, _, err := o.inquire.Send(t.Context(), o.Site, ann, inquiry{To: bob})
		require.Equal(t, "overloaded", tessel.RefusalCode(err))
	})
}
