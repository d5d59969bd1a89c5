package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func (r *rig) upload(e *entry) *pb.Command {
	step := r.step(job, e).GetStep()
	return &pb.Command{Command: &pb.Command_Upload{Upload: &pb.Upload{Subject: job, PreviousHash: step.PreviousHash, Entries: [][]byte{step.Entry}, Anchored: true}}}
}

func sending(to string, count int) *entry {
	e := new(entry)
	for range count {
		e.Messages = append(e.Messages, &tesselv1.Message{To: to, Command: "c"})
	}
	return e
}

func tractorWithFullOutbox(t *testing.T, to string) *rig {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	for range 10 {
		r.ok(r.upload(sending(to, limits.OutboxItems/10)))
	}
	return r
}

func TestAnUploadWaitsForRoomInTheOutboxAndIsNotRejected(t *testing.T) {
	r := tractorWithFullOutbox(t, other)
	r.ok(r.upload(new(entry)))
	held := r.expect(pb.Verdict_REFUSED, r.upload(sending(other, 1)))
	require.True(t, held.HeldBack)
	require.False(t, held.Listed)

	overtaking := r.upload(new(entry))
	overtaking.GetUpload().Entries[0] = pb.Encode(&entry{Position: 14, Epoch: 1, Run: firstBoot})
	require.False(t, r.expect(pb.Verdict_BROKEN_CHAIN, overtaking).Listed)

	r.carry()
	r.ok(r.upload(sending(other, 1)))
}

func TestAnUploadIsNotHeldBackWhileOnlyItCanMakeRoomInItsInbox(t *testing.T) {
	for name, c := range map[string]struct {
		to   string
		fill func(*rig)
	}{
		"for its own messages": {job, func(r *rig) {
			for range limits.SenderItems/256 + 1 {
				r.carry()
			}
			r.ok(r.upload(sending(job, limits.SenderItems)))
		}},
		"for replies": {other, func(r *rig) { r.ok(mail(other, 1, limits.SenderItems)) }},
		"for replies behind a parked one": {other, func(r *rig) {
			r.ok(mail(other, 1, limits.BehindItems))
			r.ok(r.park())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tractorWithFullOutbox(t, c.to)
			require.True(t, r.expect(pb.Verdict_REFUSED, r.upload(sending(other, 1))).HeldBack)
			c.fill(r)
			r.ok(r.upload(sending(other, 1)))
		})
	}
}

func TestTheFirstRulesHoldNoUploadBack(t *testing.T) {
	r := tractorWithFullOutbox(t, other)
	batch := st.Batch(r.clock, r.wall, r.upload(sending(other, 1)))
	batch.Format = shard.FirstFormat
	require.Equal(t, pb.Accepted, r.apply(batch)[0])
}
