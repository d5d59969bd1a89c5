package cost

import (
	"context"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// site is three servers and one shard, with meters.
type site struct {
	*nodetest.Site
	client *client.Client
	disks  []*fault.SlowDisk
	// follower holds no subject, and outlives the leader.
	leader, follower string
	// sent counts the bytes on the links between servers.
	sent atomic.Int64
	// handled is told of each message or timer, by its subject.
	handled [subjects]chan bool
}

const latency = 10 * time.Microsecond

func startSite(t *testing.T) *site {
	s := &site{Site: nodetest.NewSite(t, fault.NewMemNetwork(1, latency, latency), "yard", 3)}
	for i := range s.handled {
		s.handled[i] = make(chan bool, 1)
	}
	s.serveCrane()
	s.Adjust = func(cfg *node.Config) {
		disk := fault.NewSlowDisk(cfg.Env.FS)
		s.disks = append(s.disks, disk)
		cfg.Shards, cfg.Kinds, cfg.Env.FS, cfg.Env.Net = 1, s.kinds(cfg.Env.Net), disk, meteredNet{cfg.Env.Net, &s.sent}
	}
	s.client = s.Found().Client()
	time.Sleep(5 * time.Second)
	s.leader, s.follower = s.AwaitHealth().Shards[0].Leader, s.Server(1)
	if s.leader == s.follower {
		s.follower = s.Server(2)
	}
	return s
}

func (s *site) serveCrane() {
	listener, err := s.Net.Boot("crane").Listen("crane:80")
	require.NoError(s.T, err)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })}
	go func() { _ = server.Serve(listener) }()
	s.T.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // For the callers' idle connections.
	})
}

// written returns the follower's counts, with the rows that it has only changed in memory so far.
func (s *site) written() (rows, entries float64) {
	time.Sleep(30 * time.Second) // Replicas write those back when they are compared.
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return s.Net.Boot("client").Dial(ctx, address)
	}
	response, err := (&http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}).Get("http://" + s.follower + ":2/metrics")
	require.NoError(s.T, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(s.T, err)
	metric := func(name string) float64 {
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(page)[1]), 64)
		require.NoError(s.T, err)
		return value
	}
	return metric("tessel_rows_written_total"), metric("tessel_entries_written_total")
}

func (s *site) stallFlushes(by time.Duration) {
	for _, disk := range s.disks {
		disk.SetStall(by)
	}
}

func (s *site) delayRoundTrips(by time.Duration) {
	for _, from := range s.Servers() {
		for _, to := range s.Servers() {
			s.Net.SetDelay(from, to, by/2)
		}
	}
}

// meteredNet counts both directions of the connections that it dials to servers' peer ports.
type meteredNet struct {
	env.Network
	bytes *atomic.Int64
}

func (n meteredNet) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if _, port, _ := net.SplitHostPort(address); err != nil || port != "1" {
		return conn, err
	}
	return meteredConn{conn, n.bytes}, nil
}

type meteredConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}
