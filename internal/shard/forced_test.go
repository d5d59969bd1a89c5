package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// forced applies a command in a shard that has been forced once.
func (r *rig) forced(command *pb.Command) *pb.Result {
	batch := st.Batch(r.clock, r.wall, command)
	batch.Term, batch.Forcings = 1<<30, 1
	return r.apply(batch)[0]
}

func TestAForcedShardTakesNothingFromASenderThatHasNotHeardOfIt(t *testing.T) {
	r, unaware := newRig(t), mail(other, 1, 1)
	unaware.GetDeliver().ToForcings = new(uint64(0))
	require.True(t, refusal.Is(r.forced(unaware).Refusal, refusal.WrongState))
	require.NotNil(t, r.forced(mail(other, 1, 1)).Delivered, "an earlier release names no count")
}

func TestAMessageThatAnAbandonedStepMayHaveSentAwaitsARuling(t *testing.T) {
	for name, c := range map[string]struct {
		run, echoMS uint64
		records     bool
		held        bool
	}{
		"new work":                        {run: runA},
		"an echo":                         {run: runA, echoMS: 5, held: true},
		"an echo after a plain step":      {run: runA, echoMS: 5, records: true, held: true},
		"a tractor's step, uploaded anew": {run: firstBoot, held: true},
	} {
		for _, to := range []string{other, "abroad/job/a"} {
			t.Run(name+" to "+to, func(t *testing.T) {
				lost, survivor, receiver := newRig(t), newRig(t), newRig(t)
				lost.ok(lost.begin(job, c.run))
				survivor.ok(survivor.begin(job, c.run))
				messages := []*tesselv1.Message{{To: to, Command: "do"}}
				lost.ok(lost.step(job, &entry{Messages: messages}))
				receiver.ok(st.Deliver(lost.fronts()[0]))

				if c.records {
					require.Nil(t, survivor.forced(survivor.step(job, new(entry))).Refusal)
				}
				require.Nil(t, survivor.forced(survivor.step(job, &entry{Messages: messages, EchoMs: c.echoMS})).Refusal)
				receiver.ok(st.Deliver(survivor.fronts()[0]))
				require.Equal(t, c.held, len(receiver.inbox(to)) == 1)
			})
		}
	}
}
