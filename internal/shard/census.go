package shard

import (
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Census adds a shard to a summary. For one that is to be verified, it checks every journal against its hash chain.
// It stops with the first error that stop returns.
func Census(tables Reader, sum *pb.BackupSummary, stop func() error) error {
	return guard(func() {
		v := newView(tables)
		sum.HighestEpoch = max(sum.HighestEpoch, v.restoration().GetEpochFloor())
		v.scanUnder(nameTable.key(), func(subject, _ []byte) bool {
			must(stop())
			h := v.head(string(subject))
			if sum.Verified {
				v.checkChain(h)
			}
			sum.Subjects++
			sum.Entries += h.position - h.ExpiredThrough
			sum.Unsettled += uint64(h.UnsettledItems)
			sum.HighestEpoch = max(sum.HighestEpoch, h.Epoch)
			return true
		})
	})
}

func (v *view) checkChain(h *head) {
	hash, broken := v.firstHash(h), uint64(0)
	v.links(h, h.ExpiredThrough, func(link Link) bool {
		if hash = chain.Next(hash, link.Entry); hash != link.Hash {
			broken = link.Position
		}
		return broken == 0
	})
	switch {
	case broken > 0:
		damaged("entry %d of %q does not extend its chain", broken, h.subject)
	case hash != h.hash:
		damaged("the journal of %q does not end at its head", h.subject)
	}
}
