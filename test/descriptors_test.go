package test

import (
	"bufio"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// fileLimitVariable lowers the limit of open files of a process that plays the tessel command.
const fileLimitVariable = "TEST_OPEN_FILES"

func lowerFileLimit() {
	if limit, err := strconv.ParseUint(os.Getenv(fileLimitVariable), 10, 64); err == nil {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
			panic(err)
		}
	}
}

// crowd opens connections that say one thing and then stay.
func crowd(t *testing.T, address string, count int, say string) {
	for range count {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		if _, err := io.WriteString(conn, say); err == nil && say != "" {
			_, _ = bufio.NewReader(conn).ReadString('\n')
		}
	}
}

func TestServersGoOnSavingUnderALowLimitOfOpenFiles(t *testing.T) {
	const limit, surplus, calls = 512, 600, 2000
	t.Setenv(fileLimitVariable, fmt.Sprint(limit))
	var called atomic.Int64
	answer := make(chan struct{})
	target := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		called.Add(1)
		select {
		case <-answer:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(target.Close)
	s := &site{t: t}
	var err error
	s.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{Targets: map[string]config.Target{"slow": {URL: target.URL, Timeout: 2 * patience}}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.client, err = client.New(s.Addresses())
	require.NoError(t, err)
	defer s.client.Close()

	for i := range calls / 50 {
		s.append(fmt.Sprint("yard/log/job-", i), `{"commitments":[`+strings.Repeat(`{"target":"slow"},`, 49)+`{"target":"slow"}]}`)
	}
	for _, server := range s.Servers {
		crowd(t, server.API, surplus, "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
		crowd(t, server.API, surplus, "GET /v1/subjects?limit=1 HTTP/1.1\r\nHost: localhost\r\n\r\n")
		crowd(t, server.Peer, surplus, "")
	}
	photo := make([]byte, 500_000)
	for i := range 100 {
		rand.Read(photo)
		s.append(fmt.Sprint("yard/log/camera-", i%20), `{"events":[{"type":"photo","data_base64":"`+base64.StdEncoding.EncodeToString(photo)+`"}]}`)
	}
	close(answer)
	await(t, "every call is made", func() bool { return called.Load() >= calls })
	time.Sleep(time.Second)
	require.EqualValues(t, calls, called.Load())
	for _, server := range s.Servers {
		response, err := http.Head("http://" + server.API + "/healthz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		log := logOf(t, server.Process)
		require.Contains(t, log, "the limit of open files is low")
		require.NotContains(t, log, "too many open files")
	}
}
