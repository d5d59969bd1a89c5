//go:build long

package test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

// rule fills in the first form of a ruling that a commitment was cancelled.
func (b *browser) rule(within, reason, by string) {
	b.t.Helper()
	b.press(within, "Resolve")
	b.eval(fmt.Sprintf(`const {elements} = document.querySelector('dialog form');
		elements.state.value = 'CANCELLED'; elements.reason.value = %q; elements.by.value = %q`, reason, by))
}

func (b *browser) confirmRuling() {
	b.t.Helper()
	b.press("dialog", "Review")
	b.press("dialog", "Record as")
}

// positions gives those of the journal's entries on the page, the oldest first.
func (b *browser) positions() []int {
	b.t.Helper()
	return act(b, chromedp.Evaluate[[]int](`[...document.querySelectorAll('tr[id^="entry "]')].map(row => Number(row.id.slice(6))).reverse()`))
}

func (b *browser) awaitEntries(first, last int) {
	b.t.Helper()
	var want []int
	for position := first; position <= last; position++ {
		want = append(want, position)
	}
	await(b.t, fmt.Sprintf("entries %d to %d are shown", first, last), func() bool { return slices.Equal(want, b.positions()) })
}

func (s *site) startTractor() (*devcluster.Tractor, *client.Client) {
	return s.startTractorNamed("tractor-9")
}

func (s *site) startTractorNamed(name string) (*devcluster.Tractor, *client.Client) {
	tractor, err := s.AddTractor(name, 0, s.crane.Targets())
	require.NoError(s.t, err)
	require.NoError(s.t, tractor.AwaitHolding(s.t.Context()))
	onBoard, err := tractor.Dial()
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = onBoard.Close() })
	return tractor, onBoard
}

func TestConsoleTellsASecondOperatorWhoRuledFirst(t *testing.T) {
	s, first, second := startSite(t), startBrowser(t), startBrowser(t)
	tractor, _ := s.startTractor()
	const ashore = "yard/log/K-1"
	s.jam(ashore, "K-1")
	_, err := s.client.Send(s.context(), appendRequest(tractor.Subject, `{"commitments":[{"target":"crane","data":{"jam":true}}]}`))
	require.NoError(t, err)
	await(t, "the tractor's commitment is in doubt", func() bool {
		owes := s.describe(tractor.Subject).Owes
		return len(owes) == 1 && inDoubt(owes[0].State)
	})
	tractor.SetWiFi(false)

	for subject, shown := range map[string]string{tractor.Subject: "ruling pending", ashore: "cancelled"} {
		page := "commitments?subject=" + subject
		first.open(s.Servers[0].API, page)
		second.open(s.Servers[1].API, page)
		second.rule(card("Results"), "I guess so", "lee")
		first.rule(card("Results"), "the crane's log has no such move", "kim")
		first.confirmRuling()
		first.awaitText(card("Results"), shown, "by kim: the crane's log has no such move")
		require.NotContains(t, first.text(card("Results")), "Resolve")
		await(t, "the keyboard is in the results", func() bool { return first.count(card("Results")+":focus") == 1 })

		second.confirmRuling()
		second.awaitText("dialog", "Your ruling was not saved", "kim", "the crane's log has no such move")
		require.Empty(t, second.text("#notice"))
		second.snap("second")
	}
}

func TestConsoleMakesNoRulingOfADoubleClick(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject = "yard/log/K-1"
	id := s.jam(subject, "K-1")
	act(b, chromedp.EmulateViewport(1280, 800))
	b.open(s.Servers[0].API, subjectPage(subject))
	b.rule(card("What it owes"), strings.Repeat("long reason ", 22)[:260], "kim")
	b.clickPrimary(1)
	// The second click goes to the final button wherever that is: at once, as two taps, and as slowly as a double click may be set.
	b.clickPrimary(2)
	b.clickPrimary(1)
	await(t, "the final button is ready", func() bool { return b.count("dialog .primary:enabled") == 1 })
	b.clickPrimary(2)
	time.Sleep(time.Second)
	b.awaitText("dialog", "Record it as cancelled?")
	require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, s.describe(subject).Owes[0].State)

	b.clickPrimary(1)
	s.awaitCommitment(subject, id, settled)
}

func TestConsoleReachesEveryProvisionalEntry(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	tractor, onBoard := s.startTractor()
	record := func(count int) (position int) {
		for range count {
			receipt, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
			require.NoError(t, err)
			position = int(receipt.Position)
		}
		return position
	}
	journal := card("What it did")
	saved := record(10)
	b.openOnBoard(tractor, "")
	b.awaitText("h1", "tractor-9")
	b.awaitEntries(1, saved)
	require.Empty(t, b.text(".error"))

	tractor.SetWiFi(false)
	end := record(120)
	for range 2 {
		b.awaitEntries(end-49, end)
		b.awaitText(card("Who it is"), "120 provisional")
		b.press(journal, "Older")
		b.awaitEntries(end-99, end-50)
		require.Equal(t, 50, b.count("tr.provisional"))
		b.press(journal, "Older")
		b.awaitEntries(1, end-100)
		require.Equal(t, 20, b.count("tr.provisional"))
		b.press(journal, "Newer")
		b.awaitEntries(end-99, end-50)
		require.Empty(t, b.text(".error"))
		b.openOnBoard(tractor, "")
	}

	s.run(t, "subject", "takeover", tractor.Subject, "--reason", "it does not answer")
	tractor.SetWiFi(true)
	await(t, "its steps are rejected", func() bool { return s.describe(tractor.Subject).RejectedCount == 120 })
	s.run(t, "subject", "move", tractor.Subject, "tractor-9")
	require.NoError(t, tractor.AwaitHolding(t.Context()))
	b.openOnBoard(tractor, "")
	b.awaitText(card("Who it is"), "tractor-9 tractor")
	b.awaitText(card("Rejected work"), "moved")
}

func TestConsoleFindsAndKeepsItsPlace(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api, journal := s.Servers[0].API, card("What it did")
	const subject = "yard/log/K-4471"
	id := s.jam(subject, "box 7")
	for i := range 60 {
		s.append(fmt.Sprintf("yard/log/L-%02d", i), `{"events":[{"type":"e"}]}`)
	}
	for _, typed := range []string{"4471", "k-4471", "K-4471 "} {
		b.open(api, "")
		b.awaitText("h1", "Attention")
		act(b, chromedp.SendKeys(chromedp.CSS("#find input"), typed+"\r"))
		b.awaitText(card("Results")+":focus", subject)
	}
	b.open(api, "commitments?key="+url.QueryEscape("yard/k/box 7 "))
	b.awaitText(card("Results"), subject, id)

	b.open(api, "subjects")
	b.press(card("Results"), "Next")
	b.press(card("Results"), "yard/log/L-59")
	b.awaitText("h1", "L-59")
	b.eval("history.back()")
	b.awaitText(card("Results"), "Page 2", "L-59")

	grow := func(count int) (end int) {
		for range count {
			end = int(s.append(subject, `{"events":[{"type":"e","data":["`+strings.Repeat(`line","`, 100)+`"]}]}`).Position)
		}
		return end
	}
	// A check that keeps failing adds one entry, which must not come between those that are counted.
	await(t, "the failing check is recorded", func() bool { return strings.Contains(s.describe(subject).Owes[0].LastFailure, "its check") })
	end := grow(130)
	b.open(api, subjectPage(subject))
	b.awaitEntries(end-49, end)
	b.press(journal, `["line"`)
	b.awaitText(journal+" pre", "line")
	b.eval(`const pre = document.querySelector('details[open] pre'); pre.scrollTop = 200; getSelection().selectAllChildren(pre)`)
	end = grow(1)
	b.awaitEntries(end-49, end)
	require.True(t, act(b, chromedp.Evaluate[bool](`document.querySelector('details[open] pre').scrollTop === 200 && String(getSelection()).includes('line')`)))

	act(b, chromedp.SendKeys(chromedp.CSS("main [name=at]"), "1\r"))
	b.awaitEntries(1, 1)
	b.awaitText(journal, id)
	act(b, chromedp.Reload())
	b.awaitEntries(1, 1)
	b.open(api, subjectPage(subject)+fmt.Sprint("&at=", end))
	b.awaitText(journal, "paused")
	later := grow(3)
	b.press(journal, "Newer")
	b.awaitEntries(end+1, later)

	b.open(api, subjectPage("yard/log/nobody"))
	b.awaitText("main", "There is no such subject yet")
	require.NotContains(t, b.text("main"), "What it")
}

func TestConsoleSaysWhetherSavingGoesOn(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	b.open(s.Servers[0].API, "fleet")
	b.awaitText("#s3", "started")
	s.Servers[2].Kill()
	b.awaitText("#s3", "last heard")
	b.awaitText(card("Shards"), "saving goes on")
	s.Servers[1].Kill()
	b.awaitText(card("Shards"), "saving has stopped", "in 24 of 24 shards")
	b.press("nav", "Attention")
	b.awaitText(card("Site problems"), "saving has stopped")

	restarted := time.Now().Truncate(time.Millisecond)
	require.NoError(t, s.Servers[2].Start())
	b.press("nav", "Fleet")
	b.awaitText("#s3", "started")
	shown, err := time.Parse(time.RFC3339, act(b, chromedp.Evaluate[string](`document.querySelector('#s3 time').dateTime`)))
	require.NoError(t, err)
	require.False(t, shown.Before(restarted))
}

func TestConsoleWorksOnAPhoneUnderAProxysPath(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject, path = "yard/log/container-K-4471", "/yard/tessel"
	id := s.jam(subject, "K-4471")
	// As nginx does with nothing but proxy_pass, it cuts its own path off and replaces Host.
	proxy := httptest.NewServer(http.StripPrefix(path, &httputil.ReverseProxy{
		Rewrite:  func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: s.Servers[0].API}) },
		ErrorLog: log.New(io.Discard, "", 0),
	}))
	defer proxy.Close()
	defer proxy.CloseClientConnections()
	act(b, chromedp.EmulateViewport(390, 800))
	for page, text := range map[string]string{"": "Resolve", subjectPage(subject): `{"container":"K-4471"}`, "subjects": subject, "commitments": "Resolve", "fleet": "started"} {
		b.open(proxy.Listener.Addr().String()+path, page)
		b.awaitText("main", text)
		b.snap("phone-" + strings.Split(page, "?")[0])
		require.Empty(t, act(b, chromedp.Evaluate[[]string](`[...document.querySelectorAll('main :is(a, button, code, bdi), nav a')].filter(e => {
			const lines = new Set([...e.getClientRects()].map(box => box.top)).size, text = e.textContent.length;
			return e.getBoundingClientRect().right > innerWidth || lines > 2 + text / 25;
		}).map(e => e.textContent)`)), "on the page %q, these are off the screen or broken up", page)
	}
	b.open(proxy.Listener.Addr().String()+path, subjectPage(subject))
	b.rule(card("What it owes"), "it jammed", "kim")
	b.confirmRuling()
	b.awaitText(card("What it did"), "live", "ruling by kim")
	s.awaitCommitment(subject, id, settled)
}
