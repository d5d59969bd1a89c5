package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// NamesMakers is the first format in which a snapshot has a provenance, and a shard keeps what hosts have found of a kind's builds.
const NamesMakers = 7

func (m *Machine) noteKindChanges(news *pb.KindChanges) *tesselv1.Refusal {
	if !m.follows(snapshotsNameMakers) {
		return errUnknownCommand
	} else if err := subject.CheckLabel("the kind", news.GetKind()); err != nil {
		return invalid("%v", err)
	}
	key := kindChangesTable.key().last(news.Kind)
	known := read[pb.KindChanges](m.view, key)
	if merged := kind.MergeChanges(known, news); merged != known {
		// A change that is news comes after the operator's last word on expiry, whatever their clocks said.
		for _, c := range merged.Changes {
			if keep := m.expiry.GetKeep(); keep != nil && !slices.Contains(known.GetChanges(), c) {
				c.UnixMs = max(c.UnixMs, AfterWord(keep))
			}
		}
		m.write(key, merged)
	}
	return nil
}

// kindChanges returns nil if the subject's kind has none.
func (v *view) kindChanges(h *head) *pb.KindChanges {
	id, _ := subject.Parse(h.subject)
	return read[pb.KindChanges](v, kindChangesTable.key().last(id.Kind))
}

// lastChange names the kind whose builds were last found to differ, and gives the time of that. It is 0 if none were.
func (v *view) lastChange() (name string, unixMS int64) {
	v.scanUnder(kindChangesTable.key(), func(key, value []byte) bool {
		for _, c := range decode[pb.KindChanges](value).Changes {
			if c.UnixMs > unixMS {
				name, unixMS = string(key), c.UnixMs
			}
		}
		return true
	})
	return name, unixMS
}

// forAnyBuild returns nil for a snapshot that a reader must not go on from, since that cannot tell.
func (v *view) forAnyBuild(h *head, snapshot *tesselv1.Snapshot) *tesselv1.Snapshot {
	if snapshot == nil || kind.Outdated(v.kindChanges(h), snapshot.Provenance, 0) {
		return nil
	}
	return snapshot
}
