package lane

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Forgotten is the answer to an id that a site has no record of, if it may have lost that in the restore which began its era. Otherwise it is nil.
func Forgotten(era uint64, id string, firstSentUnixMS int64) *tesselv1.Receipt {
	if era == FirstEra {
		return nil
	}
	switch made := EraOf(id); {
	case made == 0 && SentBefore(int64(era), id, firstSentUnixMS):
	case made == 0 || made == era:
		return nil
	case made > era:
		return refusal.Receipt(refusal.New(refusal.Unavailable, "this host knows the site only from before its restore"))
	}
	receipt := refusal.Receipt(refusal.New(refusal.Superseded,
		"the site was restored from a backup since the id %q was made, so the request may have run and been forgotten", id))
	receipt.Era = era
	return receipt
}

// Abandoned is Forgotten for a shard that lost steps in an abandonment at some time, which is 0 if it has not.
func Abandoned(unixMS int64, era uint64, id string, firstSentUnixMS int64) *tesselv1.Receipt {
	// A Go client of version 4 gives the era itself, however long after an abandonment.
	if firstSentUnixMS == int64(era) {
		firstSentUnixMS = 0
	}
	if unixMS == 0 || !SentBefore(unixMS, id, firstSentUnixMS) {
		return nil
	}
	receipt := refusal.Receipt(refusal.New(refusal.Superseded,
		"servers were abandoned since the request %q was first sent, so it may have run and been forgotten", id))
	receipt.AbandonedUnixMs = unixMS
	return receipt
}

// Date dates a request by what is known of its site when it is first sent. One that is too early has a retry refused, and never run again.
func Date(era uint64, abandonedUnixMS int64) int64 { return max(int64(era)+1, abandonedUnixMS) }

// SentBefore dates a caller's own id against a time, such as an era, which is that of its restore. No id is
// remembered for over two RequestMemory, so one that seems older than that is taken not to hold a time at all.
func SentBefore(unixMS int64, id string, firstSentUnixMS int64) bool {
	if firstSentUnixMS != 0 {
		return firstSentUnixMS < unixMS
	}
	made := MadeAt(id)
	return made != 0 && made < unixMS && made > unixMS-2*limits.RequestMemory.Milliseconds()
}

// Tell is Finish for a server or tractor that gave a request its id, and sent it once. It returns the caller's
// receipt, which names the id if that may be needed. The id need not be from the pool.
func (p *Pool) Tell(id ID, receipt *tesselv1.Receipt) *tesselv1.Receipt {
	if superseded(receipt) && receipt.AbandonedUnixMs == 0 { // The id is new, so it has not run. It was only made for the wrong era.
		return refusal.Receipt(refusal.New(refusal.Unavailable, "this host has only now heard that the site was restored"))
	}
	if (id.Sequence != 0 || id.inBlock) && p.Finish(id, receipt) {
		return receipt
	}
	return Stamp(receipt, id.Name, id.Sequence)
}

func superseded(receipt *tesselv1.Receipt) bool {
	return receipt.GetPosition() == 0 && receipt.GetRefusal().GetCode() == string(refusal.Superseded)
}
