package shard

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// destination is nil unless a commitment is unsettled and has one.
func (k rowKey) destination(row *commitment.Record) rowKey {
	if !isUnsettled(row) || row.Commitment.Promise.GetDestination() == "" {
		return nil
	}
	// Only a host checks it for zero bytes.
	name := strings.ReplaceAll(row.Commitment.Promise.Destination, "\x00", "\x01")
	return k.tag(byte(destinationTable)).text(name).text(row.Commitment.Subject).number(row.Ordinal)
}

// indexDestinations begins the index with the commitments that earlier formats left unsettled.
func (m *Machine) indexDestinations() {
	m.writeBack(Everything)
	var keys, ids []rowKey
	m.scanUnder(unsettledTable.key(), func(rest, id []byte) bool {
		subject, _ := cutText(rest)
		if key := (rowKey{}).destination(m.commitments.named(subject, string(id))); key != nil {
			keys, ids = append(keys, key), append(ids, slices.Clone(id))
		}
		return true
	})
	for i, key := range keys {
		m.insert(key, ids[i])
	}
	m.indexesDestinations = true
}

// indexFor is narrowestIndex, unless a site's unsettled work for one destination is wanted.
func (v *view) indexFor(q *tesselv1.ListCommitmentsRequest) commitmentIndex {
	index := narrowestIndex(q)
	if table(index.prefix[0]) != unsettledTable || q.GetDestination() == "" || q.Subject != "" || !destinationsAreIndexed.isIn(v.storedRules()) {
		return index
	}
	prefix := destinationTable.of(q.Destination)
	return commitmentIndex{prefix, prefix.end(), len(prefix)}
}
