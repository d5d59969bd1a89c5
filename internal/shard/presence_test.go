package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

func (r *rig) await(name, tractor string, silent bool, dueMS int64) *pb.Command {
	when := &tesselv1.TractorPresence{Subject: tractor, Silent: silent}
	return r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: name, Command: "c", Due: timestamppb.New(time.UnixMilli(dueMS)), When: when}}})
}

func (r *rig) dueWhileSilent(tractor string) (names []string, commands []*pb.Command) {
	commands, err := shard.DueByPresence(r.tables, r.wall, func(p *tesselv1.TractorPresence) bool { return p.Silent == (p.Subject == tractor) })
	require.NoError(r, err)
	for _, c := range commands {
		names = append(names, c.GetFireTimer().Timer.Name)
	}
	return names, commands
}

func TestATimerThatWaitsForATractorFiresOnceAndOnlyByCommand(t *testing.T) {
	const t1, t2 = "site/tractor/1", "site/tractor/12"
	r := newRig(t)
	r.ok(r.begin(job, runA))
	r.refused(refusal.Invalid, r.await("bad", "no id", true, 0))
	r.ok(r.await("t1 silent", t1, true, 100))
	r.ok(r.await("t1 heard", t1, false, 100))
	r.ok(r.await("t2 silent", t2, true, 100))
	r.ok(r.await("t2 heard", t2, false, 101))

	r.wall = 100
	r.tick()
	require.Empty(t, r.inbox(job))
	names, fire := r.dueWhileSilent(t1)
	require.Equal(t, []string{"t1 silent"}, names)
	r.ok(fire[0])
	r.idle(fire[0])
	require.Equal(t, "t1 silent", r.inbox(job)[0].GetTimer().Name)
	r.ok(r.take(job))

	names, stale := r.dueWhileSilent(t2)
	require.Equal(t, []string{"t1 heard", "t2 silent"}, names)
	r.ok(r.await("t1 heard", t1, false, 100))
	r.ok(r.step(job, &entry{Timers: []*tesselv1.Timer{{Name: "t2 silent"}}}))
	r.idle(stale[0])
	r.idle(stale[1])
	r.wall = 101
	names, _ = r.dueWhileSilent("")
	require.Equal(t, []string{"t1 heard", "t2 heard"}, names)
}
