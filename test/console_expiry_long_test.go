//go:build long && linux

package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleSaysWhereAJournalBegins(t *testing.T) {
	t.Setenv(shortHistory, "1")
	s, b, subject := startSealingSite(t, "--shards", "1", "--keep-history", "2s"), startBrowser(t), logSubject("a")
	for range 3 {
		s.append(subject, `{"events":[{"type":"forgotten"}]}`)
	}
	b.open(s.Servers[0].API, subjectPage(subject))
	b.awaitText("main", "forgotten")
	s.awaitWarning(t, "no operator has confirmed")
	s.run(t, "history", "expire", "--yes")
	await(t, "they expire", func() bool { return s.describe(subject).HistoryBegins.GetAfter() == 3 })
	require.Regexp(t, `confirmed +none`, s.run(t, "history", "keep"))
	b.awaitText("main", "The first 3 have expired")
	b.open(s.Servers[1].API, subjectPage(subject))
	b.awaitText("main", "The first 3 have expired")
	s.append(subject, `{"events":[{"type":"remembered"}]}`)
	b.awaitText("main", "remembered", "The first 3 have expired")
	require.NotContains(t, b.text("main"), "forgotten")
}
