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
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// meddler is a proxy in front of a server, whose test may take over the calls that decide something.
type meddler struct {
	address string
	posts   atomic.Pointer[func(w http.ResponseWriter, pass func(http.ResponseWriter))]
	// hidesSite refuses the calls that describe the site.
	hidesSite atomic.Bool
}

func startMeddler(t *testing.T, api string) *meddler {
	m := new(meddler)
	forward := &httputil.ReverseProxy{
		Rewrite:  func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: api}) },
		ErrorLog: log.New(io.Discard, "", 0),
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m.hidesSite.Load() && r.URL.Path == "/v1/site" {
			refuseAsUnavailable(w, nil)
			return
		}
		if meddle := m.posts.Load(); meddle != nil && r.Method == http.MethodPost {
			(*meddle)(w, func(w http.ResponseWriter) { forward.ServeHTTP(w, r) })
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(func() {
		proxy.Listener.Close()
		proxy.CloseClientConnections()
	})
	m.address = proxy.Listener.Addr().String()
	return m
}

func (m *meddler) onPost(f func(w http.ResponseWriter, pass func(http.ResponseWriter))) {
	m.posts.Store(&f)
}

func refuseAsUnavailable(w http.ResponseWriter, _ func(http.ResponseWriter)) {
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprint(w, `{"code":"unavailable","reason":"the shard has no leader"}`)
}

func TestConsoleTellsWhatBecameOfARuling(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	m := startMeddler(t, s.Servers[0].API)
	begin := func(t *testing.T) {
		b.t = t
		s.jam("yard/log/"+t.Name(), t.Name())
		b.open(m.address, subjectPage("yard/log/"+t.Name()))
		b.rule(card("What it owes"), "it jammed", "kim")
	}
	defer func() { b.t = t }()
	t.Run("an answer is lost, and the next try refused", func(t *testing.T) {
		begin(t)
		m.onPost(func(w http.ResponseWriter, pass func(http.ResponseWriter)) {
			pass(httptest.NewRecorder())
			w.WriteHeader(http.StatusBadGateway)
		})
		b.confirmRuling()
		b.awaitText("dialog", "may or may not be saved")
		m.onPost(refuseAsUnavailable)
		b.press("dialog", "Record as")
		b.awaitText("dialog", "has no leader")
		require.Contains(t, b.text("dialog"), "may or may not be saved")
	})
	t.Run("the form is closed before the refusal", func(t *testing.T) {
		begin(t)
		closed := make(chan struct{})
		m.onPost(func(w http.ResponseWriter, _ func(http.ResponseWriter)) {
			<-closed
			refuseAsUnavailable(w, nil)
		})
		b.confirmRuling()
		b.keys(kb.Escape)
		await(t, "the form is closed", func() bool { return b.count("dialog") == 0 })
		close(closed)
		b.awaitText("#notice", "Your ruling was not saved")
	})
	t.Run("an earlier success is still announced", func(t *testing.T) {
		begin(t)
		m.onPost(refuseAsUnavailable)
		b.eval(`document.getElementById('notice').textContent = 'The item is discarded.'`)
		b.confirmRuling()
		b.awaitText("dialog", "Your ruling was not saved")
		require.Empty(t, b.text("#notice"))
	})
}

func TestConsoleRulesOnlyOnTheDoubtThatItShowed(t *testing.T) {
	// The target answers no call. A check of a first key gets what the test has set, and one of a fresh key nothing.
	var outcome atomic.Value
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/check" || strings.Contains(r.Header.Get("Idempotency-Key"), ".") {
			w.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprintf(w, `{"outcome":%q}`, outcome.Load())
	}))
	defer target.Close()
	s, b := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, CheckURL: target.URL + "/check"}}), startBrowser(t)
	ruleAfterCheck := func(subject, found string, checked func(*tesselv1.Commitment) bool) {
		outcome.Store("")
		id := s.append(subject, `{"commitments":[{"target":"crane"}]}`).Commitments[0]
		b.open(s.Servers[0].API, subjectPage(subject))
		b.rule(card("What it owes"), "I looked", "kim")
		b.eval(`document.querySelector('dialog form').elements.state.value = 'FULFILLED'`)
		outcome.Store(found)
		await(t, "the check has had its effect", func() bool {
			return checked(s.awaitCommitment(subject, id, func(tesselv1.CommitmentState) bool { return true }))
		})
		b.confirmRuling()
	}
	ruleAfterCheck("yard/log/a", "closed", func(c *tesselv1.Commitment) bool { return c.FreshKeys == 1 && inDoubt(c.State) })
	b.awaitText("dialog", "Your ruling was not saved", "the ruling is on another")
	ruleAfterCheck("yard/log/b", "done", func(c *tesselv1.Commitment) bool { return c.State.Settled() })
	b.awaitText("#notice", "Your ruling had no effect", "lookup")
}

func TestConsoleDoesNotCancelACallThatCameAfterItsForm(t *testing.T) {
	const subject = "yard/log/a"
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) }))
	defer target.Close()
	s, b := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, Repeat: "deduplicated", RemembersKeys: 24 * time.Hour}}), startBrowser(t)
	id := s.append(subject, `{"commitments":[{"target":"crane"}]}`).Commitments[0]
	b.open(s.Servers[0].API, subjectPage(subject))
	rule := func() {
		b.rule(card("What it owes"), "I looked", "kim")
		b.eval(`document.querySelector('dialog form').elements.state.value = 'CANCELLED'`)
	}
	rule()
	seen := s.awaitCommitment(subject, id, inDoubt).Release.Position
	await(t, "it is in doubt after another call", func() bool { return s.awaitCommitment(subject, id, inDoubt).Release.Position > seen })
	s.run(t, "commitment", "cancel", subject, id, "--reason", "to end the repeats")
	s.awaitCommitment(subject, id, inDoubt)
	b.confirmRuling()
	b.awaitText("dialog", "Your ruling was not saved", "released again")

	b.open(s.Servers[0].API, "commitments")
	b.open(s.Servers[0].API, subjectPage(subject))
	rule()
	b.confirmRuling()
	b.awaitText("#notice", "The commitment is cancelled")
}

func TestConsoleKeepsListsFreshOrMarksThem(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api, results := s.Servers[0].API, card("Results")
	const subject = "yard/log/K-1"
	id := s.jam(subject, "job:88")
	b.open(api, "commitments?key="+url.QueryEscape("yard/k/job%3A88"))
	b.awaitText(results, "in doubt")
	b.press(results, "Resolve")
	b.awaitText("dialog", "yard/k/job:88", "yard/k/job%3A88")
	b.keys(kb.Escape)
	s.run(t, "commitment", "resolve", subject, id, "fulfilled", "--reason", "seen")
	b.awaitText(results, "fulfilled")

	tractor, _ := s.startTractor()
	tractor.SetWiFi(false)
	queued := appendRequest(tractor.Subject, `{"events":[{"type":"e"}]}`)
	queued.QueueSeconds = 3600
	_, err := s.client.Send(s.context(), queued)
	require.NoError(t, err)
	for page, titles := range map[string][]string{
		"commitments": {"Results"}, "subjects": {"Results"}, "parked": {"Results"}, subjectPage(tractor.Subject) + "&at=1": {"What waits for it", "What it did"},
	} {
		b.open(api, page)
		await(t, "the page is loaded", func() bool { return b.text(card(titles[0])) != "" && b.count("[aria-busy=true]:not([hidden])") == 0 })
		s.Servers[0].Kill()
		for _, title := range titles {
			b.awaitText(card(title), "This may be out of date")
		}
		require.NoError(t, s.Servers[0].Start())
		await(t, "no card is marked", func() bool { return b.text(".error") == "" })
	}
}

func TestConsoleMarksFollowASilentTractor(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	tractor, onBoard := s.startTractor()
	deadline := time.Now().Add(10 * time.Second)
	receipt, err := s.client.Send(s.context(), appendRequest(tractor.Subject,
		fmt.Sprintf(`{"commitments":[{"target":"crane","deadline":%q,"data":{"jam":true}}]}`, deadline.Format(time.RFC3339))))
	require.NoError(t, err)
	s.awaitCommitment(tractor.Subject, receipt.Commitments[0], inDoubt)
	tractor.SetWiFi(false)
	await(t, "it is silent", func() bool { return s.describe(tractor.Subject).Tractor.Server == "" })
	b.open(s.Servers[0].API, "")
	b.awaitText(card("In doubt"), "overdue")

	_, err = onBoard.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
	require.NoError(t, err)
	journal := card("What it did")
	b.openOnBoard(tractor, "")
	b.awaitText(journal, "provisional", "moved")
	b.press(journal, "Pause")
	tractor.SetWiFi(true)
	await(t, "the marks are gone", func() bool { return b.count("tr.provisional") == 0 })
	b.awaitText(journal, "paused", "moved")
}

func TestConsoleShowsPayloadsAsTheyWereSaved(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject = "yard/log/K-1"
	payloads := []string{`{"b":1,"10":2}`, `{"a":1,"a":2}`, `{"data":{"data":[1.10,"]\""]}}`, `["אחד","שתיים"]`}
	for _, payload := range payloads {
		s.append(subject, `{"events":[{"type":"e","data":`+payload+`}]}`)
	}
	b.open(s.Servers[0].API, subjectPage(subject))
	b.awaitText(card("What it did"), payloads...)
	require.True(t, act(b, chromedp.Evaluate[bool](`{
		const leftOf = word => {
			const texts = document.createTreeWalker(document.querySelector('.journal'), NodeFilter.SHOW_TEXT), range = new Range();
			while (!texts.nextNode().data.includes(word));
			range.setStart(texts.currentNode, texts.currentNode.data.indexOf(word));
			range.setEnd(texts.currentNode, range.startOffset + word.length);
			return range.getBoundingClientRect().left;
		};
		leftOf('אחד') < leftOf('שתיים') }`)), "the first element is on the left")
}

func TestConsoleMarksOneSubjectAsSeenForADoubleClick(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	for _, name := range []string{"tractor-1", "tractor-2"} {
		tractor, onBoard := s.startTractorNamed(name)
		tractor.SetWiFi(false)
		_, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
		require.NoError(t, err)
		s.run(t, "subject", "takeover", tractor.Subject, "--reason", "it does not answer")
		tractor.SetWiFi(true)
		await(t, "its step is rejected", func() bool { return s.describe(tractor.Subject).RejectedCount == 1 })
	}
	buttons := card("Rejected work") + " tbody button"
	b.open(s.Servers[0].API, "")
	for clicks := 1; clicks <= 2; clicks++ {
		await(t, "the rows are shown", func() bool { return b.count(buttons) == 3-clicks })
		b.eval(fmt.Sprintf(`document.querySelector(%q).dispatchEvent(new MouseEvent('click', {detail: %d}))`, buttons, clicks))
	}
	require.Equal(t, 1, act(b, chromedp.Evaluate[int](`localStorage.length`)))
}

func TestConsoleTellsOfKeepingAnEchoOnlyAfterALoss(t *testing.T) {
	const subject = "yard/log/a"
	s, b := startSite(t), startBrowser(t)
	s.jam(subject, "K-1")
	form := func() string {
		b.open(s.Servers[0].API, subjectPage(subject))
		b.press(card("What it owes"), "Resolve")
		b.awaitText("dialog", "What did you find?")
		return b.text("dialog")
	}
	require.NotContains(t, form(), "--keep-echo")
	path := s.takeBackup(t)
	s.loseDisks()
	run(t, 0, s.restoreCommand(path)...)
	s.startServers()
	require.Contains(t, form(), "--keep-echo")
}

func TestConsoleFollowsAJournalThroughARestore(t *testing.T) {
	const subject = "yard/log/a"
	s, b := startSite(t), startBrowser(t)
	s.append(subject, `{"events":[{"type":"kept"}]}`)
	path := s.takeBackup(t)
	for range 60 {
		s.append(subject, `{"events":[{"type":"undone"}]}`)
	}
	journal := card("What it did")
	b.open(s.Servers[0].API, subjectPage(subject))
	b.awaitText(journal, "undone", "live")
	s.loseDisks()
	run(t, 0, s.restoreCommand(path)...)
	s.startServers()
	s.append(subject, `{"events":[{"type":"afterwards"}]}`)
	b.awaitText(journal, "kept", "afterwards", "live")
	require.NotContains(t, b.text(journal), "undone")
}
