package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// refusingTractor serves as one that cannot forward anything.
func (c *cluster) refusingTractor(code refusal.Code) (address string) {
	refused := refusal.New(code, "this tractor cannot forward it")
	board := c.serve("t:1", c.site, &tesselv1.Routes{Site: "north", Self: -1, Leaders: []int32{-1}})
	board.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) { done(refusal.Receipt(refused)) })
	board.OnQuery(func(context.Context, uint32, *pb.Query) (*pb.Answer, error) { return nil, refused })
	return "t:1"
}

func TestATractorsRefusalIsNotFinalBesideServers(t *testing.T) {
	for _, code := range []refusal.Code{refusal.Offline, refusal.Forbidden} {
		t.Run(string(code), func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				board := c.refusingTractor(code)
				c.grow(1)
				for range 10 {
					c.script(refusal.Unavailable, refusal.Unavailable, refusal.Unavailable, refusal.Unavailable, "")
					_, err := c.dial([]string{board, addresses[0]}).Send(c.Context(), request())
					require.NoError(c, err)
					_, err = c.dial([]string{board, addresses[0]}).API().Describe(c.Context(), &tesselv1.DescribeRequest{Subject: tractor})
					require.NoError(c, err)
				}
				_, err := c.dial([]string{board}).Send(c.Context(), request())
				require.True(c, refusal.Is(err, code), err)
			})
		})
	}
}

func TestOfflineStandsOnceNoServerIsInReach(t *testing.T) {
	inCluster(t, func(c *cluster) {
		_, err := c.dial([]string{c.refusingTractor(refusal.Offline), "z:1"}).Send(c.within(5*time.Second), request())
		require.True(c, refusal.Is(err, refusal.Offline), err)
	})
}
