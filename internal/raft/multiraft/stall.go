package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// betterDisk is how many times as quick as a stalled leader's its heir's flush must be.
// To have flushed first shows nothing, since equally slow disks take turns at that.
const betterDisk = 2

// flushRace times followers on the entries that their leader has yet to flush.
type flushRace struct {
	// ends has where the log ended at each poll that found it longer.
	ends []timedIndex
	// took has each follower's last such entry, and how long after its proposal that was acknowledged.
	took map[NodeID]timedIndex
}

type timedIndex struct {
	index uint64
	time  time.Duration
}

func (g *Group) timeFollowers() {
	r, now := &g.leading.race, g.engine.now
	r.ends = slices.DeleteFunc(r.ends, func(end timedIndex) bool { return end.index <= g.flushed.index })
	last := g.log.lastIndex()
	if last <= g.flushed.index {
		return
	}
	if len(r.ends) == 0 || r.ends[len(r.ends)-1].index < last {
		r.ends = append(r.ends, timedIndex{last, now})
	}
	if r.took == nil {
		r.took = map[NodeID]timedIndex{}
	}
	for id, acked := range g.leading.acked {
		if acked > max(g.flushed.index, r.took[id].index) {
			i := slices.IndexFunc(r.ends, func(end timedIndex) bool { return end.index >= acked })
			r.took[id] = timedIndex{acked, now - r.ends[i].time}
		}
	}
}

// escapeStall hands leadership to a follower that has quickly flushed what this node
// cannot, and so has shown that its disk is better. Raft's own transfer would
// wait for acknowledgements that are being held back.
func (g *Group) escapeStall() {
	if keeps := g.engine.config.KeepsLeading; keeps != nil && keeps(g.log.id) {
		return
	}
	var heir NodeID
	best, idle := g.flushed.index, g.flushed.index == g.log.lastIndex()
	for _, id := range g.preference() {
		took, timed := g.leading.race.took[id]
		if !timed || g.peer(id).recovering || g.engine.silent(id) {
			continue
		}
		idle = idle || took.index == g.log.lastIndex()
		if took.index > best && betterDisk*took.time <= g.engine.disk.waited {
			heir, best = id, took.index
		}
	}
	switch {
	case heir != 0:
		g.logger.Warn("handing leadership over because a flush has stalled", "to", heir)
		g.send(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(g.self)), To: new(uint64(heir)), Term: new(g.leadership.Term)})
	case idle:
		_ = g.raft().Propose(nil) // gives followers something to flush; dropped only during a transfer
	}
}
