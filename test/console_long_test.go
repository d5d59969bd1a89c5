//go:build long

package test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const markup = `<img src=x onerror="alert(1)"></td><script>alert(2)</script>&amp;`

func subjectPage(id string) string { return "subject?id=" + url.QueryEscape(id) }

// jam opens a commitment that is overdue, and waits until it is in doubt.
func (s *site) jam(subject, container string) (id string) {
	id = s.append(subject, fmt.Sprintf(`{"events":[{"type":"assigned","data":{"container":%[1]q}}],
		"commitments":[{"target":"crane","key":%[1]q,"deadline":%[2]q,"data":{"container":%[1]q,"jam":true}}]}`,
		container, time.Now().Add(-4*time.Minute).Format(time.RFC3339))).Commitments[0]
	s.awaitCommitment(subject, id, inDoubt)
	return id
}

func (s *site) run(t *testing.T, args ...string) string {
	t.Helper()
	return run(t, 0, append(args, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")...)
}

func TestConsoleResolvesByKeyboardAndKeepsMarkupAsText(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api := s.Servers[0].API
	b.open(api, "")
	b.awaitText("main", "Nothing needs you")
	b.snap("calm")
	b.press("nav", "Subjects")
	b.awaitText("main", "This site has no subjects yet")

	name := markup + "/../?#%41+:verb"
	subject := "yard/log/" + name
	id := s.jam(subject, markup)
	requireOnlyText := func() {
		t.Helper()
		require.Zero(t, b.count("main :is(img, script)"))
	}
	b.press("nav", "Attention")
	b.awaitText(card("In doubt"), subject, "yard/k/"+markup)
	b.awaitText(card("Overdue"), subject)
	require.NotContains(t, b.text("main"), "Nothing needs you")
	requireOnlyText()

	b.press("nav", "Commitments")
	b.awaitText("h1", "Commitments")
	act(b, chromedp.SendKeys(chromedp.CSS("main [name=key]"), markup+"\r"))
	await(t, "the results have the keyboard", func() bool { return b.count(card("Results")+":focus") == 1 })
	require.Contains(t, act(b, chromedp.Location()), "key=")
	b.awaitText(card("Results"), subject)
	b.keys("/")
	require.Equal(t, 1, b.count("#find :focus"))
	b.keys(kb.Backspace + markup[:4] + "\r") // The driver types the slash even though the page takes the key.
	b.awaitText("h1", "Subjects")
	b.press(card("Results"), "yard/log/<img")
	b.awaitText("h1", name)
	b.awaitText(card("What it did"), "live", "assigned")

	s.append(subject, fmt.Sprintf(`{"events":[{"type":%q,"data":{"n":12345678901234567890}},{"type":"turned\u202eround","data":[%q,"%s the end"]}]}`,
		markup, markup, strings.Repeat("long ", 30)))
	b.awaitText(card("What it did"), markup+` {"n":12345678901234567890}`, `turned\u{202e}round`)
	b.press(card("What it did")+" tbody tr:has(details)", `["<img`)
	b.awaitText(card("What it did")+" pre", "the end")
	requireOnlyText()

	b.press(card("What it owes"), "Resolve")
	b.keys(" \t\r") // Fulfilled, with no reason.
	require.Contains(t, b.text("dialog"), "What did you find?")
	b.keys(markup + "\tkim")
	b.snap("finding")
	b.keys("\r")
	b.awaitText("dialog", "Record it as fulfilled?", markup)
	requireOnlyText()
	b.snap("confirmation")
	b.keys("\r") // One Enter too many goes back.
	b.awaitText("dialog", "What did you find?")
	require.Len(t, s.describe(subject).Owes, 1)
	b.press("dialog", "Review")
	b.press("dialog", "Record as fulfilled")
	b.awaitText(card("What it owes"), "No commitment is unsettled.")
	b.awaitText(card("Its state"), `"last_event_at"`)
	b.awaitText(card("What it did"), "ruling by kim: "+markup)
	requireOnlyText()
	b.snap("markup")
	ruled := s.awaitCommitment(subject, id, settled)
	require.Equal(t, []any{tesselv1.CommitmentState_FULFILLED, "kim", markup}, []any{ruled.State, ruled.Settlement.By, ruled.Settlement.Reason})

	require.Equal(t, "TypeError", act(b, chromedp.Evaluate[string](
		`try { document.createElement('p').innerHTML = '<b>'; 'it was parsed' } catch (e) { e.name }`)))
	await(t, "the browser reports the breach of its policy", func() bool { return len(b.takeComplaints()) > 0 })
}

func TestConsoleFollowsATractorThroughSilenceAndRejection(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api := s.Servers[0].API
	tractor, onBoard := s.startTractor()
	record := func(event string) {
		_, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, fmt.Sprintf(`{"events":[{"type":%q,"data":{"lane":7}}]}`, event)))
		require.NoError(t, err)
	}

	record("parked")
	tractor.SetWiFi(false)
	record("lifted")
	b.openOnBoard(tractor, subjectPage(tractor.Subject))
	b.awaitText("tr.provisional", "provisional", "lifted")
	b.snap("provisional")
	tractor.SetWiFi(true)
	await(t, "the entry is shown as saved", func() bool { return b.count("tr.provisional") == 0 })
	require.Equal(t, 1, strings.Count(b.text(card("What it did")), "lifted"))

	tractor.SetWiFi(false)
	record("lost")
	b.awaitText("tr.provisional", "lost")
	s.run(t, "subject", "takeover", tractor.Subject, "--reason", "it does not answer")
	tractor.SetWiFi(true)
	await(t, "the entry is withdrawn", func() bool { return !strings.Contains(b.text(card("What it did")), "lost") })

	tractor.SetWiFi(false)
	s.jam("yard/log/tractor-17", "K-4471")
	b.open(api, "")
	b.awaitText(card("Silent tractors"), "tractor-9")
	b.awaitText(card("Rejected work"), tractor.Subject, "1 step")
	b.snap("attention")
	require.Contains(t, s.run(t, "subject", "list", "--rejected"), "1 rejected")
	require.Contains(t, s.run(t, "commitment", "list", "--overdue", "--due-before", "1h", "--key", "K-4471"), "tractor-17")
	b.press(card("Rejected work"), "Mark as seen")
	await(t, "the rejection is put away", func() bool { return b.text(card("Rejected work")) == "" })
	b.press(card("Silent tractors"), tractor.Subject)
	b.awaitText(card("Rejected work"), "lost")
	b.awaitText(card("What it did"), "it does not answer")
	b.snap("tractor")
}

func TestConsoleShowsDrainsAndOutages(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject = "yard/log/K-1"
	asked := s.Servers[0]
	for i := range 120 {
		s.append(subject, fmt.Sprintf(`{"events":[{"type":"event-%d."}]}`, i))
	}
	s.run(t, "server", "drain", "s3")
	b.open(asked.API, "fleet")
	b.awaitText(card("Servers and workers"), "draining", "safe to stop")
	s.Servers[2].Kill()
	b.awaitText(card("Shards"), "2 of 3")
	b.snap("fleet")
	b.press("nav", "Attention")
	b.awaitText(card("Site problems"), "s3 is silent")
	// A panel can be out of date only once it has loaded.
	b.awaitText("main", "0\nIn doubt")

	s.Servers[1].Kill()
	b.awaitText(card("In doubt"), "This may be out of date")
	require.NotContains(t, b.text("main"), "Nothing needs you")
	b.snap("outage")
	require.NoError(t, s.Servers[1].Start())
	require.NoError(t, s.Servers[2].Start())

	journal := card("What it did")
	b.open(asked.API, subjectPage(subject))
	b.awaitText(journal, "event-119.")
	asked.Kill()
	b.awaitText(journal, "reconnecting", "the server does not answer", "event-119.")
	s.append(subject, `{"events":[{"type":"meanwhile"}]}`)
	require.NoError(t, asked.Start())
	b.awaitText(journal, "live", "meanwhile")
	require.Equal(t, 1, strings.Count(b.text(journal), "event-119."))
	b.press(journal, "Older")
	b.awaitText(journal, "paused", "event-50.")
	b.press(journal, "Older")
	b.awaitText(journal, "event-0.")
	b.press(journal, "Follow")
	b.awaitText(journal, "live", "meanwhile")

	b.open(asked.API, subjectPage("yard/log/nobody"))
	b.awaitText(card("Who it is"), "There is no such subject yet")
	b.open(asked.API, subjectPage("nonsense"))
	b.awaitText(card("Who it is"), "is not site/kind/name")
}
