package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// mail delivers a sender's messages, each of which has its own position, to job.
func mail(from string, first, count uint64) *pb.Command {
	front := &pb.OutboxItems{From: from, Destination: &pb.OutboxItems_To{To: job}}
	for i := range count {
		front.OutboxItems = append(front.OutboxItems, &pb.OutboxItem{Position: first + i, Content: &pb.OutboxItem_Message{Message: &tesselv1.Message{Command: "do"}}})
	}
	return st.Deliver(front)
}

// park is a step that fails on the first item of job's inbox.
func (r *rig) park() *pb.Command { return r.parkFor(refusal.New(refusal.HandlerFailed, "a bug")) }

func (r *rig) parkFor(failure *tesselv1.Refusal) *pb.Command {
	first := r.inbox(job)[0]
	parking := &tesselv1.Parking{Cause: &tesselv1.Cause{Command: "do"}, Failure: failure}
	return r.step(job, &entry{Takes: first.Sequence, EchoMs: first.EchoMs, Parked: parking})
}

func unpark(u *pb.Unpark) *pb.Command { return &pb.Command{Command: &pb.Command_Unpark{Unpark: u}} }

func discard(id uint64) *pb.Command {
	return unpark(&pb.Unpark{Subject: job, Id: id, Discard: refusal.New(refusal.Discarded, "by ann")})
}

// parked reads the shard's listing in small pages.
func (r *rig) parked() (all []*tesselv1.Parked) {
	for ask := (&tesselv1.ListParkedRequest{Limit: 7}); ; {
		page := r.Query(&pb.Query{Query: &pb.Query_Parked{Parked: ask}}).GetParked()
		all, ask.PageToken = append(all, page.Parked...), page.NextPageToken
		if ask.PageToken == "" {
			return all
		}
	}
}

func TestEveryMessageIsUsedUpOnceAndInOrderWhateverIsParked(t *testing.T) {
	for seed := range uint64(40) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		run, sent, decided, discarded := uint64(1), map[string]uint64{}, map[string][]uint64{}, map[string][]uint64{}
		r.ok(r.begin(job, run))
		takeFirst := func() {
			item, into := r.inbox(job)[0], decided
			if item.Discard != nil {
				into = discarded
			}
			into[item.GetMessage().From] = append(into[item.GetMessage().From], item.GetMessage().Position)
			r.ok(r.take(job))
		}
		for range 300 {
			switch choice, inbox, parked := random.IntN(20), r.inbox(job), r.parked(); {
			case choice < 4:
				from, count := fmt.Sprint("site/from/", random.IntN(3)), 1+random.Uint64N(3)
				r.ok(mail(from, sent[from]+1, count))
				r.idle(mail(from, sent[from]+1, count))
				sent[from] += count
			case choice < 8 && len(inbox) > 0 && inbox[0].Discard == nil:
				r.ok(r.park())
			case choice < 14 && len(inbox) > 0:
				takeFirst()
			case choice < 16 && len(parked) > 0:
				r.ok(discard(parked[random.IntN(len(parked))].Id))
			case choice == 16:
				r.ok(unpark(&pb.Unpark{Subject: job}))
			case choice == 17:
				r.ok(st.Fence(run, true))
				run++
				r.reopen()
				r.ok(r.begin(job, run))
			default:
				r.clock += random.Uint64N(3000)
				r.tick()
			}
			stalled, err := shard.Stalled(r.tables, time.UnixMilli(0))
			require.NoError(t, err)
			require.Len(t, r.parked(), int(stalled.Parked), "seed %d", seed)
		}
		r.clock += 600_000
		for r.tick(); len(r.inbox(job)) > 0; {
			takeFirst()
		}
		require.Empty(t, r.parked(), "seed %d", seed)
		for from, count := range sent {
			require.True(t, slices.IsSorted(decided[from]), "seed %d: %v", seed, decided[from])
			all := slices.Sorted(slices.Values(slices.Concat(decided[from], discarded[from])))
			require.Len(t, all, int(count), "seed %d", seed)
			require.Len(t, slices.Compact(all), int(count), "seed %d", seed)
		}
	}
}

func TestOneSenderCannotFillAnInbox(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	require.EqualValues(t, limits.SenderItems, r.ok(mail(other, 1, limits.InboxItems)).Delivered.Position)
	r.refused(refusal.InboxFull, mail(other, limits.SenderItems+1, 1))
	r.ok(mail("site/job/3", 1, 1))

	r.ok(r.park())
	require.Len(t, r.inbox(job), 1)
	r.refused(refusal.InboxFull, mail(other, limits.SenderItems+1, 1))
	r.ok(r.park())
	require.EqualValues(t, limits.BehindItems, r.ok(mail("site/job/3", 2, limits.InboxItems)).Delivered.Position)
	require.Equal(t, tesselv1.Status_QUEUED, r.ok(st.Queue(job, id(1), nil)).Receipt.Status)
	require.Len(t, r.inbox(job), 1)
}

func TestOnlyWhatCanComeBackIsParked(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA, plain("c")))
	r.ok(st.Wish(job, "c"))
	r.refused(refusal.WrongState, r.park())
	r.refused(refusal.Invalid, r.step(job, &entry{Parked: new(tesselv1.Parking)}))
	r.refused(refusal.NotFound, discard(1))
	r.refused(refusal.NotFound, unpark(&pb.Unpark{Subject: other}))
}

func TestALateDiscardDoesNothing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(mail(other, 1, 1))
	r.ok(r.park())
	late := discard(1)
	late.GetUnpark().Validity = &pb.Validity{FromMs: 1, UntilMs: 100}
	r.clock = 101
	r.refused(refusal.Unavailable, late)
}

func TestAParkedMessageIsAnEchoAfterARestore(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(mail(other, 1, 2))
	r.ok(r.park())
	r.apply(&pb.Batch{Format: shard.BatchFormat, Restore: &pb.Restoration{UntilUnixMs: 60_000}})
	r.ok(r.begin(job, runB))
	for range 2 {
		r.refused(refusal.WrongState, r.take(job))
		r.ok(r.step(job, &entry{Takes: r.inbox(job)[0].Sequence, EchoMs: 60_000}))
	}
	require.Empty(t, r.parked())
}

func TestAParkedMessageWaitsWhileATractorOfTheFirstReleaseHoldsItsSubject(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.ok(mail(other, 1, 1))
	r.ok(r.park())
	r.ok(r.handOver("tractor"))
	r.ok(r.step(job, &entry{Run: firstBoot, Begin: &tesselv1.Begin{Host: &tesselv1.Host{Name: "tractor", Class: tesselv1.HostClass_TRACTOR, Boot: firstBoot}}}))
	r.clock += 3600_000
	r.tick()
	require.Empty(t, r.inbox(job))
	r.refused(refusal.WrongState, discard(1))
	r.ok(r.handOver(""))
	require.Len(t, r.inbox(job), 1)
}

func TestQueuedRequestsThatFailShutOutNoMessages(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	queue := func(i int) *pb.Command {
		return st.Queue(job, &tesselv1.RequestID{Name: fmt.Sprint(i)}, make([]byte, limits.RequestBytes))
	}
	for i := 0; r.do(queue(i)).Verdict == pb.Verdict_ACCEPTED; i++ {
		r.ok(r.park())
	}
	r.refused(refusal.InboxFull, queue(-1))
	large := mail(other, 1, 1)
	large.GetDeliver().OutboxItems[0].GetMessage().Data = make([]byte, limits.RequestBytes)
	r.ok(large)
	toTractor := queue(-1)
	toTractor.GetPost().Item.Refusable = true
	r.ok(toTractor)
}
