package shard

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/damage"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

// labelCache keeps copies of the labels' rows that were written last, since reading one from the disk costs more than all the rest of a step.
// It sees every write, but in a mirror, where it stays empty.
type labelCache struct {
	held  rowcache.Cache[labelsCopy]
	bytes int
}

// labelsCopy is empty for a subject that has no row.
type labelsCopy struct {
	value []byte
	sum   uint32
}

func (c *labelCache) weigh(row *labelsCopy) int { return c.held.BytesPerRow() + cap(row.value) }

// set writes over the subject's earlier copy.
func (c *labelCache) set(of hashmap.Print, value []byte) {
	var row labelsCopy
	if old := c.held.Get(of); old != nil {
		row, c.bytes = *old, c.bytes-c.weigh(old)
	}
	row.value, row.sum = append(row.value[:0], value...), damage.Sum(value)
	c.held.Set(of, row)
	c.bytes += c.weigh(&row)
}

func (c *labelCache) trim(room int) {
	for c.held.EndBatch(); c.bytes > max(room, 0); {
		stalest := c.held.Stalest()
		c.bytes -= c.weigh(c.held.Get(stalest))
		c.held.Forget(stalest)
	}
}

// borrowLabels is labelsOf without a copy, and gives the encoding too. Both are good until labels are next read or written.
func (c *common) borrowLabels(h *head, isNew bool) (_ *pb.LabelsRow, encoded []byte) {
	if cached := c.labelCache.held.Get(h.print); cached != nil {
		damage.Check(cached.value, cached.sum)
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
