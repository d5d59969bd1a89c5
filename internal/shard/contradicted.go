package shard

import (
	"bytes"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// contradictionLife is how long one is counted for operators. Its commitment shows it for good.
const contradictionLife = 24 * time.Hour

func contradictedAt(unixMS int64) rowKey {
	return contradictedTable.key().number(uint64(unixMS) ^ signBit)
}

// listContradiction follows each change to a commitment. earlier is the one that it had before, or nil.
func (s *commitmentStore) listContradiction(earlier *tesselv1.Settlement, c *tesselv1.Commitment) {
	if c.Contradiction != nil && earlier == nil && s.follows(contradictionsAreListed) && !s.mirrors {
		s.out.put(contradictedAt(s.wallUnixMS).text(c.Subject).last(c.Id), nil)
	}
}

// unlistContradiction looks twice as far back as they are counted, since that goes by another clock.
func (s *commitmentStore) unlistContradiction(subject, id string) {
	var listed rowKey
	own := rowKey{}.text(subject).last(id)
	s.rows.scan(contradictedAt(s.wallUnixMS-2*contradictionLife.Milliseconds()), contradictedTable.key().end(), func(key, _ []byte) bool {
		if bytes.Equal(key[1+numberBytes:], own) {
			listed = bytes.Clone(key)
		}
		return listed == nil
	})
	if listed != nil {
		s.out.remove(listed)
	}
}

func (v *view) countContradictions(s *tesselv1.Stalled, now time.Time) {
	v.scan(contradictedAt(now.Add(-contradictionLife).UnixMilli()), contradictedTable.key().end(), func(key, _ []byte) bool {
		subject, id := cutText(key[1+numberBytes:])
		s.Contradicted, s.ContradictedExample = s.Contradicted+1, "commitment "+string(id)+" of "+subject
		return s.Contradicted < limits.PageItems
	})
}
