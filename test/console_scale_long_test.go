//go:build long

package test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func containerID(i int) string { return fmt.Sprintf("yard/log/K-%06d", i) }

// populate gives each of many subjects one event.
func (s *site) populate(subjects int) {
	const inFlight = 2000
	var unsaved atomic.Int64
	slots := make(chan struct{}, inFlight)
	for i := range subjects {
		slots <- struct{}{}
		s.client.SendAsync(appendRequest(containerID(i), `{"events":[{"type":"arrived"}]}`), time.Now().Add(patience), func(receipt *tesselv1.Receipt) {
			if receipt.Status != tesselv1.Status_SAVED {
				unsaved.Add(1)
			}
			<-slots
		})
	}
	for range inFlight {
		slots <- struct{}{}
	}
	require.Zero(s.t, unsaved.Load())
}

// requireListedByHolders checks the hosts' lists against an earlier list of all subjects, some of which may have moved since.
func (s *site) requireListedByHolders(earlier []*tesselv1.SubjectSummary) {
	holders := map[string]string{}
	for _, server := range s.Servers {
		for found, err := range s.reader.Subjects(s.t.Context(), &tesselv1.ListSubjectsRequest{Host: server.Name}) {
			require.NoError(s.t, err)
			require.Equal(s.t, server.Name, found.Holder.GetName(), found.Subject)
			holders[found.Subject] = server.Name
		}
	}
	require.NotEmpty(s.t, holders)
	for _, was := range earlier {
		if was.Holder != nil && holders[was.Subject] != was.Holder.Name {
			now := s.describe(was.Subject)
			require.True(s.t, now.Epoch > was.Epoch || now.Holder == nil, "%s is missing from the list of %s", was.Subject, was.Holder.Name)
		}
	}
}

const pageRows = 50

func (s *site) holdsOverAPage(server *devcluster.Server) bool {
	held := 0
	for _, err := range s.reader.Subjects(s.t.Context(), &tesselv1.ListSubjectsRequest{Host: server.Name}) {
		require.NoError(s.t, err)
		if held++; held > pageRows {
			return true
		}
	}
	return false
}

// readFullPageOfAHost allows a short list only of a server that holds few subjects. A busy
// machine can get one fenced, and its subjects then have no holder until their next request.
func (s *site) readFullPageOfAHost(b *browser) (host, list string) {
	await(s.t, "a host's list has a second page", func() bool {
		i := slices.IndexFunc(s.Servers, s.holdsOverAPage)
		if i < 0 {
			s.populate(devcluster.Size*pageRows + 1)
			return false
		}
		host = s.Servers[i].Name
		b.open(s.Servers[0].API, "subjects?host="+host)
		await(s.t, "the list is shown", func() bool {
			list = b.text(card("Results"))
			return strings.Contains(list, "Held by") || strings.Contains(list, "No subject matches")
		})
		full := strings.Contains(list, "Next")
		require.True(s.t, full || !s.holdsOverAPage(s.Servers[i]), "the list of %s is cut short", host)
		return full
	})
	return host, list
}

// TestConsoleWithAWholeFleetsSubjects logs how long each page takes, from the start of its loading until it shows its content.
func TestConsoleWithAWholeFleetsSubjects(t *testing.T) {
	const subjects, doubts, loads = 203_000, 100, 9
	s, b := startSite(t), startBrowser(t)
	s.populate(subjects)
	for i := range doubts {
		s.jam(containerID(i*2000), fmt.Sprint("move-", i))
		// With nothing but jams, its host would hold the crane's calls back.
		moved := s.append(containerID(i*2000), `{"commitments":[{"target":"crane","data":{}}]}`).Commitments[0]
		s.awaitCommitment(containerID(i*2000), moved, settled)
	}

	began, listed := time.Now(), []*tesselv1.SubjectSummary{}
	for found, err := range s.reader.Subjects(t.Context(), new(tesselv1.ListSubjectsRequest)) {
		require.NoError(t, err)
		require.Equal(t, containerID(len(listed)), found.Subject)
		listed = append(listed, found)
	}
	require.Len(t, listed, subjects)
	t.Logf("listing every subject took %v", time.Since(began).Round(time.Millisecond))
	s.requireListedByHolders(listed)

	for _, page := range []struct{ address, selector, text string }{
		{"", ".tiles", fmt.Sprint(doubts, "\nOverdue")},
		{"subjects", card("Results"), containerID(49)},
		{"subjects?name_prefix=K-2029", card("Results"), containerID(202_949)},
		{"subjects?name_prefix=none", card("Results"), "No subject matches"},
		{"subjects?host=s2", card("Results"), "In order of"},
		{"commitments?key=move-77", card("Results"), containerID(154_000)},
		{subjectPage(containerID(154_000)), card("What it did"), "arrived"},
		{"fleet", card("Servers and workers"), "s3"},
	} {
		var took []float64
		for range loads {
			b.open(s.Servers[0].API, page.address)
			b.awaitText(page.selector, page.text)
			await(t, "every card has loaded", func() bool { return b.count("[aria-busy=true]:not([hidden])") == 0 })
			took = append(took, act(b, chromedp.Evaluate[float64]("performance.now()")))
		}
		require.Less(t, b.count("main *"), 1000, "a page's size must not depend on the site's")
		slices.Sort(took)
		t.Logf("#/%-40s median %4.0f ms, slowest %4.0f ms", page.address, took[loads/2], took[loads-1])
	}

	host, list := s.readFullPageOfAHost(b)
	require.Equal(t, slices.Repeat([]string{host}, pageRows), regexp.MustCompile(`\bs\d\b|no host`).FindAllString(list, -1))

	began = time.Now()
	b.open(s.Servers[0].API, "subjects?name_contains=k-199999")
	b.awaitText(card("Results"), containerID(199999))
	t.Logf("a search within names took %v", time.Since(began))

	b.open(s.Servers[0].API, "subjects")
	b.press(card("Results"), "Next")
	b.awaitText(card("Results"), containerID(50), containerID(99))
	b.snap("search")
	b.press(card("Results"), "Previous")
	b.awaitText(card("Results"), containerID(0))
}
