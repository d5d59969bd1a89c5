package actor

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/permit"
)

// takeCore reports whether a request's handler may start now. If place is not nil, it must be left when that has returned.
func (a *Subject) takeCore(r *Request) (place *permit.Place, ok bool) {
	cores := a.shard.Cores
	// A probe that is not used must be saved again.
	if !cores.Scarce() && !r.awaitedCore || a.probe != nil {
		return nil, true
	}
	like, now := permit.LikenessOf(a.Kind, r.send), a.uptime()
	if r.awaitedCore {
		wait := cores.LongestWait(like, now)
		a.shed(wait, func() *tesselv1.Refusal {
			return refusal.New(refusal.Overloaded, "host %s has more such requests than its cores can run, and this one waited for over %v", a.Self().Name, wait.Round(time.Millisecond))
		})
	}
	if a.waiting.first == r {
		if place = cores.Enter(like, a.wasQuick, now); place != nil {
			return place, true
		}
	}
	if a.waiting.first != nil {
		a.waiting.first.awaitedCore = true
	}
	a.setAlarm(now + permit.Poll)
	return nil, false
}

func (a *Subject) leaveCore(place *permit.Place) { a.shard.Cores.Leave(place, a.uptime()) }

// shardHasRoom reports whether a request's step could be saved soon. If not, it arranges to look again.
func (a *Subject) shardHasRoom(r *Request) bool {
	// A tractor saves on board, and a probe that is not used must be saved again.
	if a.shard.Large.Few() || a.shard.Policy.Provisional || a.probe != nil {
		return true
	}
	alike, room := a.shard.Large.Admits(permit.LikenessOf(a.Kind, r.send), a.uptime())
	if !alike {
		return true
	}
	a.shed(permit.LargeWait, func() *tesselv1.Refusal {
		return refusal.New(refusal.Overloaded, "shard %d has more large requests than it can save, and this one waited for over %v", a.shard.Number, permit.LargeWait)
	})
	if room = room && a.waiting.first == r; !room {
		a.setAlarm(a.uptime() + permit.Poll)
	}
	return room
}
