package seeded

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
)

const lookEvery = 250 * time.Millisecond

// site is one site's machines.
type site struct {
	name     string
	machines []*machine
	// lost is the latest loss of a disk, until the site has been healthy again.
	lost atomic.Pointer[loss]
	// forgetful allows any loss. Whoever sets it knows that a copy of every step survives.
	forgetful atomic.Bool
	// misledAt is when its time was last seen to be rightly far ahead, or nil.
	misledAt atomic.Pointer[time.Time]
}

type loss struct{ of *machine }

// allowLoss reports whether a machine may come back on an old or empty disk.
// The design survives the loss of only one copy of a shard at a time.
func (s *site) allowLoss(m *machine) bool {
	earlier := s.lost.Load()
	return !m.stores() || s.forgetful.Load() || (earlier == nil || earlier.of == m) && s.lost.CompareAndSwap(earlier, &loss{m})
}

// watchRepairs notes when a lost disk has been made good, until ctx ends.
func (s *site) watchRepairs(ctx context.Context, at *reach.Site) {
	for {
		// The wait lets every report from before the loss grow stale.
		lost := s.lost.Load()
		if !syncx.Sleep(ctx, time.Second) {
			return
		}
		if lost == nil || lost.of.scarred.Load() {
			continue
		}
		if _, err := healthOf(ctx, at); err == nil {
			s.lost.CompareAndSwap(lost, nil)
		}
	}
}

// healthOf fails unless a site has no problem, and no replica or server is on the move.
func healthOf(ctx context.Context, at *reach.Site) (*tesselv1.SiteStatus, error) {
	status, err := at.Client.Admin().GetSite(ctx, &tesselv1.GetSiteRequest{Site: at.Name})
	switch {
	case err != nil:
		return nil, err
	case len(status.Problems) > 0:
		return nil, fmt.Errorf("it has problems: %q", status.Problems)
	case status.Control.GetMoving() || slices.ContainsFunc(status.Shards, (*tesselv1.ShardStatus).GetMoving):
		return nil, fmt.Errorf("replicas are being moved: %v", status)
	case len(hostsThatAre(status, tesselv1.ServerState_LEAVING)) > 0:
		return nil, fmt.Errorf("a server is still leaving: %v", status)
	}
	return status, nil
}

func (m *machine) request() *tesselv1.ServerRequest {
	return &tesselv1.ServerRequest{Site: m.site.name, Server: m.cfg.Name}
}

// remove asks for a server's removal until ctx ends, and stops it for good once the site says that it may.
func (m *machine) remove(ctx context.Context, admin tesselv1.AdminClient) {
	for syncx.Sleep(ctx, lookEvery) {
		// A site that cannot spare it refuses.
		if status, _ := admin.RemoveServer(ctx, m.request()); slices.Contains(hostsThatAre(status, tesselv1.ServerState_REMOVED), m.cfg.Name) {
			m.log.Info("removed", "server", m.cfg.Name)
			m.setInstalled(false)
			return
		}
	}
}

func hostsThatAre(status *tesselv1.SiteStatus, state tesselv1.ServerState) (names []string) {
	for _, host := range status.GetHosts() {
		if host.State == state {
			names = append(names, host.Name)
		}
	}
	return names
}
