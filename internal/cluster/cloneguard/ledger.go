// Package cloneguard keeps two live copies of one server from both counting in Raft.
//
// A copy that starts is safe, because the restart rule makes it catch up. The
// danger is the one that was already running: it has missed whatever its twin
// promised, and does not know. So once a server has been heard under a new
// lifetime, the old one is never believed again, and is told to restart.
//
// No clock says which lifetime is the new one. Each is believed only once it has
// introduced itself, by naming the lifetimes that were introduced before it.
// All of this is kept on disk: a witness serves as soon as it starts, and may be the only one left that met the copy.
package cloneguard

import (
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	// disputeTime is how long two servers may know different lifetimes of a third.
	// After a restart that passes as soon as the old one falls silent.
	disputeTime = 2 * time.Second
	// A ledger remembers so many replaced lifetimes, and tells of the latest that it saw replaced itself.
	maxReplaced  = 4096
	maxWitnessed = 64
	// A lifetime names so many of its server's earlier ones, and so many others that it has heard were replaced.
	maxOwn     = 64
	maxHearsay = 256
)

// server is another server that is heard, and what it says.
type server struct {
	boot       uint64
	introduced bool
	// follows are lifetimes that were introduced before it, or had stopped.
	follows  []uint64
	knows    map[string]uint64
	replaced []uint64
}

// dispute is a doubt whether the lifetime that is known here came after its
// rival, which another server knows.
type dispute struct {
	own, rival uint64
	since      time.Duration
}

// ledger is what one server knows of the others' lifetimes.
type ledger struct {
	latest   map[string]uint64
	disputes map[string]dispute
	// replaced is in the order of replacement, and isGone is the same as a set.
	replaced  []uint64
	isGone    map[uint64]bool
	witnessed []uint64
	// own has this server's lifetimes, up to the latest that was introduced.
	own     []uint64
	unsaved bool
	// met has the servers that were heard in this lifetime. It is not stored, since the disk may be an old copy.
	met map[string]uint64
}

func newLedger(stored *pb.Lifetimes, now time.Duration) *ledger {
	l := &ledger{met: map[string]uint64{}, latest: map[string]uint64{}, disputes: map[string]dispute{}, isGone: map[uint64]bool{}, witnessed: stored.Witnessed, own: stored.Own}
	maps.Copy(l.latest, stored.Latest)
	l.replace(stored.Replaced...)
	for name, rival := range stored.Rivals {
		l.doubt(name, dispute{l.latest[name], rival, now})
	}
	l.unsaved = false
	return l
}

func (l *ledger) stored() *pb.Lifetimes {
	rivals := map[string]uint64{}
	for name, d := range l.disputes {
		rivals[name] = d.rival
	}
	return &pb.Lifetimes{Own: l.own, Latest: l.latest, Rivals: rivals, Replaced: l.replaced, Witnessed: l.witnessed}
}

// introduce returns the lifetimes that this one follows. It names more than the last, for the sake of
// a server that has been away. Those that were replaced come without names, and naming another server's does no harm.
func (l *ledger) introduce(name string, boot uint64, heard map[string]server) []uint64 {
	var hearsay []uint64
	for _, s := range heard {
		if known := s.knows[name]; known != 0 && known != boot && !slices.Contains(l.own, known) {
			l.own = append(l.own, known)
		}
		hearsay = append(hearsay, s.replaced...)
	}
	l.own = l.own[max(0, len(l.own)-maxOwn):]
	slices.Sort(hearsay)
	hearsay = slices.DeleteFunc(slices.Compact(hearsay), func(boot uint64) bool { return slices.Contains(l.own, boot) })
	earlier := slices.Concat(l.own, hearsay[:min(len(hearsay), maxHearsay)])
	l.own, l.unsaved = append(l.own, boot), true
	return earlier
}

func (l *ledger) isReplaced(boot uint64) bool { return l.isGone[boot] }

func (l *ledger) replace(boots ...uint64) {
	for _, boot := range boots {
		if l.isGone[boot] {
			continue
		}
		if len(l.replaced) == maxReplaced {
			delete(l.isGone, l.replaced[0])
			l.replaced = l.replaced[1:]
		}
		l.replaced, l.isGone[boot], l.unsaved = append(l.replaced, boot), true, true
	}
}

func (l *ledger) review(heard map[string]server, now time.Duration) {
	for name, s := range heard {
		if l.replace(s.replaced...); s.introduced {
			l.met[name] = s.boot
			l.replace(s.follows...)
		}
	}
	for name, s := range heard {
		if s.introduced && s.boot != l.latest[name] && !l.isReplaced(s.boot) {
			l.meet(name, s)
		}
	}
	l.settle(now)
	for _, s := range heard {
		for name, rival := range s.knows {
			l.doubt(name, dispute{l.latest[name], rival, now})
		}
	}
}

// meet takes note of a new lifetime. To be heard later is not to have begun later,
// so unless it shows that it follows the last, either may have missed something.
func (l *ledger) meet(name string, s server) {
	if earlier := l.latest[name]; earlier != 0 {
		if l.supersede(earlier); !slices.Contains(s.follows, earlier) {
			l.supersede(s.boot)
		}
	}
	if d, disputed := l.disputes[name]; disputed && d.rival != s.boot {
		l.supersede(d.rival)
	}
	delete(l.disputes, name)
	l.latest[name], l.unsaved = s.boot, true
}

func (l *ledger) supersede(boot uint64) {
	l.replace(boot)
	l.witnessed = append(l.witnessed[max(0, len(l.witnessed)-maxWitnessed):], boot)
}

func (l *ledger) doubt(name string, d dispute) {
	if _, disputed := l.disputes[name]; !disputed && d.own != 0 && d.own != d.rival && !l.isReplaced(d.own) && !l.isReplaced(d.rival) {
		l.disputes[name], l.unsaved = d, true
	}
}

func (l *ledger) settle(now time.Duration) {
	for name, d := range l.disputes {
		switch {
		case l.isReplaced(d.own) || l.isReplaced(d.rival):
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

// known returns the latest lifetime of each server, heard or not, unless that was replaced.
func (l *ledger) known() map[string]uint64 {
	known := maps.Clone(l.latest)
	maps.DeleteFunc(known, func(_ string, boot uint64) bool { return l.isReplaced(boot) })
	return known
}

func (l *ledger) unmet() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.latest)), func(name string) bool { return l.met[name] != 0 })
}

// trusted returns the one lifetime of each server that may be believed.
func (l *ledger) trusted() map[string]uint64 {
	trusted := l.known()
	for name := range l.disputes {
		delete(trusted, name)
	}
	return trusted
}

// news lists the replaced lifetimes that others may need to know of.
func (l *ledger) news(heard map[string]server) []uint64 {
	alive := slices.Clone(l.witnessed)
	for _, s := range heard {
		alive = append(alive, s.boot)
		for _, boot := range s.knows {
			alive = append(alive, boot)
		}
	}
	slices.Sort(alive)
	return slices.DeleteFunc(slices.Compact(alive), func(boot uint64) bool { return !l.isReplaced(boot) })
}
