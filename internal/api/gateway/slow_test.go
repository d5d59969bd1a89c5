package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/pb"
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

func TestAnHTTPAnswerIsCutOffOnlyIfItsReaderStops(t *testing.T) {
	for pause, whole := range map[time.Duration]bool{time.Second: true, 31 * time.Second: false} {
		inRig(t, func(r *rig) {
			r.backend.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) {
				page := &tesselv1.JournalPage{Head: 1, Entries: []*tesselv1.JournalEntry{{Entry: &tesselv1.Entry{Position: 1}, Raw: make([]byte, 8*mib)}}}
				return &pb.Answer{Answer: &pb.Answer_Journal{Journal: page}}, nil
			})
			conn := r.dial()
			_, _ = io.WriteString(conn, "GET /v1/journal/"+tractor+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(r, err)
			defer response.Body.Close()
			require.Equal(r, http.StatusOK, response.StatusCode)
			for ; err == nil; time.Sleep(pause) {
				_, err = io.CopyN(io.Discard, response.Body, 50_000)
			}
			require.Equal(r, whole, errors.Is(err, io.EOF), err)
		})
	}
}
