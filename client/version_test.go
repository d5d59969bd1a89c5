package client_test

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// previousServer takes any ruling, as the last release does those whose fields it does not know.
type previousServer struct {
	tesselv1.UnimplementedSubjectsServer
	routes  *tesselv1.Routes
	rulings atomic.Int64
}

func (s *previousServer) SendStream(stream tesselv1.Subjects_SendStreamServer) (err error) {
	for ; err == nil; time.Sleep(apiwire.Heartbeat) {
		err = stream.Send(&tesselv1.ReceiptBatch{Routes: cmp.Or(s.routes, &tesselv1.Routes{Site: "yard", Self: -1}), Version: version.Previous})
	}
	return err
}

func (s *previousServer) ResolveCommitment(context.Context, *tesselv1.ResolveCommitmentRequest) (*tesselv1.Decided, error) {
	s.rulings.Add(1)
	return new(tesselv1.Decided), nil
}

func (c *cluster) servePrevious(old *previousServer) (stop func()) {
	listener, err := c.net.Boot("old").Listen("old:1")
	require.NoError(c, err)
	server := grpc.NewServer()
	tesselv1.RegisterSubjectsServer(server, old)
	go func() { _ = server.Serve(listener) }()
	return func() {
		server.Stop()
		time.Sleep(time.Second)
	}
}

func TestARulingWaitsForAnUpgradedServerThatIsStillConnecting(t *testing.T) {
	inCluster(t, func(c *cluster) {
		defer c.servePrevious(&previousServer{routes: &tesselv1.Routes{Cluster: "test", Site: "north", Servers: []string{"old:1", addresses[1]}}})()
		rule := func(servers []string, options ...client.Option) error {
			network := c.net.Boot("client")
			slowly := client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
				if address != "old:1" {
					time.Sleep(200 * time.Millisecond)
				}
				return network.Dial(ctx, address)
			})
			made, err := client.New(servers, append(options, slowly)...)
			require.NoError(c, err)
			defer made.Close()
			_, err = made.API().ResolveCommitment(c.within(time.Minute), &tesselv1.ResolveCommitmentRequest{Subject: tractor, DryRun: true})
			return err
		}
		requireCode(c, refusal.Invalid, rule([]string{"old:1", addresses[1]})) // Only the upgraded server checks it.
		requireCode(c, refusal.Invalid, rule([]string{"old:1"}))
		require.ErrorContains(c, rule([]string{"old:1", "dead:1"}, client.WithGivenAddressesOnly()), "needs version 7")
	})
}

func TestAnOlderServerGetsNoDecisionThatItWouldMisread(t *testing.T) {
	inCluster(t, func(c *cluster) {
		old := new(previousServer)
		defer c.servePrevious(old)()

		api := c.connect([]string{"old:1"}).API()
		_, err := api.ResolveCommitment(c.Context(), &tesselv1.ResolveCommitmentRequest{Subject: tractor, DryRun: true})
		require.ErrorContains(c, err, "needs version 7")
		_, err = api.ResolveCommitment(c.Context(), &tesselv1.ResolveCommitmentRequest{Subject: tractor})
		require.NoError(c, err)
		require.EqualValues(c, 1, old.rulings.Load())

		mixed := c.connect([]string{"old:1", addresses[1]}, client.WithGivenAddressesOnly()).API()
		for i := range 10 {
			_, err = mixed.ResolveCommitment(c.Context(), &tesselv1.ResolveCommitmentRequest{Subject: fmt.Sprint(tractor, i), DryRun: true})
			requireCode(c, refusal.Invalid, err) // Only the upgraded server checks it.
		}
	})
}
