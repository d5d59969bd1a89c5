package cli

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneInterruptEndsACommandWhoseOutputNobodyReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, full := io.Pipe()
		defer reader.Close()
		ctx, interrupt := context.WithCancel(t.Context())
		exit := make(chan int, 1)
		go func() { exit <- Run(ctx, []string{"--help"}, nil, full, io.Discard) }()
		time.Sleep(time.Minute)
		require.Empty(t, exit, "it gave up on a slow reader")

		interrupt()
		time.Sleep(5 * time.Second)
		require.Len(t, exit, 1, "it still waits")
		require.Equal(t, exitInterrupted, <-exit)
	})
}
