//go:build long && linux

package blackbox

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// system is the cluster under test, with the record of all that it was asked.
type system struct {
	*recorder
	*layout
	t   *testing.T
	dir string
	// servers and boxes are those of every site. Subjects are the boxes, and the subjects that tractors carry.
	servers         []*node
	boxes, subjects []string
	sites           []*site
	tractors        []*tractor
	crane           *crane
}

type site struct {
	name    string
	servers []*node
}

// node is a server or a tractor, as a caller knows it.
type node struct {
	name, site, api string
	subjects        pb.SubjectsClient
	admin           pb.AdminClient
}

type tractor struct {
	*node
	subject string
}

// connect starts the crane on its listener, and dials the processes. The folder has what prepare wrote.
func connect(t *testing.T, l *layout, dir string, crane net.Listener) *system {
	s := &system{t: t, layout: l, dir: dir, recorder: newRecorder(l)}
	for _, name := range slices.Sorted(maps.Keys(l.Sites)) {
		at := &site{name: name}
		for _, p := range l.Sites[name] {
			at.servers = append(at.servers, s.dial(p, name, s.tlsAs(operator)))
		}
		s.sites, s.servers, s.boxes = append(s.sites, at), append(s.servers, at.servers...), append(s.boxes, l.stationary(name)...)
	}
	s.subjects = slices.Clone(s.boxes)
	for _, p := range l.Tractors {
		tr := &tractor{s.dial(p, home, onBoardTLS, grpc.WithPerRPCCredentials(bearer(apiToken))), l.carriedBy(p.Name)}
		s.tractors, s.subjects = append(s.tractors, tr), append(s.subjects, tr.subject)
	}
	s.crane = startCrane(s, crane)
	return s
}

func (s *system) dial(p place, site string, config *tls.Config, options ...grpc.DialOption) *node {
	transport := insecure.NewCredentials()
	if config != nil {
		transport = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient("passthrough:///"+p.API, append(options, grpc.WithTransportCredentials(transport),
		grpc.WithNoProxy(), grpc.WithDisableRetry(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)),
		// This sends no pings. It ends a connection whose bytes go unacknowledged, as when a machine has vanished.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 24 * time.Hour, Timeout: 10 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: 5 * time.Second,
			Backoff: backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 300 * time.Millisecond}}))...)
	must(err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return &node{p.Name, site, p.API, pb.NewSubjectsClient(conn), pb.NewAdminClient(conn)}
}

// credential is empty without TLS.
func (s *system) credential(name string) string {
	if !s.TLS {
		return ""
	}
	return filepath.Join(s.dir, name+".pem")
}

// tlsAs is nil without TLS.
func (s *system) tlsAs(name string) *tls.Config {
	if !s.TLS {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(s.credential(name), s.credential(name))
	must(err)
	authority, err := os.ReadFile(filepath.Join(s.dir, "authority/ca.crt"))
	must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ServerName: "server.tessel.internal"}
}

func (s *system) site(name string) *site {
	return s.sites[slices.IndexFunc(s.sites, func(at *site) bool { return at.name == name })]
}

func (at *site) anyServer() *node { return at.servers[rand.IntN(len(at.servers))] }

// near is any server of a subject's own site.
func (s *system) near(subject string) *node { return s.site(siteOf(subject)).anyServer() }

// towards is mostly a server of a subject's own site, and otherwise one that may have to forward the call.
func (s *system) towards(rng *rand.Rand, subject string) *node {
	if rng.IntN(3) == 0 {
		return pick(rng, s.servers...)
	}
	return pick(rng, s.site(siteOf(subject)).servers...)
}

const callLimit = 4 * time.Second

// ask makes one call with a time limit.
func ask[Q, A, O any](rpc func(context.Context, Q, ...O) (A, error), q Q) (A, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callLimit)
	defer cancel()
	return rpc(ctx, q)
}

// pages calls next with each page's token, until it gives none.
func pages(next func(token string) (string, error)) error {
	for token, more := "", true; more; more = token != "" {
		var err error
		if token, err = next(token); err != nil {
			return fmt.Errorf("a listing: %w", err)
		}
	}
	return nil
}
