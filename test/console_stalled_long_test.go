//go:build long

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// A risk is a handler that goes wrong for as long as a file exists.
type risk struct{ File, How, Note string }

var (
	takeRisk = tessel.Command(pads, "risk", func(d *tessel.Decision, _ pad, r risk) error {
		for _, err := os.Stat(r.File); err == nil; _, err = os.Stat(r.File) {
			switch r.How {
			case "panic":
				panic("no room for " + r.Note)
			case "exit":
				os.Exit(1)
			}
			time.Sleep(100 * time.Millisecond)
		}
		noted.Record(d, r.Note)
		return nil
	})
	postRisk = tessel.Command(pads, "post-risk", func(d *tessel.Decision, _ pad, r risk) error {
		takeRisk.Tell(d, pads.Subject(devcluster.Site, r.How), r)
		return nil
	})
)

func newBug(t *testing.T) (file string) {
	file = filepath.Join(t.TempDir(), "bug")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	return file
}

func (b *browser) discard(within, reason string) {
	b.t.Helper()
	b.press(within, "Discard")
	b.keys(reason + "\tkim\r")
	b.press("dialog", "Discard for good")
}

func TestConsoleShowsHeldUpWorkAndRetriesOrDiscardsIt(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	s.startWorker("w1")
	api, bug := s.Servers[0].API, newBug(t)
	sender, failing, hanging := pads.Subject(devcluster.Site, "sender"), pads.Subject(devcluster.Site, "panic"), pads.Subject(devcluster.Site, "hang")
	order(s, post, sender, letter{To: "nowhere/pad/a", Note: "lost"})
	order(s, postRisk, sender, risk{bug, "panic", markup})
	order(s, postRisk, sender, risk{bug, "panic", "second"})
	order(s, postRisk, sender, risk{bug, "hang", "late"})

	b.open(api, "")
	b.awaitText(card("Parked work"), failing, "message from "+sender, "no room for "+markup, "behind item")
	b.awaitText(card("Hung handlers"), "w1", hanging)
	b.awaitText(card("Undelivered messages"), sender, "nowhere")
	require.NotContains(t, b.text("main"), "Nothing needs you")
	require.Zero(t, b.count("main :is(img, script)"))
	b.snap("stalled")

	b.open(api, subjectPage(hanging))
	b.awaitText(card("Its handler hangs"), "w1")
	b.open(api, subjectPage(sender))
	b.awaitText(card("Undelivered messages"), "nowhere/pad/a", "stuck for")
	b.discard(card("Undelivered messages"), "it is mistyped")
	b.awaitText(card("What it did"), "discarded", "1 message to nowhere/pad/a", "kim", "it is mistyped")
	order(s, inquire, sender, inquiry{To: pads.Subject(devcluster.Site, "oracle"), Left: 3, Within: time.Hour})
	order(s, inquire, sender, inquiry{To: "nowhere/pad/a", Left: 1, Within: time.Millisecond})
	b.awaitText(card("What it did"), "question", "answer", "timed out")
	b.snap("questions")
	b.open(api, subjectPage(failing))
	b.awaitText(card("What it did"), "parked")
	b.snap("parked")
	b.discard(card("Parked work"), "it is malformed")
	b.awaitText(card("What it did"), "kim", "it is malformed")
	b.awaitText(card("Parked work"), "no room for second")

	// Its own next try is then seconds away.
	await(t, "its tries have slowed down", func() bool { return s.describe(failing).Parked[0].RetryInMs > 5000 })
	require.NoError(t, os.Remove(bug))
	asked := time.Now()
	b.press(card("Parked work"), "Retry now")
	await(t, "nothing is parked", func() bool { return s.describe(failing).ParkedCount == 0 })
	require.Less(t, time.Since(asked), 4500*time.Millisecond)
	await(t, "the card goes", func() bool { return b.text(card("Parked work")) == "" })
	s.awaitNotes(failing, "second")
	s.awaitNotes(hanging, "late")
}

func TestConsoleBringsBackASubjectThatWasSetAside(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	worker, poisoned := s.startWorker("w1"), pads.Subject(devcluster.Site, "exit")
	order(s, postRisk, pads.Subject(devcluster.Site, "sender"), risk{newBug(t), "exit", "poison"})
	b.open(s.Servers[0].API, "")
	await(t, "the subject is set aside", func() bool {
		if !worker.Running() {
			require.NoError(t, worker.Start())
		}
		return b.text(card("Set aside")) != ""
	})
	b.press(card("Set aside"), poisoned)
	b.awaitText(card("Parked work"), "set aside")
	b.snap("aside")
	b.discard(card("What waits for it"), "it kills the worker")
	b.awaitText("#notice", "discard")
	if !worker.Running() {
		require.NoError(t, worker.Start())
	}
	if b.text(card("Parked work")) != "" {
		b.press(card("Parked work"), "Retry now")
	}
	b.awaitText(card("What it did"), "it kills the worker")
	order(s, note, poisoned, "well again")
	s.awaitNotes(poisoned, "well again")
}

func TestConsoleSaysWhyACommitmentHasNotStarted(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	require.NoError(t, s.crane.Close())
	const subject = "yard/log/K-1"
	s.append(subject, `{"commitments":[`+strings.Repeat(`{"target":"crane"},`, 29)+`{"target":"crane"}]}`)
	b.open(s.Servers[0].API, "")
	b.awaitText(card("Failing targets"), "crane", "connection refused")
	b.press(card("Failing targets"), "crane")
	b.press(card("Results"), subject)
	b.awaitText(card("What it owes"), "open", "connection refused")
	b.snap("breaker")
}
