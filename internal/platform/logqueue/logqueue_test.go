package logqueue

import (
	"bufio"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALogThatIsNotReadDropsLinesAndLaterSaysSo(t *testing.T) {
	reader, writer := io.Pipe()
	log, before := New(slog.New(slog.NewTextHandler(writer, nil))).With("server", "s1"), Dropped()
	names := []string{"as logged"}
	for i := range 2 * mostWaiting {
		log.Info("line", "number", i, "names", names)
	}
	names[0] = "changed"
	began := time.Now()
	Flush(log)
	require.GreaterOrEqual(t, time.Since(began), flushTime)

	go func() {
		for log.Handler().(handler).queue.busy() {
			Flush(log)
		}
		_ = writer.Close()
	}()
	var lines []string
	for scanner := bufio.NewScanner(reader); scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	written := len(lines) - 1
	require.InDelta(t, mostWaiting, written, 1)
	require.EqualValues(t, 2*mostWaiting-written, Dropped()-before)
	require.Contains(t, lines[1], `msg=line server=s1 number=1 names="[as logged]"`)
	require.Contains(t, lines[written], "lines were dropped")
}

func (q *queue) busy() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.drained != nil
}
