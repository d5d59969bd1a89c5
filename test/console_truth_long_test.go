//go:build long

package test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func TestConsoleSkipsNoEntryBesideLargeOnes(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject = "yard/log/K-1"
	var end int
	for i := range 160 {
		size := 1
		if i >= 60 && i < 80 && i%5 == 0 {
			size = 300 << 10
		}
		end = int(s.append(subject, fmt.Sprintf(`{"events":[{"type":"e","data":%q}]}`, strings.Repeat("x", size))).Position)
	}
	act(b, chromedp.EmulateViewport(390, 700))
	b.open(s.Servers[0].API, subjectPage(subject)+"&at=100")
	b.awaitEntries(51, 100)
	b.open(s.Servers[0].API, subjectPage(subject)+"&at=150")
	b.awaitEntries(101, 150)
	b.eval(`scrollTo(0, document.body.scrollHeight)`)
	b.press(card("What it did"), "Older")
	b.awaitEntries(51, 100)
	await(t, "the top of the new page is in view", func() bool {
		return act(b, chromedp.Evaluate[bool](`document.getElementById('entry 100').getBoundingClientRect().top > 0`))
	})

	b.open(s.Servers[0].API, subjectPage(subject)+"&at=1.5")
	b.awaitText("#notice", "There is no entry")
	b.awaitEntries(end-49, end)
}

// nameFarSite restarts a server with a second site in its settings, which never answers.
func (s *site) nameFarSite(server *devcluster.Server) {
	var members []string
	for i := range devcluster.Size {
		address, release, err := devcluster.ReservePort(0)
		require.NoError(s.t, err)
		s.t.Cleanup(release)
		members = append(members, fmt.Sprintf("{name: f%d, address: %q}", i, address))
	}
	path := filepath.Join(s.Dir, server.Name+".generated.yaml")
	settings, err := os.ReadFile(path)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(path, fmt.Appendf(settings, "sites: {far: {servers: [%s]}}\n", strings.Join(members, ", ")), 0o600))
	server.Stop()
	require.NoError(s.t, server.Start())
	require.NoError(s.t, s.AwaitReady(s.context()))
}

func TestConsoleShowsNoDeadSiteAsCurrent(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	s.nameFarSite(s.Servers[0])
	b.open(s.Servers[0].API, "commitments?key=far/k/K-1")
	await(t, "the other site is asked for its key", func() bool { return b.text(card("Results")+" .error") != "" })

	b.open(s.Servers[0].API, "fleet")
	b.awaitText(card("Sites"), "far", "3 of 3")
	s.Servers[2].Kill()
	b.awaitText("#s3", "silent", s.Servers[2].Peer)
	s.Servers[0].Kill()
	b.awaitText(card("Sites"), "This may be out of date")
	for range 3 {
		b.eval(`document.dispatchEvent(new Event('changed'))`)
		time.Sleep(200 * time.Millisecond)
		require.Contains(t, b.text(card("Sites")), "This may be out of date")
	}
}

func TestConsoleTellsTheTruthAboutAnOfflineTractor(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	tractor, onBoard := s.startTractor()
	const jam = `{"commitments":[{"target":"crane","data":{"jam":true}}]}`
	s.awaitCommitment(tractor.Subject, s.append(tractor.Subject, jam).Commitments[0], inDoubt)
	b.openOnBoard(tractor, "")
	b.awaitText(card("What it owes"), "Resolve")

	tractor.SetWiFi(false)
	b.awaitText(card("Who it is"), "offline")
	b.awaitText(card("What it did"), "on board only")
	require.NotContains(t, b.text(card("What it owes")), "Resolve")
	for range 60 {
		_, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, `{"events":[{"type":"moved"}]}`))
		require.NoError(t, err)
	}
	_, err := onBoard.Send(s.context(), appendRequest(tractor.Subject, jam))
	require.NoError(t, err)
	b.awaitText(card("What it owes"), "provisional")

	s.Servers[0].Stop()
	require.NoError(t, s.Servers[0].Start())
	require.NoError(t, s.AwaitReady(s.context()))
	other := startBrowser(t)
	other.open(s.Servers[0].API, "fleet")
	other.awaitText(card("Tractors"), "not heard since this server started")

	s.run(t, "subject", "takeover", tractor.Subject, "--reason", "it does not answer")
	tractor.SetWiFi(true)
	b.awaitText(card("Rejected work"), "moved")
	await(t, "the total follows the rejection", func() bool {
		end := int(s.describe(tractor.Subject).Position)
		positions, pager := b.positions(), b.text(card("What it did")+" .more")
		return len(positions) > 0 && positions[len(positions)-1] == end && (pager == "" || strings.Contains(pager, fmt.Sprintf("of %d.", end)))
	})
}

func TestConsoleFindsWhatAnOperatorPastes(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	const subject = "yard/log/K-4471"
	api, id := s.Servers[0].API, s.append(subject, `{"commitments":[{"target":"crane","data":{"jam":true}}]}`).Commitments[0]
	s.awaitCommitment(subject, id, inDoubt)
	for _, page := range []string{
		"subjects?name_contains=log/K-44", "subjects?name_contains=" + subject,
		"commitments?key=" + id, "commitments?subject=" + url.QueryEscape(subject+" "),
	} {
		b.open(api, page)
		b.awaitText(card("Results"), subject)
	}

	b.open(api, subjectPage(subject))
	b.awaitText(card("What it owes"), "yard/c/"+id)
	b.eval(`getSelection().selectAllChildren([...document.querySelectorAll('td code')].find(e => e.innerText.startsWith('yard/c/')))`)
	second := s.append(subject, `{"commitments":[{"target":"crane","data":{"jam":true}}]}`).Commitments[0]
	b.awaitText(card("What it owes"), second)
	require.Equal(t, "yard/c/"+id, act(b, chromedp.Evaluate[string](`getSelection().toString()`)))
}
