package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestALeadersOwnMoveUndoesNoDecisionThatLandedBeforeIt(t *testing.T) {
	for name, decide := range map[string]func(*rig){
		"a takeover":  func(r *rig) { r.ok(r.ordered(&pb.Takeover{Epoch: 1, To: "s2"})) },
		"a hand-over": func(r *rig) { r.ok(r.handOver("s2")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA))
			wish, seen := moveUnder(0, "tractor"), shard.WhereaboutsOf(r.image(job).Authority)
			wish.GetPost().Seen = seen
			decide(r)
			r.refused(refusal.Moving, wish)
			r.idle(st.Takeover(&pb.Takeover{Subject: job, Epoch: 1, To: "tractor", Seen: seen}))

			wish.GetPost().Seen = shard.WhereaboutsOf(r.image(job).Authority)
			r.ok(wish)
			require.Len(t, r.inbox(job), 1)
		})
	}
}

func TestATakeoverCoversATractorThatDockedWithAnActionUnderWay(t *testing.T) {
	silent := []uint64{firstBoot}
	docked := func(t *testing.T) *rig {
		r := newRig(t)
		r.ok(r.begin(job, runC))
		r.ok(r.handOver("tractor"))
		r.ok(r.begin(job, firstBoot, plain("c"), st.Release("c")))
		r.ok(r.handOver(""))
		r.ok(r.begin(job, runA))
		return r
	}
	for name, epoch := range map[string]uint64{"for the tractor's epoch": 2, "for the server's": 3} {
		t.Run("it has stopped, "+name, func(t *testing.T) {
			r := docked(t)
			r.refused(refusal.WrongState, r.ordered(&pb.Takeover{Epoch: epoch, Stopped: true}))
			r.ok(r.ordered(&pb.Takeover{Epoch: epoch, Stopped: true, SilentRuns: silent}))
			require.Equal(t, inDoubt, r.commitment("c").State)
			require.Zero(t, r.image(job).QuietMs)
		})
	}
	t.Run("it is heard", func(t *testing.T) {
		r := docked(t)
		r.ok(r.ordered(&pb.Takeover{Epoch: 3}))
		require.Equal(t, open, r.commitment("c").State)
	})
	t.Run("it may still act", func(t *testing.T) {
		r := docked(t)
		r.refused(refusal.WrongState, r.ordered(&pb.Takeover{Epoch: 1, Stopped: true, SilentRuns: silent}))
		r.ok(r.ordered(&pb.Takeover{Epoch: 3, SilentRuns: silent}))
		require.Equal(t, inDoubt, r.commitment("c").State)
		require.NotZero(t, r.ok(r.begin(job, runB)).QuietMs)
		r.ok(r.ordered(&pb.Takeover{Epoch: 2, Stopped: true}))
		require.Zero(t, r.image(job).QuietMs)
	})
}

func TestACrowdedOutboxKeepsNoRejectedStepFromTheList(t *testing.T) {
	rebooted := func(r *rig, epoch uint64) *pb.Command {
		upload := r.upload(new(entry))
		e := sending(other, 1)
		e.Position, e.Epoch, e.Run, e.Begin = 20, epoch, secondBoot, &tesselv1.Begin{Host: hostOf(secondBoot)}
		upload.GetUpload().Entries[0] = pb.Encode(e)
		return upload
	}
	listed := func(r *rig, upload *pb.Command) bool {
		return r.apply(st.Batch(r.clock, r.wall, upload))[0].GetListed()
	}
	t.Run("a server holds the subject", func(t *testing.T) {
		r := tractorWithFullOutbox(t, other)
		r.ok(r.ordered(&pb.Takeover{Epoch: 1}))
		r.ok(r.begin(job, runA))
		require.True(t, listed(r, rebooted(r, 2)))
	})
	t.Run("the tractor holds it", func(t *testing.T) {
		r := tractorWithFullOutbox(t, other)
		upload := rebooted(r, 2)
		require.False(t, listed(r, upload), "one of the first release may have sent it behind one that waits")
		upload.GetUpload().AnchorsTruly = true
		require.True(t, listed(r, upload))
	})
}
