package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
)

func warnsOf(words ...string) func(*tesselv1.SiteStatus) bool {
	return func(status *tesselv1.SiteStatus) bool {
		return slices.ContainsFunc(status.Warnings, func(warning string) bool {
			return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(warning, word) })
		})
	}
}

func TestASubjectThatKillsWorkersBeforeItsFirstStepThereIsSetAside(t *testing.T) {
	longtest.Only(t)
	for _, deadly := range []string{"message", "event"} {
		t.Run(deadly, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := nodetest.NewSite(t, nodetest.NewNetwork(1), "s", 3)
				var deaths atomic.Int32
				var hit, tell *tessel.CommandType[int, tessel.None]
				s.Adjust = func(cfg *node.Config) {
					cfg.Shards = 1
					host := cfg.Name
					if !strings.HasPrefix(host, "w") {
						return
					}
					kills := func(input string) {
						if input == deadly && host != "w0" {
							deaths.Add(1)
							s.Net.Kill(host)
						}
					}
					k := tessel.Define[int]("k")
					was := tessel.Event(k, "was", func(*int, int) { kills("event") })
					hit = tessel.Command(k, "hit", func(d *tessel.Decision, _, _ int) error {
						kills("message")
						was.Record(d, 0)
						return nil
					})
					target := hit
					tell = tessel.Command(k, "tell", func(d *tessel.Decision, _, _ int) error { target.Tell(d, "s/k/b", 0); return nil })
					cfg.DataDir, cfg.Kinds = "", []kind.Hosted{k.Hosted()}
				}
				c := s.Found().Client()
				if deadly == "event" {
					s.Start("w0")
					_, _, err := hit.Send(t.Context(), c, "s/k/b", 0)
					require.NoError(t, err)
					s.Kill("w0")
				}
				for i := range 10 {
					s.Start(fmt.Sprint("w", i+1))
				}
				time.Sleep(time.Minute)                  // None is young.
				go tell.Send(t.Context(), c, "s/k/a", 0) //nolint:errcheck // The first kill may take its answer.
				time.Sleep(45 * time.Second)
				require.EqualValues(t, 1+limits.Trials, deaths.Load())
				s.Await("it to be set aside", warnsOf("set aside", "s/k/b"))
			})
		})
	}
}

func TestASubjectWaitsForAHostThatKnowsItsUnsettledAction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
		site.Adjust = func(cfg *node.Config) {
			switch name := cfg.Name; {
			case name == "w-old":
				cfg.DataDir, cfg.Kinds = "", []kind.Hosted{tessel.Define[int]("porch").Hosted()}
			case strings.HasPrefix(name, "w"):
				cfg.DataDir, cfg.Kinds = "", porches(t, tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
					if name == "w-first" {
						return nil, tessel.TryLater(errors.New("not yet"), 10*time.Second)
					}
					return nil, nil
				}})
			}
		}
		c := site.Found().Client()
		site.Start("w-first")
		receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
		require.NoError(t, err)
		time.Sleep(time.Second)
		site.Kill("w-first")
		site.Start("w-old")
		time.Sleep(15 * time.Second)
		site.Start("w-new")
		time.Sleep(15 * time.Second)
		owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: porch, Id: receipt.Commitments[0]})
		require.NoError(t, err)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, owed.State, owed.Wait)
	})
}

func TestStatusWarnsOfCommitmentsWhoseTargetHasLeftTheSettings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A URL that is not valid sends nothing.
		targets := map[string]builtin.Target{"crane": {}}
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
		site.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{builtin.Log(targets).Hosted()} }
		c := site.Found().Client()
		receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: "yard/log/a", Command: "append", Data: []byte(`{"commitments":[{"target":"crane"}]}`)})
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)

		targets = nil
		servers := site.Servers()
		site.Kill(servers...)
		site.Start(servers...)
		time.Sleep(2 * time.Minute)
		site.Await("a warning", warnsOf("cannot perform", "yard/log/a", `"crane"`))

		_, err = c.API().CancelCommitment(t.Context(), &tesselv1.CancelCommitmentRequest{Subject: "yard/log/a", Id: receipt.Commitments[0], By: "ann", Reason: "gone"})
		require.NoError(t, err)
		time.Sleep(35 * time.Second)
		require.Empty(t, site.AwaitHealth().Warnings)
	})
}
