// Package twins keeps two live copies of one server from both counting in Raft.
//
// A copy that starts is safe, because the restart rule makes it catch up. The
// danger is the one that was already running: it has missed whatever its twin
// promised, and does not know. So once a server has been heard under a new
// lifetime, the old one is never believed again, and is told to restart.
package twins

import (
	"slices"
	"time"
)

const (
	// disputeTime is how long two servers may hear different lifetimes of a third.
	// After a restart that passes as soon as the old one falls silent.
	disputeTime = 2 * time.Second
	// A ledger remembers so many replaced lifetimes, and tells of the latest that it saw replaced itself.
	maxReplaced  = 4096
	maxWitnessed = 64
)

// server is another server that is heard, and what it says.
type server struct {
	boot     uint64
	seasoned bool
	// stopped are the earlier lifetimes that used its very data folder.
	stopped  []uint64
	hears    map[string]uint64
	replaced []uint64
}

// dispute is a doubt whether the lifetime that is known here came after its
// rival, which another server hears, or which was known here before.
type dispute struct {
	own, rival uint64
	since      time.Duration
}

// ledger is what one server knows of the others' lifetimes.
type ledger struct {
	latest    map[string]uint64
	disputes  map[string]dispute
	replaced  []uint64
	witnessed []uint64
}

func newLedger() *ledger { return &ledger{latest: map[string]uint64{}, disputes: map[string]dispute{}} }

func (l *ledger) isReplaced(boot uint64) bool { return slices.Contains(l.replaced, boot) }

func (l *ledger) replace(boots ...uint64) {
	for _, boot := range boots {
		if !l.isReplaced(boot) {
			l.replaced = append(l.replaced[max(0, len(l.replaced)-maxReplaced):], boot)
		}
	}
}

func (l *ledger) review(heard map[string]server, now time.Duration) {
	for _, s := range heard {
		l.replace(s.replaced...)
	}
	for name, s := range heard {
		if s.boot != l.latest[name] && !l.isReplaced(s.boot) {
			l.meet(name, s, now)
		}
	}
	l.settle(heard, now)
	for _, s := range heard {
		for name, rival := range s.hears {
			l.doubt(name, dispute{l.latest[name], rival, now})
		}
	}
}

// meet takes note of a new lifetime. To be heard later is not to have begun
// later, so one that has run for a while must show that it follows the last.
func (l *ledger) meet(name string, s server, now time.Duration) {
	earlier := l.latest[name]
	if d, disputed := l.disputes[name]; disputed && d.rival != s.boot {
		l.supersede(d.rival)
	}
	delete(l.disputes, name)
	l.latest[name] = s.boot
	switch {
	case earlier == 0:
	case !s.seasoned || slices.Contains(s.stopped, earlier):
		l.supersede(earlier)
	default:
		l.doubt(name, dispute{s.boot, earlier, now})
	}
}

func (l *ledger) supersede(boot uint64) {
	l.replace(boot)
	l.witnessed = append(l.witnessed[max(0, len(l.witnessed)-maxWitnessed):], boot)
}

func (l *ledger) doubt(name string, d dispute) {
	if _, disputed := l.disputes[name]; !disputed && d.own != 0 && d.own != d.rival && !l.isReplaced(d.own) && !l.isReplaced(d.rival) {
		l.disputes[name] = d
	}
}

func (l *ledger) settle(heard map[string]server, now time.Duration) {
	for name, d := range l.disputes {
		switch {
		case l.isReplaced(d.own) || l.isReplaced(d.rival):
		case heard[name].boot == d.own && slices.Contains(heard[name].stopped, d.rival):
			l.supersede(d.rival)
		case now-d.since >= disputeTime:
			// Nobody can say which came first, and either may have missed something.
			l.supersede(d.own)
			l.supersede(d.rival)
		default:
			continue
		}
		delete(l.disputes, name)
	}
}

// trusted returns the one lifetime of each server that may be believed.
func (l *ledger) trusted() map[string]uint64 {
	trusted := map[string]uint64{}
	for name, boot := range l.latest {
		if _, disputed := l.disputes[name]; !disputed && !l.isReplaced(boot) {
			trusted[name] = boot
		}
	}
	return trusted
}

// news lists the replaced lifetimes that others may need to know of.
func (l *ledger) news(heard map[string]server) []uint64 {
	alive := slices.Clone(l.witnessed)
	for _, s := range heard {
		alive = append(alive, s.boot)
		for _, boot := range s.hears {
			alive = append(alive, boot)
		}
	}
	slices.Sort(alive)
	return slices.DeleteFunc(slices.Compact(alive), func(boot uint64) bool { return !l.isReplaced(boot) })
}
