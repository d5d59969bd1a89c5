package nemesis

import (
	"context"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

// tally adds up a counter that starts again with its process.
type tally struct{ earlier, now uint64 }

// CountFencedWrites asks each site how many writes of stale incarnations it has
// refused. It returns the total so far, or nil if no site has ever answered. A
// server that is killed takes with it what it counted since the last call.
func (t *Timeline) CountFencedWrites(ctx context.Context) *uint64 {
	_ = together(allSites(t.plan), func(site uint32) error { // A site that does not answer keeps its last count.
		status, err := reach.Ask(ctx, t.operators[site], tesselv1.AdminClient.GetSite, &tesselv1.GetSiteRequest{Site: t.plan.Sites[site].Name})
		for _, host := range status.GetHosts() {
			if host.Heard {
				t.noteFenced(host.Name, host.FencedWrites)
			}
		}
		return err
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.fenced) == 0 {
		return nil
	}
	var total uint64
	for _, host := range t.fenced {
		total += host.earlier + host.now
	}
	return &total
}

func (t *Timeline) noteFenced(name string, count uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	host := t.fenced[name]
	if host == nil {
		host = new(tally)
		t.fenced[name] = host
	}
	if count < host.now {
		host.earlier += host.now
	}
	host.now = count
}
