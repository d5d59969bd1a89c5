package shard

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
)

const keptSnapshots = 2

func snapshotKey(subject string, position uint64) rowKey {
	return snapshotTable.of(subject).number(position)
}

func (m *Machine) saveSnapshot(save *pb.SaveSnapshot) *tesselv1.Refusal {
	defer m.blind(math.MaxUint64)()
	return m.takeSnapshot(save)
}

func (m *Machine) takeSnapshot(save *pb.SaveSnapshot) *tesselv1.Refusal {
	snapshot := save.Snapshot
	if refused := cmp.Or(checkSubject(save.Subject), checkSize("the snapshot", len(snapshot.GetData()), limits.SnapshotBytes)); refused != nil {
		return refused
	}
	h := m.head(save.Subject)
	switch {
	case h.Retired:
		return Retired(h.subject)
	case snapshot.GetPosition() == 0:
		return invalid("a snapshot needs a position")
	case snapshot.Position <= h.ExpiredThrough:
		return nil
	case snapshot.Beginning:
		return invalid("a beginning comes only with its span")
	case snapshot.Checksum != chain.Checksum(snapshot.Data):
		return invalid("the snapshot's data does not match its checksum")
	case !m.hasHash(h, snapshot.Position, snapshot.Hash):
		return wrongState("the snapshot does not match the journal of %s at %d", h.subject, snapshot.Position)
	}
	// An exact snapshot is kept however old it is: it may be the progress of a replay that passed over the newer ones.
	exact := m.follows(exactSnapshotsWin) && isExact(snapshot)
	i, present := slices.BinarySearch(h.rare().Snapshots, snapshot.Position)
	if present {
		kept := m.soundSnapshot(h, snapshot.Position)
		if kept != nil && bytes.Equal(kept.Hash, snapshot.Hash) && !m.supersedes(snapshot, kept) {
			return nil
		}
	} else if !exact && len(h.rare().Snapshots)-i >= keptSnapshots {
		return nil
	}
	m.noteExactness(h, snapshot)
	if !present {
		h.rare().Snapshots = slices.Insert(h.rare().Snapshots, i, snapshot.Position)
	}
	m.write(snapshotKey(h.subject, snapshot.Position), snapshot)
	if len(h.rare().Snapshots) > keptSnapshots {
		doomed := 0
		if exact && i == 0 || h.rare().GetExactSnapshot() == h.rare().Snapshots[0] {
			doomed = 1
		}
		m.remove(snapshotKey(h.subject, h.rare().Snapshots[doomed]))
		h.rare().Snapshots = slices.Delete(h.rare().Snapshots, doomed, doomed+1)
	}
	m.save(h)
	return nil
}

// isExact is false for a snapshot that a Go kind passes over, as an earlier version took it, and for nil.
func isExact(snapshot *tesselv1.Snapshot) bool {
	return snapshot.GetTesselVersion() >= version.ExactSnapshots
}

// supersedes compares two snapshots of one entry.
func (m *Machine) supersedes(snapshot, kept *tesselv1.Snapshot) bool {
	if m.follows(exactSnapshotsWin) && isExact(snapshot) != isExact(kept) {
		return isExact(snapshot)
	}
	if by := snapshot.Provenance; m.follows(snapshotsNameMakers) && by.GetBuild() != 0 && snapshot.Version == kept.Version {
		was := kept.Provenance
		return by.Generation > was.GetGeneration() || by.Generation == was.GetGeneration() && (by.Build != was.GetBuild() || by.Replayed && !was.Replayed)
	}
	return snapshot.Version > kept.Version
}

// noteExactness keeps the snapshots of a tractor that is not upgraded from displacing the one that other hosts can use, or its tail.
func (m *Machine) noteExactness(h *head, arriving *tesselv1.Snapshot) {
	newest := len(h.rare().Snapshots) == 0 || arriving.Position >= slices.Max(h.rare().Snapshots)
	switch id, _ := subject.Parse(h.subject); {
	case !m.follows(exactSnapshotsWin) || id.Kind == subject.LogKind: // The built-in kind uses every snapshot.
	case isExact(arriving) && newest:
		h.rare().ExactSnapshot = nil
	case isExact(arriving) && h.rare().ExactSnapshot != nil:
		h.rare().ExactSnapshot = new(arriving.Position)
	case newest && h.rare().ExactSnapshot == nil:
		h.rare().ExactSnapshot = new(uint64)
		for _, position := range h.rare().Snapshots {
			if isExact(m.soundSnapshot(h, position)) {
				h.rare().ExactSnapshot = new(position)
			}
		}
	}
}

// newestSnapshot returns the last sound snapshot between two positions, both left out, or nil.
func (v *view) newestSnapshot(h *head, after, before uint64) *tesselv1.Snapshot {
	for _, position := range slices.Backward(h.rare().Snapshots) {
		if position <= after || position >= before {
			continue
		}
		if snapshot := v.soundSnapshot(h, position); snapshot != nil && v.leadsToTail(h, snapshot) {
			return snapshot
		}
	}
	return nil
}

// soundSnapshot returns nil for a damaged snapshot, which is only a cache of the journal.
func (v *view) soundSnapshot(h *head, position uint64) *tesselv1.Snapshot {
	value, _ := v.get(snapshotKey(h.subject, position))
	snapshot := new(tesselv1.Snapshot)
	if snapshot.UnmarshalVTUnsafe(value) == nil && snapshot.Position == position && snapshot.Checksum == chain.Checksum(snapshot.Data) {
		return snapshot
	}
	return nil
}

// leadsToTail checks a snapshot's hash by the entry after it, since its own may be in a segment that is far away.
func (v *view) leadsToTail(h *head, snapshot *tesselv1.Snapshot) bool {
	if snapshot.Position >= h.position || len(snapshot.Hash) != len(h.hash) {
		return v.hasHash(h, snapshot.Position, snapshot.Hash)
	}
	next, _ := v.linkAt(h, snapshot.Position+1, true)
	return next.Hash == chain.Next(chain.Hash(snapshot.Hash), next.Entry)
}
