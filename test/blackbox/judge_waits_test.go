//go:build long && linux

package blackbox

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// awaited judges the settlements in receipts.
func (j *judgement) awaited(histories map[string]*history) {
	for _, a := range j.Attempts {
		r := a.Receipt
		if a.Verb != send || j.Requests[a.Tag].AwaitMs == 0 || r.Status != pb.Status_SAVED && len(r.Settlements) == 0 {
			continue
		}
		if !j.holds(len(r.Settlements) == len(r.Commitments), "a receipt that waited has a settlement for each commitment", "%v", a) {
			continue
		}
		for i, s := range r.Settlements {
			h := histories[r.Commitments[i]]
			if !settled(s.State) {
				rejected := r.Status == pb.Status_PROVISIONAL && h != nil && h.opening == nil
				stopped := slices.ContainsFunc(j.OrderlyStops, func(f fault) bool { return f.Target == a.Via && f.Start <= a.End && a.Start <= f.End })
				// Monotonic clocks may differ by 1%.
				j.holds(rejected || stopped || a.End-a.Start >= a.Wait*98/100, "a wait ends only with a settlement or at its bound", "%v", a)
				continue
			}
			var saved *pb.Settlement
			if h != nil {
				saved = h.settlement
			}
			same := s.State == saved.GetState() && s.Basis == saved.GetBasis() && s.By == saved.GetBy() && s.Reason == saved.GetReason() && bytes.Equal(s.Data, saved.GetData())
			j.holds(same && r.Status == pb.Status_SAVED, "a settlement in a receipt is the journal's", "%v against %v", a, saved)
		}
	}
}

// settledAt gives the position of the entry that settles each commitment.
func (r *record) settledAt() map[string]uint64 {
	all := map[string]uint64{}
	for _, end := range r.Endings {
		for _, link := range end.Journal {
			for _, change := range link.Entry.Commitments {
				if change.GetSettle() != nil {
					all[change.Id] = link.Entry.Position
				}
			}
		}
	}
	return all
}

// leastWait is how long a call with that time limit must wait for a settlement that does not come.
func (q request) leastWait(limit time.Duration) time.Duration {
	// The wait ends up to 500 ms before the deadline, and a forwarded call may lose that twice.
	return min(time.Duration(q.AwaitMs)*time.Millisecond, limit-time.Second)
}
