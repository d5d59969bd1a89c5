package reconciler

import (
	"maps"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
)

const (
	// returnAfter is how long a server must have been well and warm before it gets its
	// shards back, so that one which comes and goes does not keep taking them.
	returnAfter = 10 * time.Second
	// resumeAfter is enough for a process that had been well for that long, and was unheard for less. It still has its subjects' states.
	resumeAfter = time.Second
)

// spell is a time in which one process of a server was heard, well and warm.
type spell struct {
	boot         uint64
	since, until time.Duration
	// resumes says that only a short silence parts it from a long one.
	resumes bool
}

// spells has each server's latest.
type spells map[string]spell

func (all spells) follow(view *membership.View, now time.Duration) {
	for name, member := range view.Heard {
		switch last, known := all[name]; {
		case member.Draining || member.Limping || !warm(member):
			delete(all, name)
		case known && member.Since <= last.since:
			last.until = now
			all[name] = last
		default:
			resumes := known && last.boot == member.Link.Boot() && last.until-last.since >= returnAfter && now-last.until < returnAfter
			all[name] = spell{boot: member.Link.Boot(), since: now, until: now, resumes: resumes}
		}
	}
	maps.DeleteFunc(all, func(_ string, s spell) bool { return now-s.until >= returnAfter })
}

// mayTake reports whether a server may be given a shard, which waits for its turn if the server is cold. follow must have seen the same now.
func (all spells) mayTake(name string, turn, now time.Duration) bool {
	s, known := all[name]
	wait := returnAfter + turn
	if s.resumes {
		wait = resumeAfter
	}
	return known && s.until == now && now-s.since >= wait
}
