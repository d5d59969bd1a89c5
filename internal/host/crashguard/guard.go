// Package crashguard keeps code that hangs, or kills its process, from harming other subjects.
//
// A stack overflow, or running out of memory, ends the process before it can say whose handler did it, and the next
// host would meet the same input. So a host that takes a subject up after what may have been such a death runs its
// first handlers under a probe: it has the shard save a note first, and takes the note back when they have returned.
// The notes that are left by processes that have ended count the deaths. Most of those are bystanders', as any kill
// leaves open the probes that were under way. So with each death a subject's probe has less company, which bounds how many
// can reach the next, and the last runs alone. A server also keeps a mark on its disk while the handlers run.
// If it comes back without one, something else killed it, and that death does not count.
//
// Most deaths are no handler's doing, and must cost no round. So a server's first probe is local: a mark on its own disk, and no note.
// A server that comes back with such marks tells its site, and only then are those subjects' probes saved.
//
// An inbox's deadly item is soon its first, but requests and the ends of commitments come in any order, and sound ones must
// not clear a deadly one's count. So once a probe of those has not ended, each runs under a probe that names it.
// A busy subject cannot wait for a save before each request, so those that have no count of their own begin their probes together.
package crashguard

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/base"
	"github.com/tessel-freight/tessel/internal/host/kinds"
)

const (
	// youngFor is how long after its start a host suspects every subject. The process
	// that it replaces may have died before it had saved anything that a fence could end.
	youngFor = 30 * time.Second

	// HungAfter is how long a call lasts before it is named.
	HungAfter = 10 * time.Second
	// GiveUpAfter is when it is given up, unless a hand-over waits for it.
	GiveUpAfter        = 30 * time.Second
	hurriedGiveUpAfter = time.Second
	// WatchEvery is how often calls are looked at.
	WatchEvery = 500 * time.Millisecond
)

// Disk is where a server leaves signs that outlast its process. Each may be nil, and is as in host.Config.
type Disk struct {
	MarkProbe   func(boot, probe uint64) (unmark func() error, _ error)
	MarkSuspect func(digest uint32) (unmark func())
	DiedIn      func(digest uint32) bool
	Following   FollowingMarks
}

// Guard is one host's. It is safe for concurrent use.
type Guard struct {
	host      *base.Env
	disk      Disk
	startedAt time.Duration
	// room is shared by the probes that follow a death.
	room *semaphore.Weighted
	// slowTasks has each task that has lasted too long, and whether it was given up. hungTasks counts those that were.
	slowTasks sync.Map
	hungTasks atomic.Int32
	cleared   clearedReads
	// Standbys is nil on a host that follows none.
	Standbys *StandbyMark
}

// New returns the guard of a host that starts now.
func New(host *base.Env, disk Disk) *Guard {
	g := &Guard{host: host, disk: disk, startedAt: host.Clock.Uptime(), room: semaphore.NewWeighted(mostProbes)}
	if disk.Following != nil {
		g.Standbys = &StandbyMark{guard: g, marks: disk.Following, followsDeath: disk.Following.FollowingMark() > 0}
	}
	return g
}

// Shard is a guard's part for one shard.
type Shard struct {
	*base.Shard
	*Guard
	// open has the notes of the probes that have begun and not ended.
	open      sync.Map
	lingering lingering
}

// For returns a new part for a shard.
func (g *Guard) For(s *base.Shard) *Shard { return &Shard{Shard: s, Guard: g} }

// Young reports whether the host suspects every subject.
func (g *Guard) Young() bool { return g.host.Clock.Uptime() < g.startedAt+youngFor }

// Blamed reports whether a server died in the code of a subject's state. Only young hosts ask, so that a bystander gets its standbys back.
// See journal/deadly-states.md.
func (g *Guard) Blamed(subject string) bool {
	// This runs for each standby that is weighed, and only Young reads the clock.
	mayBeYoung := time.Duration(g.host.SweptAt.Load()) < g.startedAt+youngFor
	return mayBeYoung && g.diedIn(subject, pb.TrialInput_JOURNAL_INPUT) && g.Young()
}

func (g *Guard) diedIn(subject string, input pb.TrialInput) bool {
	return g.disk.DiedIn != nil && g.disk.DiedIn(markOf(subject, input))
}

// Mark names a subject on the disk until unmark is called. It returns nil if there is no disk, or a host has died with the same mark.
func (g *Guard) Mark(subject string, input pb.TrialInput) (unmark func()) {
	if g.disk.MarkSuspect == nil {
		return nil
	}
	return g.disk.MarkSuspect(markOf(subject, input))
}

// markOf is never 0.
func markOf(subject string, input pb.TrialInput) uint32 {
	return uint32(chain.Digest(subject, "", []byte{byte(input)})) | 1
}

// Patience is how long one call of a kind's code may last. k may be nil.
// Code in another process has a watch of its own, which can tell a hang from a wait behind other subjects.
func Patience(k *kinds.Kind, hurried bool) time.Duration {
	if hurried {
		return hurriedGiveUpAfter
	} else if k != nil && k.Apart {
		return math.MaxInt64
	}
	return GiveUpAfter
}

// Deciding comes before a handler runs. It returns nil, or a failure to stand in for one that keeps killing the process.
func (s *Shard) Deciding(subject string, in *kind.Input, fromInbox bool) *tesselv1.Refusal {
	switch marks := s.Policy.Marks; {
	case marks == nil && !s.lingering.known.Load():
		return nil
	case marks == nil:
		return s.Bar(subject, InputSuspect(subject, in))
	case in.Settled != nil || in.Overdue != nil:
		return marks.Deciding(pb.TrialInput_OUTCOME_INPUT, InputSuspect(subject, in))
	case fromInbox:
		return marks.Deciding(pb.TrialInput_INBOX_INPUT, InputSuspect(subject, in))
	default:
		return marks.Deciding(pb.TrialInput_REQUEST_INPUT, InputSuspect(subject, in))
	}
}

// Decided ends the blame that Deciding began.
func (s *Shard) Decided() {
	if marks := s.Policy.Marks; marks != nil {
		marks.Decided()
	}
}

// Rebuilding and Rebuilt are the same for one snapshot or entry.
func (s *Shard) Rebuilding(subject string, suspect uint64) *tesselv1.Refusal {
	if marks := s.Policy.Marks; marks != nil {
		return marks.Rebuilding(suspect)
	}
	return s.Bar(subject, suspect)
}

// Rebuilt ends the blame that Rebuilding began.
func (s *Shard) Rebuilt() {
	if marks := s.Policy.Marks; marks != nil {
		marks.Rebuilt()
	}
}
