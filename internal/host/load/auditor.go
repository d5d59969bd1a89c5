package load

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
	"github.com/tessel-freight/tessel/internal/host/kinds"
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
	host *Loader
	late chan audit

	mu     sync.Mutex
	queued map[string]bool
	// spent is how long loads have waited, less what time has paid back up to spentAt.
	spent, spentAt time.Duration
	findings       map[uint64]*tesselv1.Provenance
}

// StartAudits does nothing on a host whose kinds cannot change.
func (h *Loader) StartAudits() {
	for _, k := range h.Kinds {
		if k.Lineage == nil {
			continue
		}
		if h.auditor == nil {
			h.auditor = &auditor{host: h, late: make(chan audit, min(mostLateAudits, 4096*len(h.shards))), queued: map[string]bool{}}
			for range lateAuditors {
				h.Goroutines.Go(h.auditor.run)
			}
		}
		h.Goroutines.Go(func() { h.watchChanges(k.Lineage) })
	}
}

// settle gives the provenance of a state that rests on a snapshot, or on an earlier one if that is nil.
// It stays unchecked if the audit cannot be made in time, since that may need the archive, a link, or cores that a failover needs more.
func (au *auditor) settle(ctx context.Context, a audit, state *tesselv1.Provenance, snapshot *tesselv1.Snapshot) *tesselv1.Provenance {
	l := a.kind.Lineage
	if !l.Unchecked(state) || l.Outdated(state) && !l.Provisional {
		return state
	}
	if snapshot != nil && !l.Outdated(state) {
		if found := au.recall(a.id, snapshot); found != nil {
			return found
		}
	}
	if au.spend(0) < auditBurst {
		ctx, cancel := context.WithTimeout(ctx, auditWait)
		defer cancel()
		began := au.host.Clock.Uptime()
		found, err := a.check(ctx, snapshot)
		if au.spend(au.host.Clock.Uptime() - began); err == nil && !l.Outdated(state) {
			return found
		}
	}
	if !l.Outdated(state) {
		au.later(a)
	}
	return state
}

func (au *auditor) spend(wait time.Duration) (spent time.Duration) {
	au.mu.Lock()
	defer au.mu.Unlock()
	now := au.host.Clock.Uptime()
	au.spent, au.spentAt = min(max(au.spent-(now-au.spentAt)/auditShare, 0)+wait, auditBurst+auditWait), now
	return au.spent
}

func (au *auditor) later(a audit) {
	au.mu.Lock()
	defer au.mu.Unlock()
	if !au.queued[a.id] && len(au.late) < cap(au.late) {
		a.id, a.probed = strings.Clone(a.id), false
		au.queued[a.id] = true
		au.late <- a
	}
}

func (au *auditor) run() {
	h := au.host
	for {
		select {
		case <-h.Ctx.Done():
			return
		case a := <-au.late:
			began := h.Clock.Uptime()
			ctx, cancel := context.WithTimeout(h.Ctx, lateAuditTime)
			found, err := a.check(ctx, nil)
			cancel()
			rest := min(h.Clock.Uptime()-began, time.Second)
			if err != nil {
				syncx.Sleep(h.Ctx, time.Second)
			}
			au.mu.Lock()
			delete(au.queued, a.id)
			au.mu.Unlock()
			a.shard.awake.Audited(a.id, found)
			syncx.Sleep(h.Ctx, rest)
		}
	}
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

func (h *Loader) watchChanges(l *kinds.Lineage) {
	for wait := changesEvery; syncx.Sleep(h.Ctx, wait); {
		sample := l.Sample.Load()
		if sample == nil || h.Format() < shard.NamesMakers {
			continue
		}
		ctx, cancel := context.WithTimeout(h.Ctx, changesEvery)
		if wait = changesEvery; h.askForChanges(ctx, l, *sample) == nil && l.Provisional {
			wait = changesEveryOnBoard
		}
		cancel()
		h.spreadChanges(l)
	}
}

func (h *Loader) askForChanges(ctx context.Context, l *kinds.Lineage, id string) error {
	ask := &pb.Query{Relaxed: true, Query: &pb.Query_Load{Load: &pb.Load{Subject: id, ChangesOnly: true}}}
	answer, err := h.Cluster.Query(ctx, h.shardOf(id).Number, ask)
	if err == nil {
		l.Compare(answer.GetImage().GetKindChanges())
	}
	return err
}

// spreadChanges tells every shard. A tractor speaks only for its own subject.
func (h *Loader) spreadChanges(l *kinds.Lineage) {
	if l.Provisional || h.Format() < shard.NamesMakers || !l.Unspread.Swap(false) {
		return
	}
	for _, t := range h.shards {
		t.Submit(&pb.Command{Command: &pb.Command_KindChanges{KindChanges: l.Known.Load()}}, func(*pb.Result) {})
	}
}

// ChangedKind is for tesselv1.Stalled.
func (h *Loader) ChangedKind() (example string) {
	for _, k := range h.Kinds {
		example = max(example, k.Lineage.RecentChange(h.Clock.Now()))
	}
	return example
}

// AuditLater has a subject's newest snapshot audited, and tells Awake of the result.
func (t *Shard) AuditLater(id string, k *kinds.Kind) {
	t.loader.auditor.later(audit{shard: t, id: id, kind: k})
}

// HoldsBackSnapshot keeps the two snapshots of a long journal that its audit needs, until its tail must end.
func (t *Shard) HoldsBackSnapshot(id string, k *kinds.Kind, view *decide.View, entries int) bool {
	if !k.Lineage.Unchecked(view.Provenance) {
		return false
	} else if !k.Lineage.Outdated(view.Provenance) {
		t.AuditLater(id, k)
	}
	return view.Position() > kind.ShortJournal && entries < decide.MaxTailEntries
}
