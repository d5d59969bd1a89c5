package seeded

import (
	"context"
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

// demandReasonsForDoubt fails if a commitment is left in doubt, though the server that had its
// release still runs and lost no reply. The checker cannot tell, since its record lacks the mischief.
func (m *meddler) demandReasonsForDoubt(ctx context.Context, endings []*ending) error {
	alive := map[uint64]bool{}
	for _, e := range endings {
		for _, subject := range e.subjects {
			alive[subject.Holder.GetBoot()] = subject.Holder != nil && subject.Holder.Class != tesselv1.HostClass_TRACTOR
		}
	}
	for i, e := range endings {
		for _, subject := range e.subjects {
			unexplained := slices.DeleteFunc(slices.Clone(subject.Owes), m.lostReply)
			if len(unexplained) == 0 {
				continue
			}
			hosts, err := hostsByEpoch(ctx, m.cluster.Sites[i], subject)
			if err != nil {
				return err
			}
			for _, owed := range unexplained {
				if host := hosts[owed.Release.GetEpoch()]; alive[host.GetBoot()] {
					return fmt.Errorf("%s is left in doubt, though the process of %s that had its release still runs: %v", owed.Id, host.Name, owed)
				}
			}
		}
	}
	return nil
}

func (m *meddler) lostReply(owed *tesselv1.Commitment) bool {
	return slices.ContainsFunc(m.machines, func(one *machine) bool {
		one.mu.Lock()
		defer one.mu.Unlock()
		return one.life != nil && one.life.server != nil && one.life.server.LostReply(owed.IdempotencyKey)
	})
}

func hostsByEpoch(ctx context.Context, at *reach.Site, subject *tesselv1.Description) (map[uint64]*tesselv1.Host, error) {
	hosts := map[uint64]*tesselv1.Host{}
	for request := (&tesselv1.ReadJournalRequest{Subject: subject.Subject}); request.After < subject.Position; {
		page, err := at.API().ReadJournal(ctx, request)
		if err != nil || len(page.Entries) == 0 {
			return hosts, err
		}
		for _, linked := range page.Entries {
			request.After, request.AfterHash = linked.Entry.Position, linked.Hash
			if linked.Entry.Begin != nil {
				hosts[linked.Entry.Epoch] = linked.Entry.Begin.Host
			}
		}
	}
	return hosts, nil
}
