package host

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// Stats counts a host's work.
type Stats struct {
	// Totals since the host started.
	StepsSaved, FencedWrites, Loads, Snapshots, HandlerFailures uint64
	// Awake is the number of subjects in memory, and Bytes an estimate of their size.
	Awake, Bytes int64
	// Standbys is the number of subjects that run elsewhere and are kept warm. WarmLoads counts the Loads that started from one.
	Standbys  int64
	WarmLoads uint64
	// Actions is the number of outside actions under way.
	Actions int64
	// Releases is the number of saved releases whose outcome the cluster does not yet have.
	Releases int64
}

// Stats returns the counters.
func (h *Host) Stats() Stats {
	stats := Stats{
		FencedWrites: h.fencedWrites.Load(), Loads: h.loader.Loads.Load(), Snapshots: h.loader.Snapshots.Load(), HandlerFailures: h.failures.total.Load(),
		Awake: h.awake.Load(), Bytes: h.AwakeBytes.Load(), WarmLoads: h.loader.WarmLoads.Load(), Standbys: h.standbys.Len(),
	}
	for _, t := range h.runners {
		stats.StepsSaved += t.StepsSaved.Load()
		stats.Actions, stats.Releases = stats.Actions+t.calls.Actions.Load(), stats.Releases+t.calls.Releases.Load()
	}
	return stats
}

// Runs returns the current run, by shard.
func (h *Host) Runs() []uint64 {
	runs := make([]uint64, len(h.runners))
	for shard, t := range h.runners {
		runs[shard] = t.Run.Load()
	}
	return runs
}

// Settling is about how many of the commitments that the host has just opened are still unsettled.
func (h *Host) Settling() int64 { return h.actors.Settling.Young() }

// Breakers lists the destinations whose calls or checks keep failing or waiting.
func (h *Host) Breakers() []*tesselv1.Breaker { return h.executor.Troubles() }

// Paces returns the limits on calls that the host has learnt.
func (h *Host) Paces() []*pb.Pace { return h.executor.Paces() }

// TakePaces lets it begin at the limits of the hosts that are heard.
func (h *Host) TakePaces(hosts []*pb.Presence) { h.executor.TakePaces(hosts) }

// HeldBack reports whether a subject that was woken for a destination would only wait for it.
func (h *Host) HeldBack(kind, action, destination string) bool {
	hosted := h.Kinds[kind]
	return hosted != nil && hosted.Actions[action] != nil && hosted.Actions[action].CallPool.HeldBack(destination)
}

// Unreadable counts, by kind, the subjects that the host has lately refused for want of newer code.
func (h *Host) Unreadable() (kinds []*tesselv1.Unreadable) {
	for id, why := range h.Unreadables.Reasons(h.Clock.Uptime()) {
		parsed, _ := subject.Parse(id)
		kinds = kind.Tally(kinds, &tesselv1.Unreadable{Kind: parsed.Kind, Subjects: 1, Subject: id, Reason: why})
	}
	return kinds
}

// Reconsider takes a tractor's subject off that list, and reports true, unless an event put it there. An action may have been settled since.
func (h *Host) Reconsider(id string) bool {
	if h.LacksEvent.Load() {
		return false
	}
	h.Unreadables.Forget(id)
	return true
}

// backlogWeight is that of about 1,500 small requests. A calm host has a tenth of it.
const backlogWeight = 1 << 20

// Backlogged reports whether many requests wait for their answers. It is cheap.
func (h *Host) Backlogged() bool { return h.queued.Load() >= backlogWeight }

// overfull reports whether about half as many wait as a gateway lets in at once. Short of its peak, a host has so many only for moments.
// A commitment that is settling has been answered, but has most of its work ahead.
func (h *Host) overfull() bool {
	return h.queued.Load()+3*requestWeight*h.Settling() >= 3*backlogWeight
}
