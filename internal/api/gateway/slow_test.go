package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/api/gateway"
)

func TestABodyThatIsHeldUpIsNotRefusedForGood(t *testing.T) {
	inRig(t, func(r *rig) {
		require.Equal(r, "503 unavailable", r.answer(r.startPost(15, `{"command":`)))
	})
}

func TestAFeedThatResumesPastTheLimitOfConnectionsIsToldByAnEvent(t *testing.T) {
	inRig(t, func(r *rig) {
		for range gateway.MaxConnections {
			r.startPost(1, "")
		}
		settle()
		conn := r.dial()
		_, _ = io.WriteString(conn, "GET /v1/feed HTTP/1.1\r\nHost: localhost\r\nLast-Event-ID: cursor\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(r, err)
		defer response.Body.Close()
		require.Equal(r, "200 OK text/event-stream", response.Status+" "+response.Header.Get("Content-Type"))
		body, err := io.ReadAll(response.Body)
		require.NoError(r, err)
		require.Regexp(r, `^event: refusal\ndata: .*"overloaded".*\n\n$`, string(body))
	})
}
