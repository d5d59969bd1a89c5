package errand

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
)

// An errand's partner asks it questions, each of which must end with its reply or else as retired. The errand asks its partner too,
// and withdraws at once so that it can retire. Each reply to that must return, whether it finds the errand alive, retiring or retired.

var echo = tessel.CommandWithReply(kind, "echo", func(_ *tessel.Decision, _ tessel.None, text string) (string, error) { return text, nil })

var _ = tessel.OnAnswer(kind, echo, func(d *tessel.Decision, _ tessel.None, a tessel.Answer[string, string]) {
	if a.Replied() != (a.Reply == a.Question) || a.TimedOut {
		noted.Record(d, "wrong")
	} else {
		noted.Record(d, a.ID+" "+a.Refusal.GetCode())
	}
})

var _ = tessel.OnReturned(kind, echo, func(d *tessel.Decision, _ tessel.None, r tessel.Returned[string]) { noted.Record(d, r.ID+" returned") })

func askOf(d *tessel.Decision, n note) {
	// No wrong clock passes for so long a wait.
	if id := echo.Ask(d, n.Asks, n.Text, 100_000*time.Hour); n.Withdraws {
		d.Withdraw(id)
	}
}

func (r *run) question(ctx context.Context, text string) error {
	return insist(ctx, func(ctx context.Context) error {
		_, _, err := take.Send(ctx, r.client, r.partner, note{Text: text, Asks: r.subject}, tessel.RequestID(text))
		return err
	})
}

// awaitPartner reads its journal until that is right, which it then stays.
func (r *run) awaitPartner(ctx context.Context) error {
	var journal []*tesselv1.Entry
	return insist(ctx, func(ctx context.Context) error {
		if err := r.read(ctx, r.partner, &journal); err != nil {
			return err
		}
		return judgeQuestions(r.journal, journal)
	})
}

func judgeQuestions(errand, partner []*tesselv1.Entry) error {
	var want, got []string
	for _, id := range asked(errand) {
		want = append(want, id+" returned")
	}
	for _, id := range asked(partner) {
		code := retired
		if slices.ContainsFunc(errand, func(e *tesselv1.Entry) bool { return e.Cause.GetQuestion().GetId() == id }) {
			code = ""
		}
		want = append(want, id+" "+code)
	}
	for _, e := range partner {
		if e.Cause.GetQuestion() != nil {
			notes, _ := noted.Decode(e)
			got = append(got, notes...)
		}
	}
	if slices.Sort(want); !slices.Equal(want, slices.Sorted(slices.Values(got))) {
		return fmt.Errorf("its partner heard %q, and should have heard %q", got, want)
	}
	return nil
}

func asked(journal []*tesselv1.Entry) (ids []string) {
	for _, e := range journal {
		for _, m := range e.Messages {
			if m.Question != nil {
				ids = append(ids, m.Question.Id)
			}
		}
	}
	return ids
}
