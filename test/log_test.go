package test

import (
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fullPipe returns a pipe that takes no more.
func fullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	if writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)) != nil {
		t.Skip("this system's pipes have no deadlines")
	}
	for err == nil {
		_, err = io.WriteString(writer, "x")
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	return reader, writer
}

func TestNoFaultOfTheLogsReaderStallsOrEndsAServer(t *testing.T) {
	for _, fault := range []string{"stalled", "gone"} {
		t.Run(fault, func(t *testing.T) {
			s := startSite(t)
			reader, writer := fullPipe(t)
			if fault == "gone" {
				require.NoError(t, reader.Close())
			}
			for _, server := range s.Servers {
				server.Kill()
				server.Prepare = func(cmd *exec.Cmd) { cmd.Stderr = writer }
			}
			for _, server := range s.Servers {
				require.NoError(t, server.Start())
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			require.NoError(t, s.AwaitReady(ctx))
			require.NoError(t, s.sendOne(binaryAppend(1, eventOf(10))))
		})
	}
}

func TestAServerThatFailsExitsThoughItsLogIsNotRead(t *testing.T) {
	self, err := os.Executable()
	require.NoError(t, err)
	server := exec.CommandContext(t.Context(), self, "serve", "--config", "absent.yaml")
	_, server.Stderr = fullPipe(t)
	require.NoError(t, server.Start())
	defer time.AfterFunc(patience, func() { _ = server.Process.Kill() }).Stop()
	require.ErrorContains(t, server.Wait(), "exit status")
}
