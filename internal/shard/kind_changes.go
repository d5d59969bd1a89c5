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
		m.write(key, merged)
	}
	return nil
}

// kindChanges returns nil if the subject's kind has none.
func (v *view) kindChanges(h *head) *pb.KindChanges {
	id, _ := subject.Parse(h.subject)
	return read[pb.KindChanges](v, kindChangesTable.key().last(id.Kind))
}

// changedSince names a kind whose builds were found to differ after a time, or returns "".
func (v *view) changedSince(unixMS int64) (name string) {
	v.scanUnder(kindChangesTable.key(), func(key, value []byte) bool {
		if slices.ContainsFunc(decode[pb.KindChanges](value).Changes, func(c *pb.KindChange) bool { return c.UnixMs > unixMS }) {
			name = string(key)
		}
		return name == ""
	})
	return name
}

// forAnyBuild returns nil for a snapshot that a reader must not go on from, since that cannot tell.
func (v *view) forAnyBuild(h *head, snapshot *tesselv1.Snapshot) *tesselv1.Snapshot {
	if snapshot == nil || kind.Outdated(v.kindChanges(h), snapshot.Provenance, 0) {
		return nil
	}
	return snapshot
}
