//go:build long && linux

package blackbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/test/blackbox/office"
)

// history is what the journal says of one commitment.
type history struct {
	subject    string
	promise    *pb.Promise
	opening    *pb.Entry
	state      pb.CommitmentState
	settlement *pb.Settlement
	// release is the entry of its newest release, unless that was handed back.
	release           *pb.Entry
	overdue, unwanted bool
	// doubts has the epoch of each release that was put in doubt, or 0 if there was no release.
	doubts   []uint64
	freshKey string
	// releases has every release that it ever had, and spent the keys that it has left.
	releases map[release]bool
	spent    []*pb.FreshKey
}

type release struct {
	key   string
	epoch uint64
}

// repeatable goes by the target, and not by what the journal says of it.
func (h *history) repeatable() bool {
	return h.promise.Action == office.Ledger || h.promise.Action == office.Sensor
}

func (h *history) key(id string) string {
	if h.promise.Key != "" {
		return siteOf(h.subject) + "/k/" + h.promise.Key
	}
	return cmp.Or(h.freshKey, siteOf(h.subject)+"/c/"+id)
}

// apply reports whether the change was allowed.
func (h *history) apply(e *pb.Entry, change *pb.CommitmentChange, r *record) bool {
	ok := !settled(h.state)
	switch c := change.Change.(type) {
	case *pb.CommitmentChange_Open:
		ok = false
	case *pb.CommitmentChange_Release:
		ok = !h.unwanted && (h.state == pb.CommitmentState_OPEN && h.release == nil || h.state == pb.CommitmentState_IN_DOUBT && h.repeatable())
		h.state, h.release, h.releases[release{h.key(change.Id), e.Epoch}] = pb.CommitmentState_OPEN, e, true
	case *pb.CommitmentChange_CancelRequested:
		h.unwanted = true
	case *pb.CommitmentChange_HandlerRetried:
		ok = settled(h.state)
	case *pb.CommitmentChange_HandBack:
		ok = ok && h.release != nil
		h.state, h.release = pb.CommitmentState_OPEN, nil
	case *pb.CommitmentChange_FreshKey:
		old, restored := h.key(change.Id), r.inherited(h) && e.Epoch > r.Restored.Earlier[h.subject].Description.Epoch
		used := slices.ContainsFunc(h.spent, func(k *pb.FreshKey) bool { return k.OldKey == c.FreshKey.NewKey })
		ok = h.state == pb.CommitmentState_IN_DOUBT && h.promise.Key == "" && !restored && c.FreshKey.OldKey == old && c.FreshKey.NewKey != old && !used
		h.spent = append(h.spent, c.FreshKey)
		h.state, h.release, h.freshKey = pb.CommitmentState_OPEN, nil, c.FreshKey.NewKey
	case *pb.CommitmentChange_Doubt:
		ok = ok && (h.release != nil || r.inherited(h))
		h.state, h.doubts = pb.CommitmentState_IN_DOUBT, append(h.doubts, h.release.GetEpoch())
	case *pb.CommitmentChange_Settle:
		ok = ok && settled(c.Settle.State) && (c.Settle.Basis != pb.Basis_RULING || len(h.doubts) > 0)
		h.state, h.settlement = c.Settle.State, c.Settle
	case *pb.CommitmentChange_Overdue:
		ok = ok && !h.overdue && h.promise.Deadline != nil && !e.Time.AsTime().Add(r.ClockSkew).Before(h.promise.Deadline.AsTime())
		h.overdue = true
	case *pb.CommitmentChange_Contradict:
		ok = false // The operator and the crane never lie.
	}
	return ok
}

func (j *judgement) histories() map[string]*history {
	all := map[string]*history{}
	for subject, end := range j.Endings {
		for _, link := range end.Journal {
			for _, change := range link.Entry.Commitments {
				h := all[change.Id]
				if h == nil && change.GetOpen() != nil {
					all[change.Id] = &history{subject: subject, opening: link.Entry, promise: change.GetOpen(), state: pb.CommitmentState_OPEN, releases: map[release]bool{}}
					continue
				}
				j.holds(h != nil && h.apply(link.Entry, change, j.record), "a commitment changes only as allowed", "%s: %v in %v", subject, change, link.Entry)
			}
		}
		for _, step := range end.Rejected {
			for _, change := range step.Entry.Commitments {
				if change.GetOpen() != nil && all[change.Id] == nil && !j.rejectedByRestore(subject, step) {
					all[change.Id] = &history{subject: subject, promise: change.GetOpen(), state: pb.CommitmentState_CANCELLED}
				}
			}
		}
	}
	return all
}

func (j *judgement) commitments() {
	histories := j.histories()
	j.listings(histories)
	j.sights(histories)
	j.awaited(histories)
	if j.Restored != nil {
		j.restoredActions(histories)
	} else {
		j.actions(histories)
	}
}

func (j *judgement) listings(histories map[string]*history) {
	listed := map[string]bool{}
	for subject, end := range j.Endings {
		owed := uint32(0)
		for _, c := range end.Commitments {
			h := histories[c.Id]
			same := h != nil && !listed[c.Id] && h.subject == subject && h.state == c.State && h.overdue == c.Overdue
			j.holds(same, "a commitment is listed as its journal has it", "%v against %+v", c, h)
			listed[c.Id] = true
			if !settled(c.State) {
				owed++
			}
		}
		j.holds(owed == end.Description.OwesCount, "a subject knows what it owes", "%s: %d against %d", subject, end.Description.OwesCount, owed)
	}
	for id, h := range histories {
		j.holds(listed[id], "no commitment vanishes", "%s %+v", id, h)
	}
	whole := slices.Equal(j.Listed, slices.Sorted(maps.Keys(j.Endings))) &&
		slices.Equal(slices.Sorted(slices.Values(j.ListedCommitments)), slices.Sorted(maps.Keys(histories)))
	j.holds(whole, "a site's listings have everything once", "%q, and %d of %d commitments", j.Listed, len(j.ListedCommitments), len(histories))
}

func (j *judgement) sights(histories map[string]*history) {
	settledBy := map[string]time.Duration{}
	for _, s := range j.Sights {
		if _, seen := settledBy[s.ID]; !seen && settled(s.Commitment.GetState()) {
			settledBy[s.ID] = s.End
		}
	}
	for _, s := range j.Sights {
		h, state := histories[s.ID], s.Commitment.GetState()
		if !j.holds(h != nil && state != pb.CommitmentState_COMMITMENT_STATE_UNSPECIFIED, "no commitment vanishes", "%+v", s) {
			continue
		}
		at, seen := settledBy[s.ID]
		if settled(state) || seen && at < s.Start {
			j.holds(state == h.state, "a settlement is for good", "%+v against %+v", s, h)
		}
		unstarted := state == pb.CommitmentState_OPEN && s.Commitment.Release == nil
		j.holds(!unstarted || s.Commitment.Wait.GetReason() != "", "a commitment says why it has not started", "%+v", s)
		// A late repeat may find its commitment in doubt, or waiting under a fresh key.
		j.holds(!s.ByCrane || h.repeatable() && len(h.releases) > 0 || s.Commitment.Release != nil || settled(state), "a release is saved before its action starts", "%+v", s)
	}
}
