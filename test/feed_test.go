package test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

const recorded = "yard/log/K 1"

// source reads server-sent events.
type source struct {
	*http.Response
	t     *testing.T
	lines *bufio.Reader
}

func (s *site) openSource(t *testing.T, server *devcluster.Server, query, lastID string) source {
	request, err := http.NewRequestWithContext(s.context(), http.MethodGet, "http://"+server.API+"/v1/feed?"+query, nil)
	require.NoError(t, err)
	if lastID != "" {
		request.Header.Set("Last-Event-ID", lastID)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return source{response, t, bufio.NewReader(response.Body)}
}

// next returns the fields of one event.
func (s source) next() map[string]string {
	require.Equal(s.t, "text/event-stream", s.Header.Get("Content-Type"))
	for fields := map[string]string{}; ; {
		line, err := s.lines.ReadString('\n')
		require.NoError(s.t, err)
		if line == "\n" {
			return fields
		}
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": ")
		fields[name] = value
	}
}

// awaitSource tries again while the site is electing leaders, as a browser would.
func (s *site) awaitSource(t *testing.T, server *devcluster.Server, query, lastID string) (opened source, firstID string) {
	await(t, "the feed opens", func() bool {
		if opened = s.openSource(t, server, query, lastID); opened.StatusCode != http.StatusServiceUnavailable {
			firstID = opened.next()["id"]
		}
		return firstID != ""
	})
	return opened, firstID
}

// types reads some CloudEvents from one server, and returns their types and the last id.
func (s *site) types(t *testing.T, server *devcluster.Server, lastID string, count int) (types []string, _ string) {
	const query = "format=cloudevents&limit=1&from_now=true&kinds=log"
	for events, _ := s.awaitSource(t, server, query, lastID); len(types) < count; {
		event := events.next()
		if event["event"] == "refusal" {
			events, _ = s.awaitSource(t, server, query, lastID)
			continue
		}
		var batch []struct{ Type string }
		require.NoError(t, json.Unmarshal([]byte(event["data"]), &batch))
		for _, e := range batch {
			types = append(types, e.Type)
		}
		lastID = event["id"]
	}
	return types, lastID
}

func (s *site) record(types ...string) {
	for _, name := range types {
		s.append(recorded, fmt.Sprintf(`{"events":[{"type":%q,"data":{"note":"<a>\n\u202e"}}]}`, name))
	}
}

func TestServerSentEventsResumeThroughAnotherServer(t *testing.T) {
	s := startSite(t)
	s.record("before")
	_, start := s.awaitSource(t, s.Servers[0], "from_now=true", "")
	s.record("a", "b", "c")
	types, id := s.types(t, s.Servers[0], start, 2)
	require.Equal(t, []string{"a", "b"}, types)

	s.Servers[0].Kill()
	s.record("d")
	types, id = s.types(t, s.Servers[1], id, 2)
	require.Equal(t, []string{"c", "d"}, types)

	pages, _ := s.awaitSource(t, s.Servers[2], "until_caught_up=true&cursor="+start, id)
	rest, err := io.ReadAll(pages.lines)
	require.NoError(t, err)
	require.NotContains(t, string(rest), `"events"`, "the header must outrank the query")
	for _, query := range []string{"format=xml", "kind=log", "kinds=a/b", "cursor=x", "limit=-1"} {
		require.Equal(t, http.StatusBadRequest, s.openSource(t, s.Servers[1], query, "").StatusCode, query)
	}

	s.Servers[1].Kill()
	require.Equal(t, http.StatusServiceUnavailable, s.openSource(t, s.Servers[2], "", "").StatusCode)
	refused := s.openSource(t, s.Servers[2], "", id).next()
	require.Equal(t, "refusal", refused["event"], "a browser that reconnects must not be given a status that stops it")
	require.Contains(t, refused["data"], `"code":"unavailable"`)
}

func TestTheFeedAndJournalCommands(t *testing.T) {
	s, dir := startSite(t), t.TempDir()
	t.Setenv("TESSEL_SERVER", strings.Join(s.Addresses(), ","))
	s.record("a", "b")

	cursor := filepath.Join(dir, "cursor")
	require.Regexp(t, `(?s)^yard/log/K 1  #1 .* event a .* event b `, run(t, 0, "feed", "--cursor-file", cursor))
	require.NotContains(t, run(t, 0, "feed", "--cursor-file", cursor), "event")
	s.record("c")
	require.Regexp(t, `^\{"specversion":"1.0",.*"source":"/yard/log/K%201","type":"c".*\}\n$`, run(t, 0, "feed", "--cursor-file", cursor, "--cloudevents"))
	require.Empty(t, run(t, 0, "feed", "--kind", "crane"))
	require.NotContains(t, run(t, 1, "feed", "--cursor-file", filepath.Join(dir, "no", "folder")), recorded)
	following := spawn(t, "feed", "--follow", "--json", "--cursor-file", cursor, "--server", os.Getenv("TESSEL_SERVER"))
	s.record("d")
	require.NotContains(t, awaitOutput(t, following, `"type":"d"`), `"type":"c"`)
	following.Stop()
	require.NoError(t, os.WriteFile(cursor, []byte("nonsense"), 0o600))
	require.Contains(t, run(t, 3, "feed", "--cursor-file", cursor), "cursor")

	file := filepath.Join(dir, "journal.jsonl")
	require.Contains(t, run(t, 0, "journal", "verify", recorded), "is whole up to position")
	require.Contains(t, run(t, 0, "journal", "export", recorded, "--output", file), "is whole")
	require.Contains(t, run(t, 3, "journal", "export", "yard/log/none", "--output", file), "not_found")
	s.record("e")
	require.Contains(t, run(t, 0, "journal", "verify", "--file", file, "--compare", "--json"), `{"whole":true,"subject":"yard/log/K 1",`)
	run(t, 2, "journal", "verify")
	run(t, 2, "journal", "verify", recorded, "--file", file)
	run(t, 1, "journal", "verify", "--file", cursor)

	exported := run(t, 0, "journal", "export", recorded)
	saveAs := func(text string) { require.NoError(t, os.WriteFile(file, []byte(text), 0o600)) }
	saveAs("\uFEFF" + strings.TrimSpace(strings.ReplaceAll(exported, "\n", "\r\n")))
	run(t, 0, "journal", "verify", "--file", file)
	saveAs(strings.Replace(exported, `"type":"b"`, `"type":"z"`, 1))
	before, _, _ := strings.Cut(exported, `"type":"b"`)
	position := strings.Count(before, "\n")
	require.Contains(t, run(t, 6, "journal", "verify", "--file", file, "--json"), fmt.Sprintf(`"bad_position":"%d","line":%d`, position, position+1))

	// Another cluster's journal of the same name is whole, but is not this site's.
	other := startSite(t)
	other.record("a")
	saveAs(run(t, 0, "journal", "export", recorded, "--server", strings.Join(other.Addresses(), ",")))
	run(t, 0, "journal", "verify", "--file", file)
	require.Contains(t, run(t, 6, "journal", "verify", "--file", file, "--compare"), "the site's journal differs")
}
