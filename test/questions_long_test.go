//go:build long

package test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// inquiry is a chain of questions, each asked when the one before has ended.
type inquiry struct {
	To     string
	Left   int
	Within time.Duration
	// Pause has every second answer come so much later, in another step.
	Pause time.Duration
}

// verdict is the reply, or else the code of the refusal.
func (i inquiry) verdict() (_ string, refused bool) { return fmt.Sprint("v", i.Left), i.Left%3 == 0 }

type pondered struct {
	Inquiry  inquiry
	Question tessel.Question
}

var (
	consult = tessel.CommandWithReply(pads, "consult", func(d *tessel.Decision, _ pad, i inquiry) (string, error) {
		verdict, refused := i.verdict()
		if i.Pause > 0 && i.Left%2 == 1 {
			q := d.AnswerLater()
			ponder.Schedule(d, q.ID+" pondered", d.Now().Add(i.Pause), pondered{i, q})
		} else if refused {
			return "", tessel.Refuse(verdict, "every third is")
		}
		return verdict, nil
	})
	inquire = tessel.Command(pads, "inquire", func(d *tessel.Decision, _ pad, i inquiry) error {
		consult.Ask(d, i.To, i, i.Within)
		return nil
	})
	ponder *tessel.CommandType[pondered, tessel.None]
)

func init() {
	ponder = tessel.Command(pads, "ponder", func(d *tessel.Decision, _ pad, p pondered) error {
		if verdict, refused := p.Inquiry.verdict(); refused {
			consult.Refuse(d, p.Question, verdict, "every third is")
		} else {
			consult.Answer(d, p.Question, verdict)
		}
		return nil
	})
	tessel.OnAnswer(pads, consult, func(d *tessel.Decision, _ pad, a tessel.Answer[inquiry, string]) {
		i := a.Question
		switch verdict, refused := i.verdict(); {
		case a.TimedOut && refused:
			noted.Record(d, "missed a refusal")
		case a.TimedOut:
			noted.Record(d, "missed a reply")
		case a.Replied() != refused && a.Reply+a.Refusal.GetCode() == verdict:
			noted.Record(d, "right")
		default:
			noted.Record(d, "wrong")
		}
		if i.Left--; i.Left > 0 {
			consult.Ask(d, i.To, i, i.Within)
		}
	})
	tessel.OnReturned(pads, consult, func(d *tessel.Decision, _ pad, _ tessel.Returned[string]) { noted.Record(d, "returned") })
}

func inquirer(n int) string { return pads.Subject(devcluster.Site, fmt.Sprint("inquirer-", n)) }

// countNotes waits until the first pads have ended so many questions, and each reply that was missed has returned.
func (s *site) countNotes(inquirers, questions int) (count map[string]int) {
	await(s.t, "every question has ended", func() bool {
		count = map[string]int{}
		for n := range inquirers {
			if d := s.describe(inquirer(n)); d.QuestionsCount+d.InboxCount+d.UndeliveredCount > 0 {
				return false
			}
			state, _, err := pads.Load(s.context(), s.client, inquirer(n))
			require.NoError(s.t, err)
			for _, note := range state.Notes {
				count[note]++
			}
		}
		return count["returned"] >= count["missed a reply"]
	})
	require.Equal(s.t, []int{questions, count["missed a reply"], 0}, []int{count["right"] + count["missed a reply"] + count["missed a refusal"], count["returned"], count["wrong"]})
	return count
}

func TestEachQuestionEndsOnceThroughKillsOfServersAndWorkers(t *testing.T) {
	const inquirers, chain = 10, 20
	s := startSite(t)
	victims := []*devcluster.Process{s.startWorker("w1"), s.Servers[0].Process, s.startWorker("w2"), s.Servers[1].Process}
	for round, victim := range victims {
		for n := range inquirers {
			within := []time.Duration{time.Hour, 5 * time.Millisecond}[n%2] + time.Duration(round) // Each round has its own request ids.
			order(s, inquire, inquirer(n), inquiry{inquirer((n + 1) % inquirers), chain, within, 5 * time.Millisecond})
		}
		victim.Kill()
		require.NoError(t, victim.Start())
	}
	count := s.countNotes(inquirers, len(victims)*inquirers*chain)
	require.GreaterOrEqual(t, count["right"], len(victims)*inquirers*chain/2, "a patient question timed out")
	t.Log(count)
}

func TestAnOpenQuestionShowsOnBothSidesInTheCommandsAndTheConsole(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	s.startWorker("w1")
	asker, receiver := inquirer(0), inquirer(1)
	order(s, inquire, asker, inquiry{receiver, 4, time.Hour, 0})
	s.countNotes(1, 4)
	order(s, inquire, asker, inquiry{receiver, 1, time.Hour, time.Hour})
	await(t, "the question is taken", func() bool { return s.describe(receiver).QuestionsCount == 1 })

	require.Regexp(t, `asked +\S+ +of `+receiver+`: consult, until`, s.command(t, "subject", "describe", asker))
	require.Regexp(t, `unanswered +\S+ +from `+asker+`: consult, until`, s.command(t, "subject", "describe", receiver))
	require.Regexp(t, `(?s)question \S+ to `+receiver+`, until .*answer to question \S+ from `+receiver, s.command(t, "subject", "journal", asker))
	require.Regexp(t, `(?s)answer to question \S+ to `+asker+`: consult "v4".*refusal of question .*v3.*will answer later`, s.command(t, "subject", "journal", receiver))
	require.Contains(t, s.says(t, 3, "subject", "retire", asker, "--reason", "it is done"), "open questions: 1")

	require.Regexp(t, `(?s)tessel_questions_timed_out_total 0.*tessel_replies_returned_total 0`, s.page(t, 0, "/metrics"))
	b.open(s.Servers[0].API, "subject?id="+asker)
	b.awaitText(card("Open questions"), "waits for", receiver, "consult")
	b.press(card("Open questions"), receiver)
	b.awaitText(card("Open questions"), "has yet to answer", asker)
	b.awaitText(card("What it did"), "will answer later", "refused", "v4")
	b.snap("questions")
}

// BenchmarkQuestions goes by the times in the askers' journals, from the step that asks to the step that hears.
func BenchmarkQuestions(b *testing.B) {
	for _, c := range []struct {
		name                 string
		inquirers, receivers int
		pause                time.Duration
	}{{"one", 1, 1, 0}, {"pairs", 1000, 1000, 0}, {"dispatcher", 1000, 1, time.Nanosecond}} {
		b.Run(c.name, func(b *testing.B) {
			inquirers := c.inquirers
			b.Setenv(serversHostPads, "1")
			s, chain := startSite(b), max(100, 2000/inquirers)
			cpu := s.cpu()
			var asking sync.WaitGroup
			for n := range inquirers {
				asking.Go(func() {
					order(s, inquire, inquirer(n), inquiry{inquirer(inquirers + n%c.receivers), chain, time.Hour, c.pause})
				})
			}
			asking.Wait()
			for n := range inquirers {
				await(b, "the chain has ended", func() bool { return s.describe(inquirer(n)).QuestionsCount == 0 })
			}
			cpu = s.cpu() - cpu
			s.countNotes(inquirers, inquirers*chain)
			var waits []time.Duration
			var times []time.Time
			for n := range inquirers {
				steps := slices.DeleteFunc(s.journal(inquirer(n)), func(e *tesselv1.JournalEntry) bool { return len(e.Entry.Timers) == 0 })
				for i, step := range steps {
					if times = append(times, step.Entry.Time.AsTime()); i > 0 {
						waits = append(waits, times[len(times)-1].Sub(times[len(times)-2]))
					}
				}
			}
			slices.Sort(waits)
			slices.SortFunc(times, time.Time.Compare)
			b.ReportMetric(float64(len(waits))/times[len(times)-1].Sub(times[0]).Seconds(), "questions/s")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(cpu.Microseconds())/float64(len(waits)), "cpu-us/question")
		})
	}
}
