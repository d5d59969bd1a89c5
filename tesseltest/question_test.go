package tesseltest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/tesseltest"
)

const asker, oracle = "test/desk/asker", "test/desk/oracle"

type inquiry struct {
	To, Text string
	Within   time.Duration
}

// desks ask each other. A text says what becomes of it.
type desks struct {
	*tesseltest.Site
	kind   *tessel.Kind[[]string]
	ask    *tessel.CommandType[inquiry, string]
	forget *tessel.CommandType[string, tessel.None]
	// broken names the subject whose handlers panic.
	broken string
}

func withDesks(t *testing.T, test func(*testing.T, *desks)) {
	s := &desks{kind: tessel.Define[[]string]("desk")}
	noted := tessel.Event(s.kind, "noted", func(notes *[]string, note string) { *notes = append(*notes, note) })
	note := func(d *tessel.Decision, text string) {
		if d.Subject() == s.broken {
			panic("a bug")
		}
		if noted.Record(d, text); strings.HasPrefix(text, "last") {
			d.Retire()
		}
	}
	shout := tessel.CommandWithReply(s.kind, "shout", func(d *tessel.Decision, _ []string, text string) (string, error) {
		switch note(d, text); text {
		case "rude":
			return "dropped", tessel.Refuse("offended", "no")
		case "endless":
			return strings.Repeat("a", 1<<20), nil
		}
		return strings.ToUpper(text), nil
	})
	heard := tessel.OnAnswer(s.kind, "heard", func(d *tessel.Decision, _ []string, a tessel.Answer[string, string]) {
		note(d, fmt.Sprintf("%s: %s%s%s", a.Question, a.Reply, a.Refusal.GetCode(), map[bool]string{true: "timed out"}[a.TimedOut]))
	})
	s.ask = tessel.CommandWithReply(s.kind, "ask", func(d *tessel.Decision, _ []string, i inquiry) (string, error) {
		return shout.Ask(d, i.To, i.Text, heard, i.Within), nil
	})
	s.forget = tessel.Command(s.kind, "forget", func(d *tessel.Decision, _ []string, id string) error {
		d.CancelTimer(id)
		return nil
	})
	tesseltest.Run(t, []tesseltest.Kind{s.kind}, func(t *testing.T, site *tesseltest.Site) {
		s.Site = site
		test(t, s)
	})
}

func (s *desks) inquire(texts ...string) (id string) {
	for _, text := range texts {
		id = tesseltest.Send(s.Site, s.ask, asker, inquiry{oracle, text, time.Minute})
	}
	return id
}

func (s *desks) notes(subject string) []string { return tesseltest.State(s.Site, s.kind, subject) }

func TestASenderHearsTheReplyOrTheRefusalAndNoTimeout(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		s.inquire("hello", "rude")
		tesseltest.Send(s.Site, s.ask, asker, inquiry{asker, "me", time.Minute})
		s.Crash()
		s.Advance(time.Hour)
		require.Equal(t, []string{"hello: HELLO", "rude: offended", "me", "me: ME"}, s.notes(asker))
		require.Equal(t, []string{"hello"}, s.notes(oracle))
	})
}

func TestAnAnswerIsDroppedAfterTheTimeoutOrACancel(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		s.inquire("first")
		s.Silence(oracle)
		tesseltest.Send(s.Site, s.forget, asker, s.inquire("late", "forgotten"))
		s.Advance(time.Minute - time.Millisecond)
		require.Len(t, s.notes(asker), 1)
		s.Advance(time.Millisecond)
		s.Hear(oracle)
		require.Equal(t, []string{"first: FIRST", "late: timed out"}, s.notes(asker))
		require.Equal(t, []string{"first", "late", "forgotten"}, s.notes(oracle))
	})
}

func TestAParkedQuestionIsAnsweredOnceItIsDecided(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		s.broken = oracle
		s.inquire("discarded", "kept")
		s.DiscardParked(s.Parked(oracle)[0])
		s.broken = ""
		s.RetryParked(oracle)
		require.Equal(t, []string{"kept: KEPT"}, s.notes(asker))
		s.Advance(time.Minute)
		require.Equal(t, []string{"discarded: timed out"}, s.notes(asker)[1:])
		require.Equal(t, []string{"kept"}, s.notes(oracle))
	})
}

func TestAReplyThatNoMessageHoldsParksItsQuestion(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		s.inquire("endless")
		require.Equal(t, "too_large", s.Parked(oracle)[0].Failure.Code)
		require.Empty(t, s.notes(oracle))
	})
}

func TestAQuestionEndsOnceThoughItsHandlerFailsAtFirst(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		for _, brokenFor := range []time.Duration{time.Second, 2 * time.Minute} {
			s.broken = asker
			s.inquire(brokenFor.String())
			s.Advance(brokenFor)
			s.broken = ""
			s.RetryParked(asker)
			s.Advance(time.Hour)
		}
		require.Len(t, s.notes(asker), 2)
		require.Equal(t, "1s: 1S", s.notes(asker)[0])
		require.Empty(t, s.Parked(asker))
	})
}

func TestASubjectRetiresOnlyOnceItsQuestionsHaveEnded(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		s.inquire("first")
		s.Silence(oracle)
		s.inquire("slow")
		require.ErrorContains(t, s.Retire(asker), "questions open")
		s.Advance(time.Minute)
		require.NoError(t, s.Retire(asker))
		s.Hear(oracle)
		require.Contains(t, s.notes(oracle), "slow")
		require.Empty(t, s.Parked(asker), "a late answer needs no operator")
	})
}

func TestALastStepMayAnswerOrHearAnAnswer(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		const other = "test/desk/other"
		s.inquire("last")
		require.True(t, s.Retired(asker) && s.Retired(oracle))
		tesseltest.Send(s.Site, s.ask, other, inquiry{oracle, "anyone", time.Second})
		s.Advance(time.Second)
		require.Equal(t, []string{"anyone: timed out"}, s.notes(other))
		require.Equal(t, "retired", s.Parked(oracle)[0].Failure.Code)
	})
}

func TestAMistakenQuestionFailsAndNoCallerCanAnswer(t *testing.T) {
	withDesks(t, func(t *testing.T, s *desks) {
		for _, mistake := range []inquiry{{To: oracle}, {To: oracle, Within: -1}, {To: "test/other/a", Within: 1}, {Within: 1}} {
			_, _, err := s.ask.Send(t.Context(), s, asker, mistake)
			require.Equal(t, "handler_failed", tessel.RefusalCode(err))
		}
		request, err := s.forget.Request(asker, "forged")
		require.NoError(t, err)
		request.Command = "heard"
		_, err = s.Send(t.Context(), request)
		require.Equal(t, "unknown_command", tessel.RefusalCode(err))
	})
}
