package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestATrialInWhichTheInboxMovedOnIsExcusedAfterALeap(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	forced := st.Batch(r.clock, r.wall, mail(other, 1, 1), mail(other, 2, 1))
	forced.Term = 1 << 60
	r.apply(forced)
	trial := func(id uint64) *pb.Command {
		begun := &pb.Trial{Subject: job, Input: pb.TrialInput_INBOX_INPUT, Stage: pb.TrialStage_TRIAL_BEGUN, Id: id, Count: 1}
		return &pb.Command{Command: &pb.Command_Trial{Trial: begun}}
	}
	r.ok(trial(1))
	r.ok(r.take(job))
	require.Len(t, r.inbox(job), 1)
	r.ok(trial(2))
}
