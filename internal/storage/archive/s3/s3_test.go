package s3

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

const piece = 64 << 10

// link stands in for the network and a store, with no socket. All calls share its rate.
type link struct {
	pace *rate.Limiter
	// buffered has it take a whole body at once, and then pass that on.
	buffered bool
	object   []byte
	types    sync.Map
}

type pacedReader struct {
	io.Reader
	link    *link
	request *http.Request
}

func (r pacedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p[:min(len(p), piece)])
	if late := r.link.pace.WaitN(r.request.Context(), n); late != nil {
		return 0, late
	}
	return n, err
}

func (l *link) Do(r *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody}
	if r.Method == http.MethodGet {
		answer.Body = io.NopCloser(pacedReader{bytes.NewReader(l.object), l, r})
		return answer, nil
	}
	l.types.Store(r.Header.Get("Content-Type"), true)
	var body io.Reader = r.Body
	if l.buffered {
		n, _ := io.Copy(io.Discard, body)
		body = bytes.NewReader(l.object[:n])
	}
	_, err := io.Copy(io.Discard, pacedReader{body, l, r})
	return answer, err
}

func overLink(t *testing.T, bytesPerSecond rate.Limit, test func(*testing.T, *link, *bucket)) {
	synctest.Test(t, func(t *testing.T) {
		l := &link{pace: rate.NewLimiter(bytesPerSecond, piece), object: make([]byte, 1<<20)}
		test(t, l, &bucket{Address: archive.Address{Bucket: "b"}, client: s3.New(s3.Options{
			Region: "r", BaseEndpoint: new("http://127.0.0.1:1"), UsePathStyle: true, HTTPClient: l, RetryMaxAttempts: 1,
			Credentials: credentials.NewStaticCredentialsProvider("a", "b", ""),
		})})
	})
}

func sideBySide(call func() error) error {
	var all errgroup.Group
	for range 16 {
		all.Go(call)
	}
	return all.Wait()
}

func TestCallsThatShareASlowLinkAllEnd(t *testing.T) {
	overLink(t, 256<<10, func(t *testing.T, l *link, b *bucket) {
		require.NoError(t, sideBySide(func() error {
			_, err := b.Get(t.Context(), "o", 0, int64(len(l.object)))
			return err
		}))
		require.NoError(t, sideBySide(func() error { return b.Put(t.Context(), "o", archive.Bytes(l.object)) }))
	})
}

func TestWritesThatShowNoProgressTakeTurnsAfterATimeout(t *testing.T) {
	overLink(t, 256<<10, func(t *testing.T, l *link, b *bucket) {
		l.buffered = true
		put := func() error { return b.Put(t.Context(), "o", archive.Bytes(l.object)) }
		require.Error(t, sideBySide(put))
		require.NoError(t, sideBySide(put))
	})
}

func TestACallThatFallsSilentEnds(t *testing.T) {
	overLink(t, 1, func(t *testing.T, l *link, b *bucket) {
		began := time.Now()
		_, err := b.Get(t.Context(), "o", 0, int64(len(l.object)))
		require.ErrorContains(t, err, "does not answer")
		require.Equal(t, 15*time.Second, time.Since(began))
	})
}

func TestAnObjectHasATypeThatNoStoreTakesForText(t *testing.T) {
	overLink(t, rate.Inf, func(t *testing.T, l *link, b *bucket) {
		require.NoError(t, b.Put(t.Context(), "o", archive.Bytes(l.object)))
		_, sent := l.types.Load("application/x-tessel")
		require.True(t, sent)
	})
}
