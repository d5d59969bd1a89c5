package shard_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

func TestWhatASubjectMayHaveWaiting(t *testing.T) {
	opens := func(e *entry, name string, data []byte) {
		e.Commitments = append(e.Commitments, st.Open(name, &tesselv1.Promise{Data: data}))
	}
	sets := func(e *entry, name string, data []byte) {
		e.Timers = append(e.Timers, &tesselv1.Timer{Name: name, Due: at(1), Data: data})
	}
	sends := func(e *entry, _ string, data []byte) {
		e.Messages = append(e.Messages, &tesselv1.Message{To: other, Data: data})
	}
	const large = 1<<19 - 100
	for name, c := range map[string]struct {
		add          func(*entry, string, []byte)
		items, bytes int
		// unknowable says that a tractor cannot tell how much is waiting.
		unknowable bool
	}{
		"commitments":      {opens, limits.Unsettled, 0, false},
		"commitment bytes": {opens, limits.UnsettledBytes / large, large, false},
		"timers":           {sets, limits.Timers, 0, false},
		"timer bytes":      {sets, limits.TimerBytes / large, large, false},
		"messages":         {sends, limits.OutboxItems, 0, true},
		"message bytes":    {sends, limits.OutboxBytes / large, large, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, added := newRig(t), 0
			more := func(count int) *pb.Command {
				e := new(entry)
				for range count {
					added++
					c.add(e, fmt.Sprintf("%06d", added), make([]byte, c.bytes))
				}
				return r.step(job, e)
			}
			r.ok(r.begin(job, runA))
			for added < c.items {
				r.ok(more(min(c.items-added, 1<<20/(c.bytes+20))))
			}
			r.refused(refusal.Overloaded, more(1))
			r.ok(r.handOver(""))
			r.ok(r.begin(job, firstBoot))
			require.Equal(t, c.unknowable, r.do(more(1)) == pb.Accepted)
		})
	}
}

// A worker that cannot be sent the image can never take the rulings that would shrink it.
func TestTheImageOfASubjectAtItsLimitsReachesAnyHost(t *testing.T) {
	const perStep = 200
	subject := job + strings.Repeat("x", limits.SubjectBytes-len(job))
	reason := strings.Repeat("港", limits.ReasonBytes/len("港"))
	promise := &tesselv1.Promise{Data: make([]byte, limits.UnsettledBytes/limits.Unsettled-10), Deadline: at(1)}
	r := newRig(t)
	r.ok(r.begin(subject, runA))
	for step := range limits.Unsettled / perStep {
		var list changes
		for i := range perStep {
			id := fmt.Sprintf("%064d", step*perStep+i)
			doubt, overdue := &st.Change{Id: id, Change: &tesselv1.CommitmentChange_Doubt{Doubt: reason}}, st.Overdue(id)
			overdue.HandlerFailure = reason
			list = append(list, st.Open(id, promise), st.Release(id), doubt, overdue)
		}
		r.ok(r.change(subject, list...))
	}

	image := r.image(subject)
	const absent = limits.SnapshotBytes + limits.TimerBytes + 2*limits.PageBytes // a snapshot, timers and an inbox
	require.Less(t, image.SizeVT()+absent, min(transport.MaxFrame, uplink.MaxCallBytes))
	require.Len(t, image.Commitments, limits.Unsettled)
	first, last := image.Commitments[0], image.Commitments[limits.Unsettled-1]
	require.Equal(t, []string{reason, reason}, []string{first.Doubt, first.HandlerFailure})
	require.Equal(t, strings.Repeat("港", 21), last.Doubt)
	asked := &tesselv1.GetCommitmentRequest{Subject: subject, Id: last.Id}
	require.Equal(t, reason, r.Query(&pb.Query{Query: &pb.Query_Commitment{Commitment: asked}}).GetCommitment().Doubt)
}

func TestSettlingMakesRoom(t *testing.T) {
	r := newRig(t)
	promise := &tesselv1.Promise{Data: make([]byte, limits.UnsettledBytes/3)}
	r.ok(r.begin(job, runA, st.Open("a", promise)))
	r.ok(r.change(job, st.Open("b", promise)))
	r.refused(refusal.Overloaded, r.change(job, st.Open("c", promise)))
	r.ok(r.change(job, st.Open("c", promise), st.Settle("a", cancelled, unstarted)))
}

func TestInboxBytes(t *testing.T) {
	r := newRig(t)
	data := make([]byte, limits.RequestBytes-100)
	for i := range uint64(limits.InboxBytes / limits.RequestBytes) {
		r.ok(st.Queue(job, &tesselv1.RequestID{Name: fmt.Sprint(i)}, data))
	}
	r.refused(refusal.InboxFull, st.Queue(job, id(100), data))
}

func TestMalformedCommands(t *testing.T) {
	r := newRig(t)
	released(r)
	hash, long := r.image(job).Hash, strings.Repeat("x", limits.NameBytes+1)
	step := func(e *entry) *pb.Command { return r.step(job, e) }
	raw := func(subject string, hash, entry []byte) *pb.Command {
		return &pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: subject, PreviousHash: hash, Entry: entry}}}
	}
	front := func(outboxItems ...*pb.OutboxItem) *pb.Command {
		return st.Deliver(&pb.OutboxItems{From: job, Destination: &pb.OutboxItems_To{To: other}, OutboxItems: outboxItems})
	}
	message := &pb.OutboxItem{Position: 1, Content: &pb.OutboxItem_Message{Message: &tesselv1.Message{}}}
	for code, commands := range map[refusal.Code][]*pb.Command{
		refusal.Invalid: {
			{}, raw("", nil, nil), raw(job, hash[:5], nil), raw(job, hash, []byte{0xff}), raw(job, hash, nil),
			r.begin("site/job/a\x00b", runA),
			step(&entry{Begin: &tesselv1.Begin{}}),
			r.step(other, &entry{Run: runA, Begin: &tesselv1.Begin{Host: hostOf(runB)}}),
			step(&entry{Events: []*tesselv1.Event{{Type: "\xff"}}}),
			step(&entry{Cause: &tesselv1.Cause{Command: "\xff"}}), step(&entry{Cause: &tesselv1.Cause{From: "\xff"}}),
			step(&entry{Cause: &tesselv1.Cause{Timer: "\xff"}}),
			step(&entry{Time: &timestamppb.Timestamp{Nanos: -1}}),
			step(&entry{Messages: []*tesselv1.Message{{To: "nobody"}}}),
			step(&entry{Timers: []*tesselv1.Timer{{Due: &timestamppb.Timestamp{Seconds: 1 << 62}}}}),
			r.handOver("no such/host"),
			r.change(job, &st.Change{Id: "c"}), r.change(job, plain("")), r.change(job, keyed("d", "a\x00b")),
			r.change(job, st.Settle("c", inDoubt, byReport)), r.change(job, st.Settle("c", fulfilled, unstarted)),
			st.Post(job, nil), st.Queue(job, nil, nil), st.Rule(job, "c", open),
			st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_RunEnded{RunEnded: &tesselv1.RunEnded{Run: runA}}}),
			st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: &tesselv1.Report{Commitment: "c"}}}),
			st.Post(job, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: &tesselv1.Ruling{Commitment: "c"}}}),
			st.Snapshot(job, nil), st.Fence(0, false), confirm(0, ""), st.Takeover(&pb.Takeover{}),
			front(), front(&pb.OutboxItem{Position: 1}), front(message, message), st.Delivered(&pb.Delivered{From: job}),
		},
		refusal.TooLarge: {
			step(&entry{Events: []*tesselv1.Event{{Data: make([]byte, limits.EntryBytes)}}}),
			step(&entry{Events: []*tesselv1.Event{{Type: long}}}),
			step(&entry{Timers: []*tesselv1.Timer{{Due: at(1), Data: make([]byte, limits.TimerBytes)}}}),
			r.change(job, keyed("d", long)),
			st.Queue(job, id(0), make([]byte, limits.RequestBytes+1)),
			st.Snapshot(job, &tesselv1.Snapshot{Position: 1, Data: make([]byte, limits.SnapshotBytes+1)}),
		},
	} {
		for _, command := range commands {
			r.refused(code, command)
		}
	}
}

func TestAnUnknownFormatStopsTheMachine(t *testing.T) {
	r := newRig(t)
	_, err := r.machine.Apply(r.tables, []*pb.Batch{{Format: shard.BatchFormat + 1}}, 0)
	require.ErrorContains(t, err, fmt.Sprint("format ", shard.BatchFormat+1))
}

type unreadable struct{ *memory }

var errDisk = errors.New("the disk failed")

func (unreadable) Get([]byte) ([]byte, bool, error) { return nil, false, errDisk }

func TestBadTablesGiveErrorsAndNoAnswers(t *testing.T) {
	r := newRig(t)
	released(r)
	_, err := shard.Query(unreadable{r.tables}, st.Load(job))
	require.ErrorIs(t, err, errDisk)
	_, err = r.machine.Apply(unreadable{r.tables}, []*pb.Batch{st.Batch(0, 0, r.begin(other, runA))}, 0)
	require.ErrorIs(t, err, errDisk)

	r.tables.journals[job] = r.tables.journals[job][1:]
	_, err = shard.Query(r.tables, st.Load(job))
	require.ErrorIs(t, err, shard.ErrDamaged)
}
