package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) send(to string, count, size int) *pb.Command {
	message := &tesselv1.Message{To: to, Command: "do", Data: bytes.Repeat([]byte("x"), size)}
	return r.step(job, &entry{Messages: slices.Repeat([]*tesselv1.Message{message}, count)})
}

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(r.send(other, 2, 1))
	require.NotEmpty(t, r.last.Outgoing)
	early := st.Deliver(r.fronts()[0])
	earlyAnswer := st.Delivered(r.ok(early).Delivered)
	r.ok(r.send(other, 1, 1))
	r.carry()
	r.ok(r.send(other, 1, 1))
	r.idle(early)
	r.idle(earlyAnswer)
	r.carry()
	var places []string
	for _, item := range r.inbox(other) {
		places = append(places, fmt.Sprint(item.GetMessage().Position, ".", item.GetMessage().Index))
	}
	require.Equal(t, []string{"2.0", "2.1", "3.0", "4.0"}, places)
	require.Empty(t, r.fronts())
}

func TestOutgoingPagesThroughBoundedFronts(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, keyed("c", other)))
	r.ok(r.send(other, 1000, 1))
	r.ok(r.send(other+"0", 1, 1))
	var seen []string
	for page, _ := r.Outgoing(nil, 1); len(page) > 0; page, _ = r.Outgoing(page[0], 1) {
		require.Len(t, page, 1)
		seen = append(seen, fmt.Sprintf("%s|%s|%d", page[0].GetKey(), page[0].GetTo(), len(page[0].OutboxItems)))
	}
	require.Equal(t, []string{other + "||1", "|" + other + "|256", "|" + other + "0|1"}, seen)
}

func TestAFullInboxTakesOnlyWhatTheRuntimeSends(t *testing.T) {
	r := newRig(t)
	moved(r)
	for i := range uint64(limits.InboxItems - limits.SenderItems) {
		r.ok(st.Queue(job, &tesselv1.RequestID{Name: "lane", Sequence: i + 1}, nil))
	}
	r.ok(r.send(job, limits.SenderItems+1, 0))
	for range limits.SenderItems/256 + 1 {
		r.carry()
	}
	require.Len(t, r.fronts()[0].OutboxItems, 1)
	r.refused(refusal.InboxFull, st.Deliver(r.fronts()[0]))
	require.Equal(t, tesselv1.Status_REFUSED, r.refused(refusal.InboxFull, st.Queue(job, id(1), nil)).Receipt.Status)
	r.ok(st.Wish(job, "c"))
	r.ok(st.Fence(runA, false))
	r.ok(r.step(job, &entry{Takes: limits.InboxItems}))
	r.carry()
	d := r.Query(st.Describe(job)).GetDescription()
	require.EqualValues(t, limits.InboxItems+2, d.InboxCount)
	require.Len(t, d.Inbox, 100)

	first := r.image(job).Inbox
	rest := r.Query(&pb.Query{Query: &pb.Query_Inbox{Inbox: &pb.ReadInbox{Subject: job, After: first.Items[len(first.Items)-1].Sequence}}}).GetInbox()
	require.True(t, first.More && !rest.More)
	require.EqualValues(t, d.InboxCount, len(first.Items)+len(rest.Items))
}

func TestAKeyHasOneHolderAtATime(t *testing.T) {
	r := newRig(t)
	claiming(r)
	winner := st.Deliver(r.fronts()[0])
	r.carry()
	r.ok(r.begin(other, runB, keyed("d", "k")))
	loser := st.Deliver(r.fronts()[0])
	r.carry()
	require.Equal(t, (&tesselv1.KeyVerdict{Commitment: "d", HolderSubject: job, HolderCommitment: "c", Unstarted: true}).String(), r.inbox(other)[0].GetVerdict().String())
	require.True(t, r.idle(winner).Delivered.Verdicts[0].Granted)

	r.ok(r.take(job, st.Grant("c"), st.Release("c"), st.HandBack("c"), st.Settle("c", cancelled, unstarted)))
	r.carry()
	require.False(t, r.idle(winner).Delivered.Verdicts[0].Granted, "a late claim took a key that was given up")
	require.False(t, r.idle(loser).Delivered.Verdicts[0].Granted, "a late claim took a key that it had lost")

	r.ok(r.change(job, keyed("e", "k")))
	r.carry()
	r.ok(r.take(other, st.Settle("d", cancelled, unstarted)))
	r.ok(r.take(job, st.Grant("e"), st.Release("e"), st.Settle("e", cancelled, byReport)))
	r.carry()
	r.ok(r.change(job, keyed("f", "k")))
	r.carry()
	r.ok(r.take(job, st.Grant("f"), st.Release("f"), st.Settle("f", fulfilled, byReport))) // A call that was refused has not used the key up.
	r.carry()
	r.ok(r.change(other, keyed("g", "k")))
	r.carry()
	require.Equal(t, "f", r.inbox(other)[0].GetVerdict().HolderCommitment, "a key whose action took effect is spent")
}

func bringing(id string, step *pb.Command) *pb.Command {
	step.GetStep().Granted = id
	return step
}

func TestAStepThatBringsItsGrantTakesTheClaimOffItsQueue(t *testing.T) {
	r := newRig(t)
	claiming(r)
	r.ok(r.change(job, keyed("d", "k")))
	front := r.fronts()[0]
	front.OutboxItems = front.OutboxItems[:1]
	answer := r.ok(st.Deliver(front)).Delivered
	r.refused(refusal.WrongState, r.change(job, st.Grant("c")))
	r.refused(refusal.WrongState, bringing("d", r.change(job, st.Grant("c"))))
	r.ok(bringing("c", r.change(job)))
	require.Len(t, r.fronts()[0].OutboxItems, 2, "a grant that is not recorded must still come")

	r.ok(bringing("c", r.change(job, st.Grant("c"), st.Release("c"))))
	require.Equal(t, "d", r.fronts()[0].OutboxItems[0].GetClaim())
	r.idle(st.Delivered(answer))
	r.carry()
	require.Empty(t, r.fronts())
	require.Equal(t, "c", r.inbox(job)[0].GetVerdict().HolderCommitment)
}

func TestAGrantThatIsAlsoInTheInboxTakesNoOtherParcelOffTheQueue(t *testing.T) {
	r := newRig(t)
	claiming(r)
	r.carry()
	r.ok(r.change(job, keyed("d", "k")))
	r.ok(bringing("c", r.change(job, st.Grant("c"), st.Settle("c", cancelled, unstarted))))
	require.Len(t, r.fronts()[0].OutboxItems, 2)
	r.refused(refusal.WrongState, bringing("c", r.change(job, st.Grant("c"))))
}

func TestAClaimLeavesOnlyWithItsVerdict(t *testing.T) {
	r := newRig(t)
	claiming(r)
	answer := r.ok(st.Deliver(r.fronts()[0])).Delivered
	bare := answer.CloneVT()
	bare.Verdicts = nil
	r.refused(refusal.Invalid, st.Delivered(bare))
	r.ok(st.Delivered(answer))
	r.ok(r.take(job, st.Grant("c")))
	r.idle(st.Delivered(answer))
}
