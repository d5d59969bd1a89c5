package gateway_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/node/metrics"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/pki/pkitest"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

// guarded is a gateway with TLS, on loopback.
type guarded struct {
	*testing.T
	authority *pkitest.Authority
	address   string
	backend   *gatewaytest.Backend
	revoked   []byte
}

type calmMonitor struct{}

func (calmMonitor) End(time.Time, []reply.Reply) {}

// idleOperator makes the operator's calls get as far as the backend.
type idleOperator struct{ gateway.Operator }

func (idleOperator) Status(context.Context, uint64) *tesselv1.SiteStatus {
	return new(tesselv1.SiteStatus)
}

func (idleOperator) Abandon(context.Context, *tesselv1.AbandonRequest) (*tesselv1.Abandonment, error) {
	return new(tesselv1.Abandonment), nil
}

func newGuarded(t *testing.T) *guarded {
	listener, err := env.Real().Net.Listen("127.0.0.1:0")
	require.NoError(t, err)
	g := &guarded{T: t, authority: pkitest.New(t), address: listener.Addr().String()}
	g.revoked = g.credential(pki.Operate)
	g.authority.Revoke(g.revoked)
	g.backend, _ = gatewaytest.Serve(t, gatewaytest.NewSite(), &tesselv1.Routes{Site: "north"}, listener, func(config *gateway.Config) {
		config.Keys, config.Operator = g.authority.Keys(g.credential(pki.Server)), idleOperator{}
		config.Monitor = &gateway.Monitor{Requests: calmMonitor{}, Metrics: http.NotFoundHandler(), Profile: metrics.Profile, Ready: func() error { return nil }}
	})
	return g
}

func (g *guarded) credential(role pki.Role) []byte {
	id := pki.Identity{Role: role, Name: "kim"}
	switch role {
	case pki.Server, pki.Worker:
		id.Site = "north"
	case pki.Tractor:
		id.Subject = tractor
	case pki.Report:
		id.Systems = pki.AnySystem
	}
	return g.authority.Issue(id)
}

// stockTLS is what a client in any language would set up.
func (g *guarded) stockTLS(credential []byte) *tls.Config {
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(g.authority.Certificate())
	if credential != nil {
		own, err := tls.X509KeyPair(credential, credential)
		require.NoError(g, err)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
	}
	return config
}

// caller has no role unless its credential is good. One with no config uses no TLS.
type caller struct {
	role   pki.Role
	config *tls.Config
}

func (g *guarded) callers() map[string]caller {
	expired, err := g.authority.Authority.Issue(pki.Identity{Role: pki.Operate, Name: "kim"}, nil, time.Now(), -time.Hour)
	require.NoError(g, err)
	callers := map[string]caller{
		"plain":   {},
		"none":    {config: g.stockTLS(nil)},
		"revoked": {config: g.stockTLS(g.revoked)},
		"expired": {config: g.stockTLS(expired)},
		"foreign": {config: g.stockTLS(pkitest.New(g).Issue(pki.Identity{Role: pki.Operate, Name: "kim"}))},
	}
	for _, role := range []pki.Role{pki.Read, pki.Send, pki.Operate, pki.Report, pki.Tractor, pki.Worker, pki.Server} {
		callers[string(role)] = caller{role, g.stockTLS(g.credential(role))}
	}
	return callers
}

// want returns the refusal that a call must meet, or "".
func (c caller) want(needed pki.Role) refusal.Code {
	allowed := map[pki.Role][]pki.Role{
		pki.Read: {pki.Read, pki.Send, pki.Operate}, pki.Send: {pki.Send, pki.Operate},
		pki.Operate: {pki.Operate}, pki.Tractor: {pki.Tractor},
		pki.Report: {pki.Report, pki.Operate}, "any caller": {pki.Read, pki.Send, pki.Operate, pki.Report},
	}
	switch {
	case needed == "anyone" || slices.Contains(allowed[needed], c.role):
		return ""
	case c.role == "":
		return refusal.Unauthenticated
	}
	return refusal.Forbidden
}

func denial(code string) refusal.Code {
	if code := refusal.Code(code); code == refusal.Unauthenticated || code == refusal.Forbidden {
		return code
	}
	return ""
}

// methods lists every gRPC method of the project's services and of reflection.
func methods() (names []string) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		ours := strings.HasPrefix(string(file.Package()), "tessel.") || strings.HasPrefix(string(file.Package()), "grpc.reflection.")
		for i := 0; ours && i < file.Services().Len(); i++ {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				names = append(names, fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()))
			}
		}
		return true
	})
	return names
}

func TestEveryCallHasARole(t *testing.T) {
	for _, method := range methods() {
		role := gateway.Access[method]
		require.NotEmpty(t, role, "%s is refused to everyone. Give it a role in the table in internal/api/gateway/access.go, and in docs/reference/security.md.", method)
		reads := regexp.MustCompile(`/(Get|List|Read|Follow|Describe|ServerReflectionInfo|SendStream)\w*$`).MatchString(method)
		require.True(t, reads || role != pki.Read && role != "anyone", "%s is not named like a read, so it needs the role send or operate", method)
	}
}

func TestEveryGRPCCallNeedsItsRole(t *testing.T) {
	g := newGuarded(t)
	for name, caller := range g.callers() {
		transport := insecure.NewCredentials()
		if caller.config != nil {
			transport = credentials.NewTLS(caller.config)
		}
		conn, err := grpc.NewClient(g.address, grpc.WithTransportCredentials(transport), grpc.WithNoProxy())
		require.NoError(t, err)
		for _, method := range append(methods(), "/tessel.v1.Subjects/Unlisted", "/grpc.health.v1.Health/Check", "/grpc.health.v1.Health/Watch") {
			stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
			require.NoError(t, err)
			_, _ = stream.SendMsg(new(emptypb.Empty)), stream.CloseSend()
			err = stream.RecvMsg(new(emptypb.Empty))
			refused, _ := apiwire.FromStatus(err)
			want := caller.want(gateway.Access[method])
			require.Equal(t, want, denial(refused.Code), "%s, by %s: %v", method, name, err)
			if want != "" {
				require.Equal(t, map[refusal.Code]codes.Code{refusal.Unauthenticated: codes.Unauthenticated, refusal.Forbidden: codes.PermissionDenied}[want], status.Code(err))
			}
		}
		require.NoError(t, conn.Close())
	}
}

// httpRoutes gives the role of each generated route and each hand-written one, as "METHOD pattern".
func httpRoutes(t *testing.T) map[string]pki.Role {
	var layout struct {
		HTTP struct{ Rules []map[string]string }
	}
	text, err := os.ReadFile("../../../proto/http.yaml")
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(text, &layout))
	routes := map[string]pki.Role{}
	for _, rule := range layout.HTTP.Rules {
		dot := strings.LastIndex(rule["selector"], ".")
		for verb, pattern := range rule {
			if verb != "selector" && verb != "body" {
				routes[strings.ToUpper(verb)+" "+pattern] = gateway.Access["/"+rule["selector"][:dot]+"/"+rule["selector"][dot+1:]]
			}
		}
	}
	for call, role := range gateway.Access {
		if !strings.HasPrefix(call, "/") {
			require.Contains(t, []pki.Role{"", role}, routes[call], "%s must need what its gRPC method does", call)
			routes[call] = role
		}
	}
	return routes
}

func TestEveryHTTPRouteNeedsItsRole(t *testing.T) {
	g, routes := newGuarded(t), httpRoutes(t)
	for name, caller := range g.callers() {
		web, scheme := &http.Transport{TLSClientConfig: caller.config, ForceAttemptHTTP2: true}, "https://"
		if caller.config == nil {
			scheme = "http://"
		}
		for route, role := range routes {
			method, pattern, _ := strings.Cut(route, " ")
			path := regexp.MustCompile(`\{.*?\}`).ReplaceAllString(pattern, "x")
			req, err := http.NewRequestWithContext(t.Context(), method, scheme+g.address+path, strings.NewReader("{}"))
			require.NoError(t, err)
			response, err := web.RoundTrip(req)
			require.NoError(t, err)
			var body struct{ Code, Reason string }
			if response.StatusCode != http.StatusOK {
				_ = json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&body)
			}
			require.NoError(t, response.Body.Close())
			want := caller.want(role)
			require.Equal(t, want, denial(body.Code), "%s, by %s: %s", route, name, body.Reason)
			if want != "" {
				require.Equal(t, map[refusal.Code]int{refusal.Unauthenticated: 401, refusal.Forbidden: 403}[want], response.StatusCode)
			}
		}
		web.CloseIdleConnections()
	}
}

func TestClientHearsAtOnceWhatItsCredentialLacks(t *testing.T) {
	g := newGuarded(t)
	for _, test := range []struct {
		path       string
		read, send refusal.Code
	}{
		{"", refusal.Unauthenticated, refusal.Unauthenticated},
		{pkitest.File(t, g.revoked), refusal.Unauthenticated, refusal.Unauthenticated},
		{pkitest.File(t, g.credential(pki.Tractor)), refusal.Forbidden, refusal.Forbidden},
		{pkitest.File(t, g.credential(pki.Read)), "", refusal.Forbidden},
		{pkitest.File(t, g.credential(pki.Send)), "", ""},
	} {
		require.Zero(t, g.backend.Sends.Load())
		c, err := client.New([]string{g.address}, client.WithCredential(test.path))
		require.NoError(t, err)
		_, readErr := c.API().Describe(t.Context(), &tesselv1.DescribeRequest{Subject: tractor})
		_, sendErr := c.Send(t.Context(), &tesselv1.SendRequest{Subject: tractor, Command: "c"})
		require.True(t, readErr == nil && test.read == "" || refusal.Is(readErr, test.read), "%v", readErr)
		require.True(t, sendErr == nil && test.send == "" || refusal.Is(sendErr, test.send), "%v", sendErr)
		if test.read == "" && test.send != "" {
			require.ErrorContains(t, sendErr, "forbidden: Send needs the role send")
		}
		require.NoError(t, c.Close())
	}
	_, err := client.New([]string{g.address}, client.WithCredential(pkitest.File(t, g.authority.Certificate())))
	require.ErrorContains(t, err, "credential.pem")
}
