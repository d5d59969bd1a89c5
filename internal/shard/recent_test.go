package shard_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// follower applies a rig's log, and notes the tables in which it sets rows about mail, timers and alarms.
type follower struct {
	*rig
	tables  *watched
	machine *shard.Machine
	applied int
}

func newFollower(t *testing.T) *follower {
	f := &follower{rig: newRig(t), tables: &watched{memory: newMemory()}}
	var err error
	f.machine, err = shard.Open(f.tables)
	require.NoError(t, err)
	f.ok(f.begin(job, runA))
	f.ok(f.begin(other, runA))
	return f
}

func (f *follower) catchUp() string {
	_, err := f.machine.ApplyDeferring(f.tables, decodeBatches(f, f.log[f.applied:]), 1<<20)
	require.NoError(f, err)
	require.Equal(f, f.rig.machine.RunningSum(), f.machine.RunningSum())
	set := slices.DeleteFunc(slices.Sorted(slices.Values(f.tables.set)), func(table byte) bool { return strings.IndexByte("ADGafiqtwx", table) < 0 })
	f.applied, f.tables.set = len(f.log), nil
	return string(set)
}

func (f *follower) writeBack(scope shard.Scope) string {
	require.NoError(f, f.machine.WriteBack(f.tables, scope))
	f.tick()
	return f.catchUp()
}

func (f *follower) send() {
	f.ok(f.step(job, &entry{Messages: []*tesselv1.Message{{To: other, Command: "do"}}}))
}

func (f *follower) passOn() {
	front, err := shard.Front(f.rig.tables, shard.Queue{From: job, To: other})
	require.NoError(f, err)
	f.ok(st.Delivered(f.ok(st.Deliver(front)).Delivered))
	f.takeFirst(other)
}

func (f *follower) takeFirst(subject string) {
	f.ok(f.step(subject, &entry{Takes: f.image(subject).Inbox.Items[0].Sequence}))
}

func TestMessagesThatAreTakenSoonLeaveOnlyTheirMarks(t *testing.T) {
	f := newFollower(t)
	for range 3 {
		f.send()
		f.passOn()
	}
	require.Empty(t, f.catchUp())
	require.Equal(t, "Gf", f.writeBack(shard.Everything))
}

func TestATimerAndADeadlineThatEndSoonAreNeverWritten(t *testing.T) {
	f := newFollower(t)
	at := func(ms int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(f.wall + ms)) }
	id := f.newID(job, "c")
	f.ok(f.change(job, st.Open(id, &tesselv1.Promise{Action: "act", Deadline: at(900)}), st.Release(id)))
	f.ok(f.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "soon", Due: at(5), Command: "do"}}}))
	require.Empty(t, f.catchUp())
	due, _ := f.machine.NextDue()
	require.Equal(t, f.wall+5, due)
	f.wall += 5
	f.tick()
	f.takeFirst(job)
	f.ok(f.change(job, fulfil(id)))
	require.Empty(t, f.catchUp())
	_, anyDue := f.machine.NextDue()
	require.False(t, anyDue)
	require.Empty(t, f.writeBack(shard.Everything))
}

func TestRowsThatStayAreWrittenInTheEnd(t *testing.T) {
	f := newFollower(t)
	f.send()
	require.Empty(t, f.catchUp())
	f.clock += 2000
	f.tick()
	require.Equal(t, "qx", f.catchUp())
}

func TestABacklogOfOneSubjectIsLeftToTheTables(t *testing.T) {
	f := newFollower(t)
	for i := range 100 {
		f.ok(f.step(job, &entry{Timers: []*tesselv1.Timer{{Name: fmt.Sprint(i), Due: timestamppb.New(time.UnixMilli(f.wall + 1000 - int64(i)))}}}))
	}
	require.InDelta(t, 125, len(f.catchUp()), 25)
	f.wall += 950
	f.tick()
	f.catchUp() // The running checksum shows that alarms fire in order, wherever they are.
	require.Len(t, f.image(job).Inbox.Items, 50)
}

func TestTheNextOfManyRecentAlarmsIsFound(t *testing.T) {
	f, random := newFollower(t), rand.New(rand.NewPCG(1, 2))
	for i := range 40 {
		due := timestamppb.New(time.UnixMilli(f.wall + 1 + random.Int64N(900)))
		f.ok(f.begin(fmt.Sprint(job, i), runA))
		f.ok(f.step(fmt.Sprint(job, i), &entry{Timers: []*tesselv1.Timer{{Name: "t", Due: due}}}))
	}
	for more := true; more; f.tick() {
		require.Empty(t, f.catchUp())
		due, _ := f.machine.NextDue()
		f.wall, more = f.rig.machine.NextDue()
		require.Equal(t, f.wall, due)
	}
}

func TestALeaderThatReadsItsOutboxesHasThemWrittenAtOnce(t *testing.T) {
	f, outgoing := newFollower(t), shard.Scope{Outgoing: true}
	f.send()
	f.catchUp()
	require.False(t, outgoing.Within(f.machine.Written()))
	_, err := shard.Front(shard.Scope{}.Confine(f.tables), shard.Queue{From: job, To: other})
	require.ErrorIs(t, err, shard.ErrUnwritten)
	require.Equal(t, "qx", f.writeBack(outgoing))
	f.passOn()
	f.send()
	require.Equal(t, "Gqx", f.catchUp())
	require.True(t, outgoing.Within(f.machine.Written()))
	front, err := shard.Front(outgoing.Confine(f.tables), shard.Queue{From: job, To: other})
	require.NoError(t, err)
	require.Len(t, front.OutboxItems, 1)
}

func TestAHolderReadsItsInboxFromMemory(t *testing.T) {
	f := newFollower(t)
	f.ok(f.change(job, plain("c")))
	f.ok(st.Wish(job, "c"))
	f.catchUp()
	q := &pb.Query{Query: &pb.Query_Inbox{Inbox: &pb.ReadInbox{Subject: job}}}
	require.True(t, same(f.Query(q), f.machine.CachedQuery(q)))
}
