package host

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host/decide"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// This file decides when snapshots are audited, and passes on what hosts find.

const (
	// A load or a read waits up to auditWait for its audit. All of a host's wait auditBurst at once, and one part in auditShare of its time.
	auditWait, auditBurst, auditShare = time.Second, 3 * time.Second, 4
	// Other audits come later. Each of lateAuditors rests as long as it works, and gives one up after lateAuditTime.
	mostLateAudits, lateAuditors, lateAuditTime = 64 << 10, 2, 5 * time.Minute
	// mostFindings are remembered.
	mostFindings = 8 << 10
	// A host asks this often whether its kinds have changed.
	changesEvery, changesEveryOnBoard = 2 * time.Second, time.Minute
)

type auditor struct {
	host *Host
	late chan audit

	mu     sync.Mutex
	queued map[string]bool
	// spent is how long loads have waited, less what time has paid back up to spentAt.
	spent, spentAt time.Duration
	findings       map[uint64]*tesselv1.Provenance
}

// startAuditor does nothing on a host whose kinds cannot change.
func (h *Host) startAuditor() {
	for _, k := range h.kinds {
		if k.lineage == nil {
			continue
		}
		if h.auditor == nil {
			h.auditor = &auditor{host: h, late: make(chan audit, min(mostLateAudits, 4096*len(h.tables))), queued: map[string]bool{}}
			for range lateAuditors {
				h.goroutines.Go(h.auditor.run)
			}
		}
		h.goroutines.Go(func() { h.watchChanges(k.lineage) })
	}
}

// settle gives the provenance of a state that rests on a snapshot, or on an earlier one if that is nil.
// It stays unchecked if the audit cannot be made in time, since that may need the archive, a link, or cores that a failover needs more.
func (au *auditor) settle(ctx context.Context, a audit, state *tesselv1.Provenance, snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	l := a.kind.lineage
	if !l.unchecked(state) || l.outdated(state) && !l.onBoard {
		return state
	}
	if snapshot != nil && !l.outdated(state) {
		if found := au.recall(a.id, snapshot); found != nil {
			return found
		}
	}
	if au.spend(0) < auditBurst {
		ctx, cancel := context.WithTimeout(ctx, auditWait)
		defer cancel()
		began := au.host.clock.Uptime()
		found, err := a.check(ctx, snapshot)
		if au.spend(au.host.clock.Uptime() - began); err == nil && !l.outdated(state) {
			return found
		}
	}
	if !l.outdated(state) {
		au.later(a)
	}
	return state
}

func (au *auditor) spend(wait time.Duration) (spent time.Duration) {
	au.mu.Lock()
	defer au.mu.Unlock()
	now := au.host.clock.Uptime()
	au.spent, au.spentAt = min(max(au.spent-(now-au.spentAt)/auditShare, 0)+wait, auditBurst+auditWait), now
	return au.spent
}

func (au *auditor) later(a audit) {
	au.mu.Lock()
	defer au.mu.Unlock()
	if !au.queued[a.id] && len(au.late) < cap(au.late) {
		a.id, a.onTrial = strings.Clone(a.id), false
		au.queued[a.id] = true
		au.late <- a
	}
}

func (au *auditor) run() {
	h := au.host
	for {
		select {
		case <-h.ctx.Done():
			return
		case a := <-au.late:
			began := h.clock.Uptime()
			ctx, cancel := context.WithTimeout(h.ctx, lateAuditTime)
			found, err := a.check(ctx, nil)
			cancel()
			rest := min(h.clock.Uptime()-began, time.Second)
			if err != nil {
				syncx.Sleep(h.ctx, time.Second)
			}
			au.mu.Lock()
			delete(au.queued, a.id)
			au.mu.Unlock()
			au.deliver(a, found)
			syncx.Sleep(h.ctx, rest)
		}
	}
}

// deliver gives a finding to the subject, if it is awake here. A nil one has the audit tried again.
func (au *auditor) deliver(a audit, found *tesselv1.Provenance) {
	a.table.mu.Lock()
	awake := a.table.subjects.find(a.id)
	if a.table.mu.Unlock(); awake == nil {
		return
	}
	awake.tell(func() {
		switch l, view := a.kind.lineage, awake.view; {
		case view == nil && awake.loading != nil:
			au.later(a)
		case view == nil, !l.unchecked(view.Provenance), l.outdated(view.Provenance):
		case found == nil:
			au.later(a)
		default:
			view.Provenance = found
		}
	})
}

func findingKey(id string, snapshot *tesselv1.Snapshot) uint64 {
	return chain.Digest(id, string(snapshot.Hash), nil) ^ uint64(snapshot.Checksum) ^ snapshot.Provenance.GetBuild() ^ uint64(snapshot.Provenance.GetGeneration())<<32
}

func (au *auditor) recall(id string, snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	au.mu.Lock()
	defer au.mu.Unlock()
	return au.findings[findingKey(id, snapshot)]
}

func (au *auditor) remember(id string, snapshot *tesselv1.Snapshot, found *tesselv1.Provenance) {
	au.mu.Lock()
	defer au.mu.Unlock()
	if au.findings == nil || len(au.findings) >= mostFindings {
		au.findings = map[uint64]*tesselv1.Provenance{}
	}
	au.findings[findingKey(id, snapshot)] = found
}

// holdsBackSnapshot keeps the two snapshots of a long journal that its audit needs, until its tail must end.
func (au *auditor) holdsBackSnapshot(a audit, view *decide.View, entries int) bool {
	l := a.kind.lineage
	if !l.unchecked(view.Provenance) {
		return false
	} else if !l.outdated(view.Provenance) {
		au.later(a)
	}
	return view.Position() > kind.ShortJournal && entries < maxTailEntries
}

// passesOver reports whether this host must not go on from a state. A tractor with no link has no other.
func (h *Host) passesOver(k *hostedKind, state *tesselv1.Provenance) bool {
	return k.lineage.outdated(state) && (h.provisional == nil || h.provisional.Linked())
}

// stamp gives a snapshot its view's provenance, if the site can read that.
func (h *Host) stamp(snapshot *tesselv1.Snapshot, id string, view *decide.View) {
	if snapshot != nil && view.Provenance != nil && h.Format() >= shard.NamesMakers {
		snapshot.Provenance = h.kindOf(id).lineage.renewed(view.Provenance)
	}
}

func (h *Host) watchChanges(l *lineage) {
	for wait := changesEvery; syncx.Sleep(h.ctx, wait); {
		sample := l.sample.Load()
		if sample == nil || h.Format() < shard.NamesMakers {
			continue
		}
		ctx, cancel := context.WithTimeout(h.ctx, changesEvery)
		if wait = changesEvery; h.askForChanges(ctx, l, *sample) == nil && l.onBoard {
			wait = changesEveryOnBoard
		}
		cancel()
		h.spreadChanges(l)
	}
}

func (h *Host) askForChanges(ctx context.Context, l *lineage, id string) error {
	ask := &pb.Query{Relaxed: true, Query: &pb.Query_Load{Load: &pb.Load{Subject: id, ChangesOnly: true}}}
	answer, err := h.cluster.Query(ctx, h.table(id).shard, ask)
	if err == nil {
		l.compare(answer.GetImage().GetKindChanges())
	}
	return err
}

// spreadChanges tells every shard. A tractor speaks only for its own subject.
func (h *Host) spreadChanges(l *lineage) {
	if l.onBoard || h.Format() < shard.NamesMakers || !l.unspread.Swap(false) {
		return
	}
	for _, t := range h.tables {
		t.submit(&pb.Command{Command: &pb.Command_KindChanges{KindChanges: l.known.Load()}}, func(*pb.Result) {})
	}
}

// changedKind is for tesselv1.Stalled.
func (h *Host) changedKind() (example string) {
	for _, k := range h.kinds {
		example = max(example, k.lineage.recentChange(h.clock.Now()))
	}
	return example
}
