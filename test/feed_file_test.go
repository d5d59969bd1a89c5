package test

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli"
)

// lineEnds fails its test on a write that ends in the middle of a line.
type lineEnds struct{ t *testing.T }

func (l lineEnds) Write(p []byte) (int, error) {
	require.True(l.t, strings.HasSuffix(string(p), "\n"), "a kill after this write would tear a line")
	return len(p), nil
}

func TestAFeedsFileHasOnlyWholeLinesAfterAKill(t *testing.T) {
	s, dir := startSite(t), t.TempDir()
	feed := func(out io.Writer, args ...string) {
		args = append(args, "--cloudevents", "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
		require.Zero(t, cli.Run(t.Context(), append([]string{"feed"}, args...), nil, out, t.Output()))
	}
	file, err := os.OpenFile(filepath.Join(dir, "yard.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()

	const events = 100
	for _, torn := range []string{`{"specversion":"1.0","id":"35-6`, `{"whole":"but for its line break"}`, ""} {
		s.append("yard/log/a", `{"events":[`+strings.Repeat(`{"type":"moved"},`, events-1)+`{"type":"moved"}]}`)
		feed(file, "--cursor-file", filepath.Join(dir, "yard.cursor"))
		_, err = file.WriteString(torn)
		require.NoError(t, err)
	}
	text, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		require.True(t, json.Valid([]byte(line)), line)
	}
	require.Equal(t, 3*events+1, strings.Count(string(text), "\n"))
	feed(lineEnds{t})
}

func TestAFeedRemovesTheDraftsOfItsCursorThatAKillLeft(t *testing.T) {
	s, cursor := startSite(t), filepath.Join(t.TempDir(), "yard.cursor")
	others := []string{cursor + ".2.ABCDEF27.partial", cursor + ".mine.partial"}
	for _, path := range append(others, cursor+".ABCDEF27.partial") {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	args := []string{"feed", "--cursor-file", cursor, "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m"}
	require.Zero(t, cli.Run(t.Context(), args, nil, io.Discard, t.Output()))
	left, err := filepath.Glob(cursor + ".*")
	require.NoError(t, err)
	require.Equal(t, others, left)
}

func TestAFeedSkipsNothingThatItsReaderHasNotDealtWith(t *testing.T) {
	s, dir := startSite(t), t.TempDir()
	feed := func(out io.Writer, args ...string) int {
		args = append(args, "--cloudevents", "--cursor-file", filepath.Join(dir, "yard.cursor"), "--server", strings.Join(s.Addresses(), ","), "--timeout", "1m")
		return cli.Run(t.Context(), append([]string{"feed"}, args...), nil, out, t.Output())
	}
	const events = 100
	s.append("yard/log/a", `{"events":[`+strings.Repeat(`{"type":"moved"},`, events-1)+`{"type":"moved"}]}`)

	reader, pipe, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer pipe.Close()
	require.Equal(t, 2, feed(pipe))

	var loaded strings.Builder
	require.Equal(t, 1, feed(io.Discard, "--exec", "head -n 20; exit 7"))
	for range 2 {
		require.Zero(t, feed(&loaded, "--exec", "cat"))
		require.Equal(t, events, strings.Count(loaded.String(), "\n"))
	}
}
