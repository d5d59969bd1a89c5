//go:build long

package test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// stopPolling keeps the page's cards from loading again, so that only its stream brings news.
func (b *browser) stopPolling() {
	b.eval(`const set = window.setTimeout; window.setTimeout = (f, ms) => (ms === 3000 ? 0 : set(f, ms));
		const get = window.fetch; window.fetch = (url, options) => (url.startsWith('v1/subjects/') ? new Promise(() => {}) : get(url, options))`)
}

func TestConsolePagesFromTheEntriesThatItShows(t *testing.T) {
	const subject = "yard/log/busy"
	s, b := startSite(t), startBrowser(t)
	grow := func(steps int) (last int) {
		for range steps {
			last = int(s.append(subject, `{"events":[{"type":"moved"}]}`).Position)
		}
		b.awaitEntries(last-49, last)
		return last
	}
	s.append(subject, `{"events":[{"type":"made"}]}`)
	b.open(s.Servers[0].API, subjectPage(subject))
	grow(60)
	b.stopPolling()

	t.Log("A button that is held down outlasts new entries.")
	b.eval(`const older = document.querySelector('.more button'); older.id = 'held';
		new MutationObserver(changes => changes.some(c => [...c.removedNodes].some(n => n.contains(older))) && older.removeAttribute('id')).observe(document.body, { childList: true, subtree: true })`)
	last := grow(120)
	if b.count("#held") != 1 {
		t.Error("the button was replaced")
	}

	b.press(card("What it did"), "Older")
	b.awaitEntries(last-99, last-50)
	require.Contains(t, b.text(card("What it did")), fmt.Sprintf("of %d.", last))
}

func TestConsoleCallsNoSavedStateProvisional(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	tractor, onBoard := s.startTractor()
	tractor.SetWiFi(false)
	_, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
	require.NoError(t, err)
	b.openOnBoard(tractor, subjectPage(tractor.Subject))
	b.awaitText(card("Its state"), "provisional")
	tractor.SetWiFi(true)
	await(t, "the mark has gone", func() bool { return b.count(card("Its state")+" .badge") == 0 })
}

func TestConsoleShowsTextAsItWasSent(t *testing.T) {
	const subject, markup = "yard/log/K-1", `<move box="K"/>`
	s, b := startSite(t), startBrowser(t)
	s.append(subject, fmt.Sprintf(`{"events":[{"type":"a","data":{"iso":"MSKU  447100 1"}},{"type":"b","data_base64":%q},{"type":"c","data_base64":"/wA="}]}`,
		base64.StdEncoding.EncodeToString([]byte(markup))))
	b.open(s.Servers[0].API, subjectPage(subject))
	b.awaitText(card("What it did"), "base64 /wA=")
	require.Contains(t, b.text(card("What it did")), "MSKU  447100 1")
	require.Contains(t, b.text(card("What it did")), markup)
}

func TestConsoleFindsACommitmentWithAChosenKeyByItsID(t *testing.T) {
	const subject = "yard/log/K-1"
	s, b := startSite(t), startBrowser(t)
	id := s.append(subject, `{"commitments":[{"target":"crane","key":"lift-7","data":{"jam":true}}]}`).Commitments[0]
	s.awaitCommitment(subject, id, inDoubt)
	b.open(s.Servers[0].API, "commitments?"+url.Values{"key": {id}}.Encode())
	b.awaitText(card("Results"), "yard/k/lift-7")

	s.run(t, "commitment", "resolve", subject, id, "fulfilled", "--reason", "seen")
	b.awaitText(card("Results"), "yard/k/lift-7", "seen")
	b.open(s.Servers[0].API, "commitments?"+url.Values{"key": {id}, "subject": {subject}}.Encode())
	b.awaitText(card("Results"), "yard/k/lift-7")
}

func TestConsoleSaysThatALostRulingWasNotSavedOnceAnotherStands(t *testing.T) {
	const subject = "yard/log/K-1"
	s, b := startSite(t), startBrowser(t)
	m, id := startMeddler(t, s.Servers[0].API), s.jam(subject, "K-1")
	b.open(m.address, subjectPage(subject))
	b.rule(card("What it owes"), "it jammed", "kim")
	m.onPost(func(w http.ResponseWriter, _ func(http.ResponseWriter)) { w.WriteHeader(http.StatusBadGateway) })
	b.confirmRuling()
	b.awaitText("dialog", "may or may not be saved")

	otherwise := "fulfilled"
	if strings.Contains(b.text("dialog h2"), otherwise) {
		otherwise = "cancelled"
	}
	s.run(t, "commitment", "resolve", subject, id, otherwise, "--reason", "seen")
	m.onPost(func(w http.ResponseWriter, pass func(http.ResponseWriter)) { pass(w) })
	b.press("dialog", "Record as")
	b.awaitText("dialog", "Your ruling was not saved")
}

func TestConsoleMarksAFrozenServersPageAsOldBeforeItGivesUp(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	b.open(s.Servers[0].API, "")
	b.awaitText("main", "every shard is well")
	require.NoError(t, s.Servers[0].Freeze())
	b.awaitText("main", "This may be out of date: the server is slow to answer")
	require.NoError(t, s.Servers[0].Thaw())
	await(t, "the mark has gone", func() bool { return !strings.Contains(b.text("main"), "out of date") })
}

func TestConsoleDoesNotRoundAnHourAway(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	b.open(s.Servers[0].API, "")
	b.eval(`import('./console/words.js').then(({ duration }) => {
		document.body.append(Object.assign(document.createElement('p'), { id: 'times', textContent: [59, 60, 118, 47 * 60].map(min => duration(min * 60_000)).join(', ') }));
	})`)
	b.awaitText("#times", "min")
	require.Equal(t, "59 min, 1 h, 1 h 58 min, 1 d 23 h", b.text("#times"))
}

func TestConsoleDoesNotSayThatASetbackDidNothing(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	b.open(s.Servers[0].API, "")
	b.eval(`import('./console/entry.js').then(({ entryLines }) => {
		document.body.append(Object.assign(entryLines({ commitments: [{ id: 'lift', setback: true, failure: 'timed out' }] })[0], { id: 'setback' }));
	})`)
	b.awaitText("#setback", "had a call or check that decided nothing", "timed out")
}

func TestConsoleOffersTheSitesThoughItsFirstCallForThemFailed(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	proxy := startMeddler(t, s.Servers[0].API)
	proxy.hidesSite.Store(true)
	b.open(proxy.address, "fleet")
	b.awaitText("main", "the shard has no leader")
	proxy.hidesSite.Store(false)
	b.awaitText("#site", "yard")
}
