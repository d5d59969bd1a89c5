package cli

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// interrupting is input that never comes. The interrupt does, once it is waited for.
type interrupting struct {
	interrupt func()
	over      <-chan struct{}
}

func (i interrupting) Read([]byte) (int, error) {
	i.interrupt()
	<-i.over
	return 0, io.EOF
}

func TestAnInterruptEndsAWaitForInput(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	t.Setenv(serverVariable, silent.Addr().String())
	for _, line := range []string{"backup verify -", "journal verify --file -", "subject send a/b/c go -"} {
		var out bytes.Buffer
		ctx, interrupt := context.WithCancel(t.Context())
		exit := Run(ctx, strings.Fields(line), interrupting{interrupt, t.Context().Done()}, &out, &out)
		require.Equal(t, exitInterrupted, exit, "%s: %s", line, &out)
	}
}
