package shard

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// labelCache keeps copies of the labels' rows that were written last, since reading one from the disk costs more than all the rest of a step.
// It sees every write, but in a mirror, where it stays empty.
type labelCache struct {
	held  cache[labelsCopy]
	bytes int
}

// labelsCopy is empty for a subject that has no row.
type labelsCopy struct {
	value []byte
	sum   uint32
}

func (c *labelCache) weigh(row *labelsCopy) int { return c.held.rows.BytesPerKey() + cap(row.value) }

// set writes over the subject's earlier copy.
func (c *labelCache) set(of hashmap.Print, value []byte) {
	var row labelsCopy
	if old := c.held.get(of); old != nil {
		row, c.bytes = *old, c.bytes-c.weigh(old)
	}
	row.value, row.sum = append(row.value[:0], value...), cachedSum(value)
	c.held.set(of, row)
	c.bytes += c.weigh(&row)
}

func (c *labelCache) trim(room int) {
	for c.held.now++; c.bytes > max(room, 0); {
		stalest := c.held.stalest()
		c.bytes -= c.weigh(c.held.get(stalest))
		c.held.rows.Delete(stalest)
	}
}

// borrowLabels is labelsOf without a copy, and gives the encoding too. Both are good until labels are next read or written.
func (c *common) borrowLabels(h *head, isNew bool) (_ *pb.LabelsRow, encoded []byte) {
	if cached := c.labelCache.held.get(h.print); cached != nil {
		checkCached(cached.value, cached.sum)
		encoded = cached.value
	} else if !isNew {
		encoded, _ = c.get(labelsKey(h.subject))
	}
	if len(encoded) == 0 {
		return nil, nil
	}
	row, err := c.spare.labels.Decode(encoded)
	if err != nil {
		damaged("a row of labels: %v", err)
	}
	return row, encoded
}
