package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/knownbug"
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

// afterLostChain returns a receiver's inbox. A tractor's request "lost" had told it something, and was abandoned.
// The tractor has then taken its subject up again, and handled another request.
func afterLostChain(t *testing.T, request string) []*tesselv1.InboxItem {
	const afterRejection = secondBoot + 1
	lost, survivor, receiver := newRig(t), newRig(t), newRig(t)
	anew := func(r *rig, run uint64) *pb.Command {
		return r.step(job, &entry{Run: run, Epoch: 2, Begin: &tesselv1.Begin{Host: hostOf(firstBoot)}})
	}
	tell := func(r *rig, command string) *pb.Command {
		handled := &tesselv1.Handled{Id: &tesselv1.RequestID{Name: command}, Digest: chain.Digest(job, command, nil)}
		return r.step(job, &entry{Request: handled, Messages: []*tesselv1.Message{{To: other, Command: command}}})
	}
	lost.ok(lost.begin(job, firstBoot))
	survivor.ok(survivor.begin(job, firstBoot))
	lost.ok(anew(lost, secondBoot))
	lost.ok(tell(lost, "lost"))
	receiver.ok(st.Deliver(lost.fronts()[0]))

	require.Equal(t, pb.Verdict_ACCEPTED, survivor.forced(anew(survivor, afterRejection)).Verdict)
	require.Equal(t, pb.Verdict_ACCEPTED, survivor.forced(tell(survivor, request)).Verdict)
	receiver.ok(st.Deliver(survivor.fronts()[0]))
	return receiver.inbox(other)
}

func TestATractorsNewMessageAfterItsLostStepsWereRejectedIsNotHeld(t *testing.T) {
	knownbug.Expect(t, "it is parked as a repeat")
	require.Len(t, afterLostChain(t, "new"), 2, "it is parked as a repeat")
}

func TestTheMessageOfAnAbandonedRequestThatATractorRunsAgainIsHeld(t *testing.T) {
	require.Len(t, afterLostChain(t, "lost"), 1)
}
