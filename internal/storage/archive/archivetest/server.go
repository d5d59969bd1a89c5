package archivetest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/s3"
)

// The server takes only these credentials.
const (
	AccessKey = "tessel-test-access"
	SecretKey = "tessel-test-secret-5b1c"
)

// Server is SeaweedFS on loopback, behind a proxy that can be given faults.
type Server struct {
	// Address leads through the proxy, and Direct round it.
	Address string
	Direct  archive.Store
	client  *sdk.Client
	fault   atomic.Pointer[Fault]
}

// Fault sees each request first, and reports whether it has answered it.
type Fault func(http.ResponseWriter, *http.Request) (answered bool)

// Set replaces the fault. nil is none.
func (s *Server) Set(f Fault) { s.fault.Store(&f) }

// KeepVersions has the bucket keep versions, and so a marker for each object that is deleted.
func (s *Server) KeepVersions(t *testing.T) {
	_, err := s.client.PutBucketVersioning(t.Context(), &sdk.PutBucketVersioningInput{
		Bucket: new("tessel"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	// Such writes hang for a while after the server's start.
	require.Eventually(t, func() bool { return s.Direct.Put(t.Context(), "ready", archive.Bytes([]byte("again"))) == nil }, 2*time.Minute, 200*time.Millisecond)
}

// Isolate gives the test, and the processes that it starts, these credentials and no other AWS setting.
func Isolate(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": AccessKey, "AWS_SECRET_ACCESS_KEY": SecretKey, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
}

// StartServer skips the test if SeaweedFS is not installed, unless TESSEL_NEED_WEED is set.
func StartServer(t *testing.T) *Server {
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("TESSEL_NEED_WEED") == "" {
		t.Skip("needs SeaweedFS's weed on the PATH")
	}
	Isolate(t)
	endpoint := runWeed(t)
	client := sdk.New(sdk.Options{
		Region: "us-east-1", BaseEndpoint: &endpoint, UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(AccessKey, SecretKey, ""),
	})
	s := &Server{client: client}
	var err error
	s.Direct, err = s3.Open(t.Context(), "s3://tessel/archive?endpoint="+endpoint)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _ = client.CreateBucket(ctx, &sdk.CreateBucketInput{Bucket: new("tessel")})
		return s.Direct.Put(ctx, "ready", archive.Bytes(make([]byte, 64<<10))) == nil
	}, 2*time.Minute, 200*time.Millisecond, "SeaweedFS did not start")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := s.fault.Load(); f == nil || *f == nil || !(*f)(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	s.Address = "s3://tessel/archive?endpoint=" + proxy.URL
	return s
}

func runWeed(t *testing.T) (endpoint string) {
	dir, err := os.MkdirTemp("", "weed-") // A test's own folder may be too long a path for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, AccessKey, SecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"server", "-s3", "-dir=" + dir, "-s3.config=" + filepath.Join(dir, "s3.json"), "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=512", "-volume.max=100", "-volume.minFreeSpace=0", "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "filer.sock"), "-s3.localSocket=" + filepath.Join(dir, "s3.sock"),
	}
	for _, port := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		// A port that was let go could be taken by a connection before the server has bound it.
		address, release, err := devcluster.ReservePort(0)
		require.NoError(t, err)
		t.Cleanup(release)
		endpoint = "http://" + address
		number := netip.MustParseAddrPort(address).Port()
		args = append(args, fmt.Sprintf("-%s=%d", port, number))
		if part, ok := strings.CutSuffix(port, ".port.grpc"); ok { // No flag moves these sockets.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, number)) })
		}
	}
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir = dir
	require.NoError(t, weed.Start())
	t.Cleanup(func() { _ = weed.Wait() })
	return endpoint
}

// Down breaks every connection.
func Down(http.ResponseWriter, *http.Request) bool { panic(http.ErrAbortHandler) }

// Slow delays every request.
func Slow(by time.Duration) Fault {
	return func(_ http.ResponseWriter, r *http.Request) bool {
		select {
		case <-time.After(by):
		case <-r.Context().Done():
		}
		return false
	}
}

// Failing answers all but one of each so many requests with 503. With 0 it answers all so.
func Failing(each int64) Fault {
	var count atomic.Int64
	return func(w http.ResponseWriter, _ *http.Request) bool {
		if each > 0 && count.Add(1)%each == 0 {
			return false
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
		return true
	}
}
