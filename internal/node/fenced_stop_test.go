package node_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

func TestAStopReportsTheOutcomesOfARunThatWasFenced(t *testing.T) {
	const slow = 9 * time.Second
	for name, test := range map[string]struct{ call, handler, stop time.Duration }{
		"behind a slow handler": {0, slow, 2 * time.Second},
		"of a call under way":   {slow, 0, slow + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				porches := tessel.Define[int]("porch")
				ring := tessel.Action(porches, "ring", func(*tessel.Decision, int, tessel.Outcome[int]) { time.Sleep(test.handler) })
				tessel.Command(porches, "visit", func(d *tessel.Decision, _, _ int) error {
					ring.Owe(d, 1)
					return nil
				})
				bound, err := porches.Bind(ring.With(tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
					time.Sleep(100*time.Millisecond + test.call)
					return nil, nil
				}}))
				require.NoError(t, err)
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
				s.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{bound.Hosted()} }
				c := s.Found().Client()
				receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
				require.NoError(t, err)
				state := func() tesselv1.CommitmentState {
					owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: porch, Id: receipt.Commitments[0]})
					require.NoError(t, err)
					return owed.State
				}
				host := describe(t, c, porch).Holder.GetName()
				time.Sleep(110 * time.Millisecond)
				// A stop cuts a handler short only once it has run for a second, so the stall is brief.
				s.Net.CutBoth(host, fault.Anyone)
				time.Sleep(200 * time.Millisecond)
				s.Net.HealAll()
				time.Sleep(100 * time.Millisecond)
				require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, state())

				took := stop(t, s, host)
				time.Sleep(2 * slow)
				require.Equal(t, tesselv1.CommitmentState_FULFILLED, state())
				require.Less(t, took, test.stop)
			})
		})
	}
}
