//go:build long

package builtin

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// startNginx serves one block of settings on a socket in a new folder, with the certificate of a test's server.
func startNginx(t *testing.T, settings string, certified *httptest.Server) (socket string) {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	dir, err := os.MkdirTemp("", "nginx") // A socket's path must be short.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	key, err := x509.MarshalPKCS8PrivateKey(certified.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	socket = filepath.Join(dir, "socket")
	for name, content := range map[string][]byte{
		"page":     nil,
		"cert.pem": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}),
		"key.pem":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		"nginx.conf": fmt.Appendf(nil, `daemon off; master_process off; pid pid; events {}
			http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
				ssl_certificate cert.pem; ssl_certificate_key key.pem; ssl_client_certificate cert.pem; server { root .; listen unix:%s %s } }`, socket, settings),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	process := exec.CommandContext(t.Context(), nginx, "-p", dir, "-c", "nginx.conf", "-e", "errors")
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	require.Eventually(t, func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	}, 30*time.Second, 10*time.Millisecond, "nginx did not start")
	return socket
}

func TestNoUsualMistakeInAProxyCancelsACommitment(t *testing.T) {
	behind, _ := serve(t, func(http.ResponseWriter, *http.Request) {})
	certified := httptest.NewTLSServer(behind.Config.Handler)
	defer certified.Close()
	pass := "location / { proxy_pass " + behind.URL + "; }"
	const plain, secure = "http://example.com/page", "https://example.com/page"
	for name, c := range map[string]struct {
		settings, url string
		ending        kind.Ending
		reason        string
	}{
		"none":                          {";" + pass, plain, kind.Done, "200"},
		"none, with TLS":                {"ssl;" + pass, secure, kind.Done, "200"},
		"no route":                      {";", plain + "s", kind.NotSent, "404"},
		"no route, with TLS":            {"ssl;", secure + "s", kind.NotSent, "404"},
		"a file in the route's place":   {";", plain, kind.NotSent, "405"},
		"the caller is barred":          {"; deny all;" + pass, plain, kind.NotSent, "403"},
		"it wants a password":           {"; auth_basic yard; auth_basic_user_file page;" + pass, plain, kind.NotSent, "401"},
		"it wants TLS":                  {"ssl;" + pass, plain, kind.NotSent, "400"},
		"it lacks TLS":                  {";" + pass, secure, kind.NotSent, "tls"},
		"it wants a certificate":        {"ssl; ssl_verify_client on;" + pass, secure, kind.NotSent, "400"},
		"it wants one, with TLS 1.3":    {"ssl; ssl_protocols TLSv1.3; ssl_verify_client on;" + pass, secure, kind.NotSent, "400"},
		"it has another's certificate":  {"ssl;" + pass, "https://crane.test/page", kind.NotSent, "certificate"},
		"it refuses the name":           {"ssl; ssl_reject_handshake on;" + pass, secure, kind.NotSent, "tls"},
		"it has only an old TLS":        {"ssl; ssl_protocols TLSv1.1;" + pass, secure, kind.NotSent, "tls"},
		"it is the wrong server":        {"; return 421;", plain, kind.NotSent, "421"},
		"it wants another protocol":     {"; return 426;", plain, kind.NotSent, "426"},
		"it redirects to TLS":           {"; return 301 https://example.com/page;", plain, kind.Unknown, "301"},
		"nothing listens behind it":     {"; location / { proxy_pass http://unix:none; }", plain, kind.Unknown, "502"},
		"it speaks TLS to a plain port": {";" + strings.Replace(pass, "http:", "https:", 1), plain, kind.Unknown, "502"},
		"it hangs up on the name":       {"; return 444;", plain, kind.Unknown, "no reply"},
	} {
		t.Run(name, func(t *testing.T) {
			socket, caller := startNginx(t, c.settings, certified), newCaller(Target{URL: c.url})
			caller.calls.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "unix", socket)
			}
			if config := caller.calls.TLS; config != nil {
				config.RootCAs = x509.NewCertPool()
				config.RootCAs.AddCert(certified.Certificate())
			}
			result := caller.Do(t.Context(), owedWith("{}"))
			require.Equal(t, c.ending, result.Ending, result.Reason)
			require.Contains(t, result.Reason, c.reason)
		})
	}
}
