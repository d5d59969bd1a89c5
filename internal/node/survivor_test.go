package node_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// A ring is under way on a worker when yard3 goes off. Its outcome, and all that follows, is given up.
func TestAHostThatOutlivesAnAbandonmentForgetsWhatWasGivenUp(t *testing.T) {
	for name, alsoGivenUp := range map[string]func(*nodetest.Site){
		"steps": func(*nodetest.Site) {},
		"a fence": func(s *nodetest.Site) {
			s.Net.CutBoth("w1", fault.Anyone)
			time.Sleep(5 * time.Second)
			s.Net.HealAll()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				kinds := porches(t, tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
					time.Sleep(2 * time.Second)
					return nil, nil
				}})
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3).Found()
				worker, err := node.Start(node.Config{
					Cluster: "test", Site: s.Name, Name: "w1", Servers: s.Founders, Shards: nodetest.Shards, Kinds: kinds,
					Env: env.Env{Net: s.Net.Boot("w1"), Clock: fault.NewFakeClock()}, Log: slog.New(slog.DiscardHandler),
				})
				require.NoError(t, err)
				defer worker.Close()
				time.Sleep(time.Second)
				c := s.Client()
				visit := func() *tesselv1.Receipt {
					receipt, err := c.Send(within(t, 10*time.Second), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
					require.NoError(t, err)
					return receipt
				}
				ring := &tesselv1.GetCommitmentRequest{Subject: porch, Id: visit().Commitments[0]}
				time.Sleep(time.Second)
				s.Kill("yard3")
				time.Sleep(3 * time.Second)
				alsoGivenUp(s)
				visit()
				time.Sleep(3 * time.Second)
				s.Kill("yard1", "yard2")
				s.Start("yard3")
				awaitProblem(s, "no leader")
				_, err = abandon(t, s, true, "yard1", "yard2")
				require.NoError(t, err)

				time.Sleep(5 * time.Second)
				owed, err := c.API().GetCommitment(t.Context(), ring)
				require.NoError(t, err)
				require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, owed.State, "nobody is left to report on it")
				visit()
			})
		})
	}
}

func TestAFindingFromBeforeAnAbandonmentCancelsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, owed := withBell(t, tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) { return nil, errors.New("no answer") }})
		time.Sleep(time.Second)
		before := owed()
		s.Kill("yard1", "yard2")
		awaitProblem(s, "no leader")
		_, err := abandon(t, s, true, "yard1", "yard2")
		require.NoError(t, err)
		api := s.Client().API()
		cancel := func(seen *tesselv1.Commitment) error {
			_, err := api.ResolveCommitment(t.Context(), &tesselv1.ResolveCommitmentRequest{
				Subject: porch, Id: seen.Id, State: tesselv1.CommitmentState_CANCELLED, By: "kim", Reason: "it never rang",
				ReleasedAt: seen.Release.Position, Abandonments: &seen.Abandonments, EchoMs: owed().EchoMs,
			})
			return err
		}
		time.Sleep(time.Second)
		require.True(t, refusal.Is(cancel(before), refusal.WrongState))

		page, err := api.ListCommitments(t.Context(), new(tesselv1.ListCommitmentsRequest))
		require.NoError(t, err)
		require.EqualValues(t, 1, describe(t, s.Client(), porch).Owes[0].Abandonments)
		require.NoError(t, cancel(page.Commitments[0]))
	})
}

func TestARulingThatNamesNoAbandonmentCancelsOnlyWhatWasOpenedSince(t *testing.T) {
	t.Parallel()
	ruleAcrossAnAbandonment(t, false, 0)
	ruleAcrossAnAbandonment(t, true, 0)
	ruleAcrossAnAbandonment(t, false, time.Hour)
}

// An unfinished site neither dates its abandonments nor makes echoes, which a ruling would have to name.
func ruleAcrossAnAbandonment(t *testing.T, unfinished bool, ahead time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
		s.Adjust = func(cfg *node.Config) {
			hosted := builtin.Log(map[string]builtin.Target{"crane": {}}).Hosted()
			hosted.Performers = map[string]kind.Performer{"crane": muteCrane{}}
			clock := fault.NewClock(cfg.Env.Clock)
			clock.Jump(ahead)
			cfg.Kinds, cfg.Env.Clock = []kind.Hosted{hosted}, clock
		}
		if unfinished {
			s.Unfinished()
		}
		c := s.Found().Client()
		doubt := func() *tesselv1.ResolveCommitmentRequest {
			receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "s/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
			require.NoError(t, err)
			time.Sleep(20 * time.Second)
			return &tesselv1.ResolveCommitmentRequest{Subject: "s/log/a", Id: receipt.Commitments[0], State: tesselv1.CommitmentState_CANCELLED, By: "kim", Reason: "not lifted"}
		}
		before, setBack := doubt(), ahead > 0
		s.Kill("s1", "s2")
		if ahead = 0; setBack {
			s.Kill("s3")
			s.Start("s3")
		}
		awaitProblem(s, "no leader")
		_, err := s.Client().Admin().AbandonServers(t.Context(), &tesselv1.AbandonRequest{Servers: []string{"s1", "s2"}, Yes: true, NothingLost: setBack})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		_, err = c.API().ResolveCommitment(t.Context(), before)
		require.True(t, refusal.Is(err, refusal.WrongState), "%v", err)
		since := doubt()
		if unfinished {
			since.Abandonments = new(uint64(1))
		}
		_, err = c.API().ResolveCommitment(t.Context(), since)
		require.NoError(t, err)
	})
}

// muteCrane leaves every call in doubt.
type muteCrane struct{}

func (muteCrane) Do(context.Context, *tesselv1.Commitment) kind.Result    { return kind.Result{} }
func (muteCrane) Check(context.Context, *tesselv1.Commitment) kind.Result { return kind.Result{} }
