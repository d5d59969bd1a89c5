package edge_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

func TestATractorMakesNoCheckWhileAServerIsAtWork(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("the server dies: ", dies), func(t *testing.T) {
			inYard(t, 73, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				tr.dock()
				tr.awaitAshore()
				y.crane.set(func() { y.crane.slow["job"] = true })
				job := tr.call("job", &tesselv1.Call{Target: "crane", Data: []byte("job")}).Commitments[0]
				y.await("the job starts", func() bool { return y.crane.started("job") == 1 })
				server := tr.describe().Holder.Name
				tr.undock()
				tr.awaitHolding()
				for _, change := range []func(a, b string){y.Net.CutBoth, y.Net.HealBoth} { // Its run is fenced meanwhile.
					for _, other := range y.Servers() {
						change(server, other)
					}
					time.Sleep(5 * time.Second)
				}
				y.crane.set(func() { y.crane.answers = true })
				time.Sleep(time.Minute)
				require.Equal(t, inDoubt, tr.commitment(job).State, "no check was made")

				basis := tesselv1.Basis_REPORT
				if dies {
					y.Kill(server)
					basis = tesselv1.Basis_LOOKUP
				} else {
					y.crane.set(func() { y.crane.slow["job"] = false })
				}
				require.Equal(t, basis, tr.awaitState(job, fulfilled).Settlement.Basis)
			})
		})
	}
}

func TestATractorStartsNothingWhoseCancelWasSavedWhileItWasOffline(t *testing.T) {
	t.Run("by default", func(t *testing.T) { cancelWhileOffline(t, kind.Limits{}) })
	t.Run("all at once", func(t *testing.T) { cancelWhileOffline(t, kind.Limits{MinCalls: 256}) })
}

func cancelWhileOffline(t *testing.T, bounds kind.Limits) {
	inYard(t, 74, func(t *testing.T, y *yard) {
		hosted := y.kinds()[0]
		hosted.Limits["crane"] = bounds
		tr := y.park("t1").startWith(hosted).awaitHolding()
		// A subject has so many actions under way at most, so the last waits unreleased.
		y.crane.set(func() { y.crane.slow["slow"], y.crane.slow["first"] = true, true })
		calls := slices.Repeat([]*tesselv1.Call{{Target: "crane", Data: []byte("slow")}}, 256)
		calls[0] = &tesselv1.Call{Target: "crane", Data: []byte("first")}
		job := tr.record(tesselv1.Status_SAVED, "jobs", append(calls, &tesselv1.Call{Target: "crane", Data: []byte("job")})...).Commitments[256]
		y.await("the others start", func() bool { return y.crane.started("slow")+y.crane.started("first") == 256 })
		tr.goOffline()
		for i := range 28 { // Several pages, which leave little to upload.
			data := []byte(`{"events":[{"type":"small"}]}` + strings.Repeat(" ", 250<<10))
			_, err := y.client.Send(y.ctx, &tesselv1.SendRequest{Subject: tr.subject, Command: "append", Data: data, RequestId: fmt.Sprint(i), QueueSeconds: 600})
			require.NoError(t, err)
		}
		_, err := y.client.API().CancelCommitment(y.ctx, &tesselv1.CancelCommitmentRequest{Subject: tr.subject, Id: job, By: "ann", Reason: "the wrong box"})
		require.NoError(t, err)
		require.Nil(t, tr.commitment(job).Release)
		for _, server := range y.Servers() {
			y.Net.SetDelay(server, tr.machine, 200*time.Millisecond)
		}
		tr.heal()
		y.await("the tractor is online", func() bool { return tr.Status().Online })
		y.crane.set(func() { y.crane.slow["first"] = false })
		y.await("the job is settled", func() bool { return tr.commitment(job).State.Settled() })
		require.Zero(t, y.crane.started("job"))
	})
}

// ahead is a wall clock that is a day fast.
type ahead struct{ env.Clock }

func (c ahead) Now() time.Time { return c.Clock.Now().Add(24 * time.Hour) }

func TestATractorsWrongClockMakesNoCommitmentOverdue(t *testing.T) {
	inYard(t, 75, func(t *testing.T, y *yard) {
		tr := y.park("t1")
		cfg := tr.config()
		cfg.Env.Clock = ahead{cfg.Env.Clock}
		var err error
		tr.Tractor, err = edge.Start(cfg)
		require.NoError(t, err)
		tr.awaitHolding()
		call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(time.Now().Add(time.Hour))}
		require.False(t, tr.awaitState(tr.call("job", call).Commitments[0], fulfilled).Overdue)
	})
}

func TestADeadlineThatATractorMissesOfflineIsFlagged(t *testing.T) {
	for _, inbox := range []string{"never used", "last used before it was off"} {
		t.Run(inbox, func(t *testing.T) {
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.tractor("t1")
				if inbox != "never used" {
					tr.call("through the site")
					tr.kill()
					time.Sleep(time.Minute)
					tr.start().awaitHolding()
				}
				y.crane.set(func() { y.crane.early["job"] = true })
				call := &tesselv1.Call{Target: "crane", Data: []byte("job"), Deadline: timestamppb.New(time.Now().Add(10 * time.Second))}
				id := tr.record(saved, "job", call).Commitments[0]
				y.await("the release is saved", func() bool { return tr.commitment(id).GetRelease() != nil })
				tr.awaitHolding().goOffline()
				time.Sleep(20 * time.Second)
				y.crane.set(func() { y.crane.early["job"] = false })
				time.Sleep(5 * time.Second)
				tr.heal()
				require.True(t, tr.awaitState(id, fulfilled).Overdue)
			})
		})
	}
}

// busyOnce asks for a wait at its first call.
type busyOnce struct {
	*crane
	calledAt chan time.Time
	asked    *atomic.Bool
}

func (b busyOnce) Do(ctx context.Context, c *tesselv1.Commitment) kind.Result {
	if b.calledAt <- time.Now(); !b.asked.Swap(true) {
		return kind.Result{Ending: kind.NotSent, RetryAfter: 20 * time.Second}
	}
	return b.crane.Do(ctx, c)
}

func TestATargetsWaitHoldsAcrossAMoveThoughTheTractorsClockIsWrong(t *testing.T) {
	for _, move := range []string{"dock", "undock"} {
		t.Run(move, func(t *testing.T) {
			var target busyOnce
			kinds := func(y *yard) []kind.Hosted {
				kinds := y.kinds()
				kinds[0].Performers["crane"] = target
				return kinds
			}
			inYard(t, 1, func(t *testing.T, y *yard) {
				tr := y.park("t1")
				cfg := tr.config()
				cfg.Env.Clock, cfg.Kinds = ahead{cfg.Env.Clock}, kinds(y)
				var err error
				tr.Tractor, err = edge.Start(cfg)
				require.NoError(t, err)
				then := tr.awaitHolding().dock
				if move == "undock" {
					tr.dock()
					tr.awaitAshore()
					then = tr.undock
				}
				id := tr.promise(saved, "job")
				first := <-target.calledAt
				time.Sleep(2 * time.Second)
				then()
				tr.awaitState(id, fulfilled)
				require.InDelta(t, 22, (<-target.calledAt).Sub(first).Seconds(), 2.1)
			}, func(y *yard) {
				target = busyOnce{y.crane, make(chan time.Time, 10), new(atomic.Bool)}
				y.Adjust = func(cfg *node.Config) { cfg.Kinds, cfg.Shards = kinds(y), 1 }
			})
		})
	}
}
