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
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

const porch = "yard/porch/a"

// porches is a kind that owes a ring for each visit.
func porches(t *testing.T, performer tessel.Performer[int]) []kind.Hosted {
	porches := tessel.Define[int]("porch")
	ring := tessel.Action[int, int](porches, "ring", nil)
	tessel.Command(porches, "visit", func(d *tessel.Decision, _, _ int) error {
		ring.Owe(d, 1)
		return nil
	})
	bound, err := porches.Bind(ring.With(performer))
	require.NoError(t, err)
	return []kind.Hosted{bound.Hosted()}
}

// withBell founds a site whose subject porch owes a ring, and returns a way to read that commitment.
func withBell(t *testing.T, performer tessel.Performer[int]) (*nodetest.Site, func() *tesselv1.Commitment) {
	site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
	site.Adjust = func(cfg *node.Config) { cfg.Kinds = porches(t, performer) }
	c := site.Found().Client()
	receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
	require.NoError(t, err)
	return site, func() *tesselv1.Commitment {
		owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: porch, Id: receipt.Commitments[0]})
		require.NoError(t, err)
		return owed
	}
}

func TestAFailingTargetShowsInStatusAndInWhatWaitsForIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var mended atomic.Bool
		site, owed := withBell(t, tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
			if mended.Load() {
				return nil, nil
			}
			return nil, tessel.TryLater(errors.New("the bell is stuck"), 20*time.Second)
		}})
		status := site.Await("the breaker to show", func(status *tesselv1.SiteStatus) bool {
			return slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "porch/ring") && strings.Contains(w, "stuck") })
		})
		require.Empty(t, status.Problems, "a rolling restart would wait for the target")
		time.Sleep(time.Second)
		require.Equal(t, tesselv1.Wait_BREAKER, owed().Wait.GetCause())
		require.Contains(t, owed().Wait.Reason, "the bell is stuck")
		mended.Store(true)
		time.Sleep(21 * time.Second)
		require.Equal(t, tesselv1.CommitmentState_FULFILLED, owed().State)
		require.Nil(t, owed().Wait)
		require.Empty(t, site.AwaitHealth().Warnings)
	})
}

func TestASuccessorMakesNoCheckWhileItHearsTheHostThatIsAtWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var checks atomic.Int32
		site, owed := withBell(t, tessel.Performer[int]{
			System: "bell",
			Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
				time.Sleep(20 * time.Second)
				return nil, errors.New("no reply")
			},
			Check: func(context.Context, tessel.Call[int]) ([]byte, error) {
				checks.Add(1)
				return nil, nil
			},
		})
		_, err := site.Client().Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: porch, Reason: "a drill"})
		require.NoError(t, err)
		time.Sleep(15 * time.Second)
		require.Equal(t, tesselv1.CommitmentState_IN_DOUBT, owed().State)
		require.Zero(t, checks.Load())
		time.Sleep(time.Minute)
		require.Equal(t, tesselv1.Basis_LOOKUP, owed().Settlement.GetBasis())
	})
}

func TestAWorkerMakesNoCheckWhileAnotherWorkerIsAtWork(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, dies := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var checks atomic.Int32
			code := porches(t, tessel.Performer[int]{
				System: "bell",
				Do: func(ctx context.Context, _ tessel.Call[int]) ([]byte, error) {
					syncx.Sleep(ctx, 20*time.Second)
					return nil, ctx.Err()
				},
				Check: func(context.Context, tessel.Call[int]) ([]byte, error) {
					checks.Add(1)
					return nil, nil
				},
			})
			site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
			site.Adjust = func(cfg *node.Config) {
				if strings.HasPrefix(cfg.Name, "w") {
					cfg.DataDir, cfg.Kinds = "", code
				}
			}
			c := site.Found().Client()
			site.Start("w1")
			time.Sleep(time.Second)
			receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
			require.NoError(t, err)
			site.Start("w2")
			time.Sleep(time.Second)
			_, err = c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: porch, To: "w2", Reason: "a drill"})
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			require.Zero(t, checks.Load())

			basis := tesselv1.Basis_REPORT
			if dies {
				site.Kill("w1")
				basis = tesselv1.Basis_LOOKUP
			}
			time.Sleep(time.Minute)
			owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: porch, Id: receipt.Commitments[0]})
			require.NoError(t, err)
			require.Equal(t, basis, owed.Settlement.GetBasis())
		})
	}
}

func TestActionsGoOnWhileEveryFlushIsSlow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var rings atomic.Int32
		var disks []*fault.SlowDisk
		site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 5)
		site.Adjust = func(cfg *node.Config) {
			disk := fault.NewSlowDisk(cfg.Env.FS)
			cfg.Env.FS, disks = disk, append(disks, disk)
			cfg.Kinds = porches(t, tessel.Performer[int]{Do: func(context.Context, tessel.Call[int]) ([]byte, error) {
				rings.Add(1)
				return nil, nil
			}})
		}
		c := site.Found().Client()
		for _, disk := range disks {
			disk.SetStall(380 * time.Millisecond)
			defer disk.SetStall(0)
		}
		for i := range 10 {
			_, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: fmt.Sprint(porch, i), Command: "visit", Data: []byte("1")})
			require.NoError(t, err)
		}
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 10, rings.Load())
	})
}

func TestACheckAfterARepeatWaitsForTheHostOfAnEarlierCall(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, takeovers := range [][]string{{"yard1"}, {"yard2"}, {"yard2", "yard3"}} {
		synctest.Test(t, func(t *testing.T) {
			var calls, checks atomic.Int32
			porches := tessel.Define[int]("porch")
			ring := tessel.Action[int, int](porches, "ring", nil).Deduplicated(24 * time.Hour)
			tessel.Command(porches, "visit", func(d *tessel.Decision, _, n int) error {
				if n > 0 {
					ring.Owe(d, n)
				}
				return nil
			})
			bound, err := porches.Bind(ring.With(tessel.Performer[int]{
				System: "bell",
				Do: func(ctx context.Context, _ tessel.Call[int]) ([]byte, error) {
					if calls.Add(1) > 1 {
						return nil, tessel.Failed(errors.New("the first call is under way"))
					}
					syncx.Sleep(ctx, 50*time.Second)
					return nil, errors.New("no reply")
				},
				Check: func(context.Context, tessel.Call[int]) ([]byte, error) {
					checks.Add(1)
					return nil, nil
				},
			}))
			require.NoError(t, err)
			site := nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", 3)
			site.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{bound.Hosted()} }
			c := site.Found().Client()
			takeOver := func(to string) {
				_, err := c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: porch, To: to, Reason: "a drill"})
				require.NoError(t, err)
			}
			_, err = c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("0")})
			require.NoError(t, err)
			takeOver("yard1")
			receipt, err := c.Send(t.Context(), &tesselv1.SendRequest{Subject: porch, Command: "visit", Data: []byte("1")})
			require.NoError(t, err)
			time.Sleep(time.Second)
			for _, to := range takeovers {
				takeOver(to)
				time.Sleep(20 * time.Second)
			}
			require.Greater(t, calls.Load(), int32(1))
			require.Zero(t, checks.Load(), takeovers)
			time.Sleep(70 * time.Second)
			owed, err := c.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: porch, Id: receipt.Commitments[0]})
			require.NoError(t, err)
			require.Equal(t, tesselv1.Basis_LOOKUP, owed.Settlement.GetBasis())
		})
	}
}
