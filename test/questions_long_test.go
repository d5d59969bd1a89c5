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
}

// verdict is the reply, or else the code of the refusal.
func (i inquiry) verdict() (_ string, refused bool) { return fmt.Sprint("v", i.Left), i.Left%3 == 0 }

var (
	consult = tessel.CommandWithReply(pads, "consult", func(_ *tessel.Decision, _ pad, i inquiry) (string, error) {
		verdict, refused := i.verdict()
		if refused {
			return "", tessel.Refuse(verdict, "every third is")
		}
		return verdict, nil
	})
	inquire = tessel.Command(pads, "inquire", func(d *tessel.Decision, _ pad, i inquiry) error {
		consult.Ask(d, i.To, i, consulted, i.Within)
		return nil
	})
	consulted *tessel.AnswerHandler[inquiry, string]
)

func init() {
	consulted = tessel.OnAnswer(pads, "consulted", func(d *tessel.Decision, _ pad, a tessel.Answer[inquiry, string]) {
		i := a.Question
		switch verdict, refused := i.verdict(); {
		case a.TimedOut:
			noted.Record(d, "timed out")
		case a.Replied() != refused && a.Reply+a.Refusal.GetCode() == verdict:
			noted.Record(d, "right")
		default:
			noted.Record(d, "wrong")
		}
		if i.Left--; i.Left > 0 {
			consult.Ask(d, i.To, i, consulted, i.Within)
		}
	})
}

func inquirer(n int) string { return pads.Subject(devcluster.Site, fmt.Sprint("inquirer-", n)) }

// endings waits until a pad has heard of so many questions, and has no more to hear.
func (s *site) endings(subject string, count int) []string {
	await(s.t, subject+" has its answers", func() bool {
		d := s.describe(subject)
		return len(d.Timers) == 0 && d.InboxCount+d.UndeliveredCount == 0
	})
	state, _, err := pads.Load(s.context(), s.client, subject)
	require.NoError(s.t, err)
	require.Len(s.t, state.Notes, count)
	require.NotContains(s.t, state.Notes, "wrong")
	return state.Notes
}

func TestEachQuestionEndsOnceThroughKillsOfServersAndWorkers(t *testing.T) {
	const inquirers, chain, kills = 20, 50, 6
	s := startSite(t)
	victims := []*devcluster.Process{s.startWorker("w1"), s.Servers[0].Process, s.startWorker("w2"), s.Servers[1].Process, s.Servers[2].Process}
	for round := range kills {
		for n := range inquirers {
			within := []time.Duration{time.Hour, 5 * time.Millisecond}[n%2] + time.Duration(round) // Each round has its own request ids.
			order(s, inquire, inquirer(n), inquiry{inquirer((n + 1) % inquirers), chain, within})
		}
		victim := victims[round%len(victims)]
		victim.Kill()
		require.NoError(t, victim.Start())
	}
	count := map[string]int{}
	for n := range inquirers {
		for _, ending := range s.endings(inquirer(n), kills*chain) {
			count[ending]++
			require.True(t, ending == "right" || n%2 == 1, "a patient question timed out")
		}
	}
	t.Log(count)
}

func TestAnOperatorDiscardsAQuestionToAMistypedSite(t *testing.T) {
	const lost = "nroth/pad/a"
	s, sender := startSite(t), inquirer(0)
	s.startWorker("w1")
	order(s, inquire, sender, inquiry{lost, 2, time.Millisecond})
	s.awaitNotes(sender, "timed out", "timed out")
	discard := []string{"message", "discard", sender, "--to", lost, "--by", "kim", "--reason", "a typo"}
	require.Contains(t, s.command(t, discard...), "Discarded 2 messages to "+lost)
	s.endings(sender, 2)
	require.Regexp(t, `(?s)question \S+ to nroth/pad/a: consult.*timed out: consulted.*2 messages to nroth/pad/a .* discarded by kim: a typo`, s.command(t, "subject", "journal", sender))
}

// BenchmarkQuestions goes by the times in the senders' journals, from the step that asks to the step that hears.
func BenchmarkQuestions(b *testing.B) {
	for _, inquirers := range []int{1, 1000} {
		b.Run(fmt.Sprint(inquirers), func(b *testing.B) {
			b.Setenv(serversHostPads, "1")
			s, chain := startSite(b), max(100, 2000/inquirers)
			cpu := s.cpu()
			var asking sync.WaitGroup
			for n := range inquirers {
				asking.Go(func() { order(s, inquire, inquirer(n), inquiry{inquirer(n + inquirers), chain, time.Hour}) })
			}
			asking.Wait()
			for n := range inquirers {
				s.endings(inquirer(n), chain)
			}
			cpu = s.cpu() - cpu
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
