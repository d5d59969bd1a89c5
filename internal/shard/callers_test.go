package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func queueFrom(caller uint64, n, size int) *pb.Command {
	post := st.Queue(job, &tesselv1.RequestID{Name: fmt.Sprint(caller, "-", n)}, make([]byte, size))
	post.GetPost().Item.GetRequest().Caller = caller
	return post
}

// fillShare queues a caller's requests, each with an id of its own, and says how many found room.
func (r *rig) fillShare(caller uint64, size int) (queued int) {
	for r.do(queueFrom(caller, queued, size)).Verdict == pb.Verdict_ACCEPTED {
		queued++
	}
	r.refused(refusal.InboxFull, queueFrom(caller, queued, size))
	return queued
}

// answerFirst is the step that uses up the request at the front of the inbox.
func (r *rig) answerFirst() *pb.Command {
	item := r.inbox(job)[0]
	request := item.GetRequest()
	handled := &tesselv1.Handled{Id: request.Id, Digest: chain.Digest(job, request.Command, request.Data), Refusal: item.Discard}
	return r.step(job, &entry{Takes: item.Sequence, Request: handled})
}

func TestCallersShutOutNeitherEachOtherNorMessages(t *testing.T) {
	const large = limits.RequestBytes - 1<<10
	for size, want := range map[int]struct{ share, all, callers int }{
		0:     {limits.SenderItems, limits.QueuedItems, 9},
		large: {limits.SenderBytes / large, limits.QueuedBytes / large, 3},
	} {
		r := newRig(t)
		r.ok(r.begin(job, runA))
		require.Equal(t, want.share, r.fillShare(1, size))
		require.Equal(t, tesselv1.Status_QUEUED, r.ok(queueFrom(1, 0, size)).Receipt.Status, "a retry needs no room")
		all := want.share
		for caller := 2; caller <= want.callers; caller++ {
			queued := r.fillShare(uint64(caller), size)
			require.Positive(t, queued, "caller %d", caller)
			all += queued
		}
		require.Equal(t, want.all, all)
		require.Zero(t, r.fillShare(100, size))
		message := mail(other, 1, 1)
		message.GetDeliver().OutboxItems[0].GetMessage().Data = make([]byte, size)
		r.ok(message)
	}
}

func TestACallersShareCountsWhatIsParkedOnceAndComesBack(t *testing.T) {
	const large = limits.RequestBytes - 1<<10
	r := newRig(t)
	r.ok(r.begin(job, runA))
	share := r.fillShare(1, large)
	for range share {
		r.ok(r.park())
	}
	r.refused(refusal.InboxFull, queueFrom(1, -1, large))
	r.ok(queueFrom(2, 0, large))
	r.ok(r.answerFirst())

	r.ok(discard(r.parked()[0].Id))
	r.ok(unpark(&pb.Unpark{Subject: job}))
	r.tick()
	r.ok(r.answerFirst())
	r.ok(queueFrom(1, -1, large))
	r.refused(refusal.InboxFull, queueFrom(1, -2, large))

	for r.tick(); len(r.inbox(job)) > 0; r.tick() {
		r.ok(r.answerFirst())
	}
	require.Empty(t, r.parked())
	for n := range share {
		r.ok(queueFrom(1, 100+n, large))
	}
	r.refused(refusal.InboxFull, queueFrom(1, -2, large))
}

func TestALogOfVersion3LetsTwoCallersFillTheRoomAsItDid(t *testing.T) {
	const large = limits.RequestBytes - 1<<10
	r := newRig(t)
	var posts []*pb.Command
	for n := range limits.QueuedBytes / large {
		posts = append(posts, queueFrom(uint64(1+n/(limits.SenderBytes/large)), n, large))
	}
	batch := st.Batch(0, 0, posts...)
	batch.Format = 3
	r.apply(batch)
	require.Zero(t, r.fillShare(3, large))
}
