package node_test

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

const eastClerk, westClerk = "east/clerk/a", "west/clerk/b"

type clerk struct {
	Notes   []string
	Waiting []tessel.Question
}

// memo is a message, or with Within a question. One with no receiver answers all that wait.
type memo struct {
	To, Text string
	Within   time.Duration
}

var (
	clerks     = tessel.Define[clerk]("clerk")
	clerkNoted = tessel.Event(clerks, "noted", func(c *clerk, note string) { c.Notes = append(c.Notes, note) })
	clerkKept  = tessel.Event(clerks, "kept", func(c *clerk, waiting []tessel.Question) { c.Waiting = waiting })
	clerkRead  = tessel.CommandWithReply(clerks, "read", func(d *tessel.Decision, c clerk, text string) (string, error) {
		if clerkNoted.Record(d, text); strings.HasPrefix(text, "later") {
			clerkKept.Record(d, append([]tessel.Question{d.AnswerLater()}, c.Waiting...))
		} else if text == "last" {
			d.Retire()
		}
		return "seen", nil
	})
	clerkWrite = tessel.Command(clerks, "write", func(d *tessel.Decision, c clerk, m memo) error {
		switch {
		case m.To == "":
			for _, q := range c.Waiting {
				clerkRead.Answer(d, q, m.Text)
			}
			clerkKept.Record(d, nil)
		case m.Within == 0:
			clerkRead.Tell(d, m.To, m.Text)
		default:
			clerkRead.Ask(d, m.To, m.Text, m.Within)
		}
		return nil
	})
	_ = tessel.OnAnswer(clerks, clerkRead, func(d *tessel.Decision, _ clerk, a tessel.Answer[string, string]) {
		clerkNoted.Record(d, a.Question+": "+a.Reply+a.Refusal.GetCode()+map[bool]string{true: "timeout"}[a.TimedOut])
	})
	_ = tessel.OnReturned(clerks, clerkRead, func(d *tessel.Decision, _ clerk, r tessel.Returned[string]) {
		clerkNoted.Record(d, r.Reply+" returned as "+r.Why.Code)
	})
)

// clerksSite is one of two, and has one clerk.
type clerksSite struct {
	*nodetest.Site
	clerk  string
	client *client.Client
}

func withClerks(t *testing.T, prepare func(east, west *clerksSite), test func(t *testing.T, east, west *clerksSite)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net := nodetest.NewNetwork(1)
		east, west := &clerksSite{Site: nodetest.NewSite(t, net, "east", 3), clerk: eastClerk}, &clerksSite{Site: nodetest.NewSite(t, net, "west", 3), clerk: westClerk}
		for s, other := range map[*clerksSite]*clerksSite{east: west, west: east} {
			s.Adjust = func(cfg *node.Config) {
				cfg.Kinds = append(cfg.Kinds, clerks.Hosted())
				cfg.Others = map[string]node.OtherSite{other.Name: {Servers: other.Founders, Shards: nodetest.Shards}}
			}
		}
		if prepare != nil {
			prepare(east, west)
		}
		west.client, east.client = west.Found().Client(), east.Found().Client()
		test(t, east, west)
	})
}

func (s *clerksSite) write(memos ...memo) {
	for _, m := range memos {
		_, _, err := clerkWrite.Send(s.T.Context(), s.client, s.clerk, m)
		require.NoError(s.T, err)
	}
}

func (s *clerksSite) notes() []string {
	time.Sleep(10 * time.Second)
	state, _, err := clerks.Load(s.T.Context(), s.client, s.clerk)
	require.NoError(s.T, err)
	return state.Notes
}

func (s *clerksSite) describe() *tesselv1.Description {
	d, err := s.client.API().Describe(s.T.Context(), &tesselv1.DescribeRequest{Subject: s.clerk})
	require.NoError(s.T, err)
	return d
}

func (s *clerksSite) discard(to string) {
	_, err := s.client.API().DiscardMessages(s.T.Context(), &tesselv1.DiscardMessagesRequest{Subject: s.clerk, To: to, Through: s.describe().Position, By: "kim", Reason: "a mistake"})
	require.NoError(s.T, err)
}

func TestAQuestionWaitsForTheFinishOfBothSites(t *testing.T) {
	withClerks(t, func(_, west *clerksSite) { west.Unfinished() }, func(t *testing.T, east, west *clerksSite) {
		_, _, err := clerkWrite.Send(t.Context(), west.client, westClerk, memo{eastClerk, "early", time.Hour})
		require.True(t, refusal.IsAwaitingFinish(err), err)

		east.write(memo{westClerk, "before", 0}, memo{westClerk, "hasty", time.Second}, memo{westClerk, "patient", time.Hour}, memo{westClerk, "after", 0})
		require.Equal(t, []string{"before"}, west.notes())
		require.Contains(t, east.describe().Undelivered[0].Reason, "a question needs version 7")

		west.Finish()
		require.Equal(t, []string{"hasty: timeout", "patient: seen"}, east.notes())
		require.Equal(t, []string{"before", "hasty", "patient", "after", "seen returned as late"}, west.notes())
	})
}

func TestARetiredSubjectOfAnotherSiteRefusesThoughTheAskersSiteWasDown(t *testing.T) {
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Hour})
		require.Equal(t, []string{"later"}, west.notes())
		asked, unanswered := east.describe().Asked, west.describe().Unanswered
		require.Equal(t, []any{asked[0].Id, westClerk, eastClerk, "read"}, []any{unanswered[0].Id, asked[0].Subject, unanswered[0].Subject, unanswered[0].Command})
		require.Empty(t, append(east.describe().Timers, west.describe().Timers...))
		eastward := east.Servers()
		east.Kill(eastward...)
		west.write(memo{Text: "T-17"}, memo{westClerk, "last", 0})
		east.Start(eastward...)
		east.write(memo{westClerk, "one", time.Hour}, memo{westClerk, "two", time.Hour})
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"later: T-17", "one: retired", "two: retired"}, east.notes())
		require.Zero(t, west.describe().ParkedCount+west.describe().UndeliveredCount+east.describe().QuestionsCount)
	})
}

func TestADiscardedQuestionIsRefusedAndADiscardedReplyReturns(t *testing.T) {
	const mistyped = "wset/clerk/b"
	withClerks(t, func(_, west *clerksSite) {
		west.Adjust = func(cfg *node.Config) { cfg.Kinds = append(cfg.Kinds, clerks.Hosted()) } // It knows no way back.
	}, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{mistyped, "lost", time.Hour}, memo{westClerk, "one way", time.Hour})
		require.Equal(t, []string{"one way"}, west.notes())
		east.discard(mistyped)
		west.discard(eastClerk)
		require.Equal(t, []string{"lost: discarded"}, east.notes())
		require.Equal(t, []string{"one way", "seen returned as discarded"}, west.notes())
	})
}

func TestARestoredAskerHearsItsAnswerAgainAsAnEcho(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Hour})
		west.notes()
		backup := east.Backup()
		west.write(memo{Text: "T-17"}, memo{westClerk, "last", 0})
		require.Equal(t, []string{"later: T-17"}, east.notes())
		east.Restore(backup)
		east.client = east.Client()
		time.Sleep(time.Minute)
		require.Equal(t, []string{"later: T-17"}, east.notes())
		d := east.describe()
		require.NotZero(t, d.Recent[len(d.Recent)-1].Entry.EchoMs)
		east.write(memo{westClerk, "again", time.Hour})
		require.Equal(t, []string{"later: T-17", "again: retired"}, east.notes())
	})
}

func TestARestoredReceiversSecondAnswerEndsNothing(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Hour})
		west.notes()
		backup := west.Backup()
		west.write(memo{Text: "T-17"})
		east.notes()
		west.Restore(backup)
		west.client = west.Client()
		west.write(memo{Text: "T-18"})
		time.Sleep(time.Minute)
		require.Equal(t, []string{"later: T-17"}, east.notes())
		require.Equal(t, []string{"later", "T-18 returned as late"}, west.notes())
	})
}

func TestAnOpenQuestionOutlastsAnAbandonment(t *testing.T) {
	longtest.Only(t)
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		east.write(memo{westClerk, "later", time.Hour})
		west.notes()
		for _, s := range []*clerksSite{east, west} {
			s.Kill(s.Server(1), s.Server(2))
			awaitProblem(s.Site, "no leader")
			_, err := abandon(t, s.Site, true, s.Server(1), s.Server(2))
			require.NoError(t, err)
		}
		west.write(memo{Text: "T-17"})
		time.Sleep(time.Minute)
		require.Equal(t, []string{"later: T-17"}, east.notes())
	})
}

func TestALogAnswersAndTakesNoReturnForAnAppend(t *testing.T) {
	t.Parallel()
	type fields = map[string]any
	appendTo := tessel.Command(tessel.Define[tessel.None]("log"), "append", func(*tessel.Decision, tessel.None, fields) error { return nil })
	scribes := tessel.Define[[]string]("scribe")
	noted := tessel.Event(scribes, "noted", func(codes *[]string, code string) { *codes = append(*codes, code) })
	tessel.OnAnswer(scribes, appendTo, func(d *tessel.Decision, _ []string, a tessel.Answer[fields, tessel.None]) {
		noted.Record(d, a.Refusal.GetCode())
	})
	write := tessel.Command(scribes, "write", func(d *tessel.Decision, _ []string, _ tessel.None) error {
		for range 2 {
			appendTo.Ask(d, "s/log/a", fields{"expected_position": 0, "events": []fields{{"type": "first"}}}, time.Hour)
		}
		d.Withdraw(appendTo.Ask(d, "s/log/a", fields{"events": []fields{{"type": "unheard"}}}, time.Hour))
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = append(cfg.Kinds, scribes.Hosted()) }
		c := s.Found().Client()
		_, _, err := write.Send(t.Context(), c, "s/scribe/a", tessel.None{})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		codes, _, err := scribes.Load(t.Context(), c, "s/scribe/a")
		require.NoError(t, err)
		require.Equal(t, []string{"", "wrong_position"}, codes)
		log, err := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: "s/log/a"})
		require.NoError(t, err)
		require.Equal(t, tesselv1.QuestionPart_RETURNED_ANSWER, log.Recent[len(log.Recent)-1].Entry.Cause.GetQuestion().GetPart())
	})
}

func TestALaterAnswerHasItsQuestionsTrace(t *testing.T) {
	withClerks(t, nil, func(t *testing.T, east, west *clerksSite) {
		write := func(s *clerksSite, trace *tesselv1.Trace, m memo) {
			data, _ := json.Marshal(m)
			_, err := s.client.Send(t.Context(), &tesselv1.SendRequest{Subject: s.clerk, Command: "write", Data: data, Trace: trace})
			require.NoError(t, err)
		}
		write(east, &tesselv1.Trace{Traceparent: traceparent(1)}, memo{westClerk, "later", time.Hour})
		write(east, nil, memo{westClerk, "later, with none", time.Hour})
		west.notes()
		write(west, &tesselv1.Trace{Traceparent: traceparent(2)}, memo{Text: "T-17"})
		require.Equal(t, []string{"later, with none: T-17", "later: T-17"}, east.notes())
		recent := east.describe().Recent
		require.Equal(t, []string{"", traceparent(1)}, []string{recent[len(recent)-2].Entry.Trace.GetTraceparent(), recent[len(recent)-1].Entry.Trace.GetTraceparent()})
	})
}

func TestAnAnswerWhoseHandlerHangsEndsItsQuestionOnceItReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		waiters, mended := tessel.Define[int]("waiter"), make(chan struct{})
		heard := tessel.Event(waiters, "heard", func(times *int, _ tessel.None) { *times++ })
		tessel.OnAnswer(waiters, clerkRead, func(d *tessel.Decision, _ int, _ tessel.Answer[string, string]) {
			<-mended
			heard.Record(d, tessel.None{})
		})
		ask := tessel.Command(waiters, "ask", func(d *tessel.Decision, _ int, _ tessel.None) error {
			clerkRead.Ask(d, "s/clerk/a", "hello", time.Hour)
			return nil
		})
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = append(cfg.Kinds, clerks.Hosted(), waiters.Hosted()) }
		waiter := &clerksSite{Site: s, clerk: "s/waiter/a", client: s.Found().Client()}
		_, _, err := ask.Send(t.Context(), waiter.client, waiter.clerk, tessel.None{})
		require.NoError(t, err)
		s.Await("the answer is parked", func(*tesselv1.SiteStatus) bool { return waiter.describe().ParkedCount == 1 })
		require.Len(t, waiter.describe().Asked, 1)
		close(mended)
		s.Await("the question has ended", func(*tesselv1.SiteStatus) bool {
			_, _ = waiter.client.API().RetryParked(t.Context(), &tesselv1.RetryParkedRequest{Subject: waiter.clerk})
			return waiter.describe().QuestionsCount == 0
		})
		times, _, err := waiters.Load(t.Context(), waiter.client, waiter.clerk)
		require.NoError(t, err)
		require.Equal(t, 1, times)
	})
}

func TestAReceiverWithNoRoomForAnotherQuestionRefusesItAtOnce(t *testing.T) {
	t.Parallel()
	desks := tessel.Define[string]("desk")
	noted := tessel.Event(desks, "noted", func(last *string, code string) { *last = code })
	queue := tessel.Command(desks, "queue", func(d *tessel.Decision, _ string, _ tessel.None) error {
		d.AnswerLater()
		return nil
	})
	tessel.OnAnswer(desks, queue, func(d *tessel.Decision, _ string, a tessel.Answer[tessel.None, tessel.None]) {
		noted.Record(d, a.Refusal.GetCode())
	})
	// Its own questions, which no host takes, count towards the same limit.
	nobody := tessel.OnAnswer(desks, tessel.Command(tessel.Define[int]("nobody"), "wait", func(*tessel.Decision, int, string) error { return nil }),
		func(*tessel.Decision, string, tessel.Answer[string, tessel.None]) {})
	ask := tessel.Command(desks, "ask", func(d *tessel.Decision, _ string, bytes int) error {
		if bytes == 0 {
			queue.Ask(d, "s/desk/full", tessel.None{}, time.Hour)
		} else {
			nobody.Ask(d, "s/nobody/a", strings.Repeat("x", bytes), time.Hour)
		}
		return nil
	})
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = append(cfg.Kinds, desks.Hosted()) }
		c := s.Found().Client()
		send := func(to string, bytes int) {
			_, _, err := ask.Send(t.Context(), c, to, bytes)
			require.NoError(t, err)
		}
		for range 8 {
			send("s/desk/full", limits.QuestionBytes/8-200)
		}
		for range 20 {
			send("s/desk/asker", 0)
		}
		time.Sleep(time.Second)
		last, _, err := desks.Load(t.Context(), c, "s/desk/asker")
		require.NoError(t, err)
		require.Equal(t, "overloaded", last)
		full := (&clerksSite{Site: s, clerk: "s/desk/full", client: c}).describe()
		require.NotEmpty(t, full.Unanswered)
		require.Zero(t, full.ParkedCount)
	})
}
