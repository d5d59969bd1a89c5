package host_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// board makes a node act as a tractor's host does, with the site's shard in place of a mirror.
type board struct {
	host.Cluster
	full atomic.Bool
}

var _ host.Provisional = new(board)

func (b *board) carries(config *host.Config) { b.Cluster, config.Cluster = config.Cluster, b }

func (b *board) SpoolFull() bool                                     { return b.full.Load() }
func (*board) MayRelease() bool                                      { return true }
func (*board) MoveWaits() bool                                       { return false }
func (*board) AwaitStart(context.Context, *tesselv1.Commitment) bool { return true }
func (*board) AwaitPrior(context.Context, string) bool               { return true }
func (*board) AwaitFlush(context.Context, uint64) bool               { return true }
func (*board) MayExpire(*tesselv1.Commitment) bool                   { return true }
func (*board) AwaitsTime(time.Duration)                              {}
func (*board) PutOffHandlers() []string                              { return nil }
func (*board) Linked() bool                                          { return false }
func (*board) Undated() *tesselv1.Uptime                             { return nil }
func (*board) Age(*tesselv1.Uptime) (time.Duration, bool)            { return 0, false }
func (*board) SiteTime() time.Time                                   { return time.Now() }
func (*board) Confirm(context.Context, *pb.Confirm) *pb.Result       { return pb.Accepted }
func (*board) ResumesReplay() bool                                   { return false }
func (*board) Deciding(pb.TrialInput, uint64) *tesselv1.Refusal      { return nil }
func (*board) Decided()                                              {}
func (*board) Encoding() *tesselv1.Refusal                           { return nil }
func (*board) Encoded()                                              {}
func (*board) Rebuilding(uint64) *tesselv1.Refusal                   { return nil }
func (*board) Rebuilt()                                              {}
func (*board) Calling(uint64)                                        {}
func (*board) Called(uint64, bool)                                   {}
func (*board) RestOfCall(uint64, uint32) (uint32, time.Duration)     { return 0, 0 }
func (*board) KeepWait(string, time.Time)                            {}
func (*board) EarlierWait(string) (time.Time, bool)                  { return time.Time{}, false }

func TestATimerThatWaitsForRoomInTheSpoolHoldsUpNoDeadline(t *testing.T) {
	run(t, func(t *testing.T, s *site) {
		spool := new(board)
		s.crane.busy.shut()
		s.start("t", spool.carries).save(box, script{
			Timers: []*tesselv1.Timer{timer("tick", time.Second, script{Note: "tick"})},
			Opens:  []*tesselv1.Promise{{Action: "lift", Deadline: in(2 * time.Second)}},
		})
		s.chosen.Store(nil) // So it hears nothing of its inbox.
		spool.full.Store(true)
		pass(2*time.Second + 100*time.Millisecond)
		require.Equal(t, []string{"overdue"}, s.notes(box))
		spool.full.Store(false)
		pass(2 * time.Second)
		require.Equal(t, []string{"overdue", "tick late"}, s.notes(box))
	})
}
