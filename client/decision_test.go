package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func TestARulingIsRefusedOnlyIfItsUnansweredAttemptCannotLand(t *testing.T) {
	const subject = "north/log/a"
	theirs := &tesselv1.Settlement{State: tesselv1.CommitmentState_CANCELLED, Basis: tesselv1.Basis_RULING, By: "kim", Reason: "it never came"}
	for name, test := range map[string]struct {
		meanwhile *tesselv1.Commitment
		want      refusal.Code
	}{
		"it is open again":    {&tesselv1.Commitment{State: tesselv1.CommitmentState_OPEN}, refusal.Unknown},
		"another has ruled":   {&tesselv1.Commitment{State: tesselv1.CommitmentState_IN_DOUBT, PendingRuling: theirs}, refusal.WrongState},
		"it is settled since": {&tesselv1.Commitment{State: theirs.State, Settlement: theirs}, refusal.WrongState},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				test.meanwhile.Subject, test.meanwhile.Id = subject, "c"
				c.site.Put(&tesselv1.Commitment{Subject: subject, Id: "c", State: tesselv1.CommitmentState_IN_DOUBT})
				for _, server := range c.servers {
					server.OnCommand(func(*pb.Command) (*pb.Result, error) {
						c.site.Put(test.meanwhile)
						return nil, refusal.New(refusal.Unknown, "no answer")
					})
				}
				ruling := &tesselv1.ResolveCommitmentRequest{Subject: subject, Id: "c", State: tesselv1.CommitmentState_FULFILLED, By: "lee", Reason: "I saw it"}
				_, err := c.connect(addresses).API().ResolveCommitment(c.within(5*time.Second), ruling)
				requireCode(c, test.want, err)
			})
		})
	}
}

func TestAListingOfEchoesThatGetsNoAnswerLeavesNoDoubt(t *testing.T) {
	for name, fails := range map[string]func(){"the shard fails": func() {}, "the server hangs": func() { time.Sleep(10 * time.Second) }} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				for _, server := range c.servers {
					server.OnCommand(func(*pb.Command) (*pb.Result, error) {
						fails()
						return nil, refusal.New(refusal.Unknown, "no answer")
					})
				}
				for dryRun, want := range map[bool]refusal.Code{true: refusal.Unavailable, false: refusal.Unknown} {
					ask := &tesselv1.EndEchoRequest{Subject: "north/log/a", By: "lee", Reason: "I looked", DryRun: dryRun}
					_, err := c.connect(addresses).API().EndEcho(c.within(5*time.Second), ask)
					requireCode(c, want, err)
				}
				time.Sleep(10 * time.Second)
			})
		})
	}
}

func TestAnOperatorsReadThatGetsNoAnswerIsNoDecision(t *testing.T) {
	inCluster(t, func(c *cluster) {
		listener, err := c.net.Boot("mute").Listen("mute:1")
		require.NoError(c, err)
		server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, _ any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}))
		tesselv1.RegisterSubjectsServer(server, new(previousServer))
		tesselv1.RegisterAdminServer(server, tesselv1.UnimplementedAdminServer{})
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Second)
		defer server.Stop()

		admin := c.connect([]string{"mute:1"}).Admin()
		_, err = admin.GetLoss(c.within(5*time.Second), new(tesselv1.GetLossRequest))
		requireCode(c, refusal.Unavailable, err)
		_, err = admin.GetExpiry(c.within(5*time.Second), new(tesselv1.GetExpiryRequest))
		requireCode(c, refusal.Unavailable, err)
		_, err = admin.CloseLoss(c.within(5*time.Second), new(tesselv1.CloseLossRequest))
		requireCode(c, refusal.Unknown, err)
	})
}
