package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/expiry"
)

// relayedStatusTime bounds the wait for another site's server, which spends half of it at most on its roll call.
const relayedStatusTime = 2 * time.Second

// handOverTime is ample for a new leader to take over and count its copies.
const handOverTime = 500 * time.Millisecond

// Status describes the site. Only its own servers know its tractors, so a guest asks one of them.
func (b backend) Status(ctx context.Context, mapVersion uint64) *tesselv1.SiteStatus {
	if b.node.cfg.isServer() {
		return b.node.status(ctx, mapVersion)
	}
	ctx, cancel := context.WithTimeout(ctx, relayedStatusTime)
	defer cancel()
	if group, led := b.node.awaitAnyLeader(ctx); led {
		deadline, _ := ctx.Deadline()
		q := &pb.Query{Query: &pb.Query_SiteStatus{SiteStatus: mapVersion}, WaitMs: uint32(max(time.Until(deadline).Milliseconds()/2, 0))}
		if answer, err := b.Query(ctx, group, q); err == nil {
			return answer.GetSiteStatus()
		}
	}
	status := b.node.status(ctx, mapVersion)
	status.Problems = append(status.Problems, "no server of the site gave its status, so its tractors are not known")
	return status
}

func (n *lifetime) awaitAnyLeader(ctx context.Context) (group uint32, ok bool) {
	for {
		view, changed := n.roster.Watch()
		if led := slices.IndexFunc(view.Leaders, func(l membership.Leader) bool { return l.Term != 0 }); led >= 0 {
			return uint32(led), true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, false
		}
	}
}

func (n *lifetime) answerStatus(ctx context.Context, mapVersion uint64, patience time.Duration) *pb.Answer {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return &pb.Answer{Answer: &pb.Answer_SiteStatus{SiteStatus: n.status(ctx, mapVersion)}}
}

// awaitHandOvers returns a view in which no group is just between two leaders, if one comes soon.
func (n *lifetime) awaitHandOvers(ctx context.Context, m *pb.SiteMap) *membership.View {
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	for {
		view, changed := n.roster.Watch()
		if ctx.Err() != nil || !controller.MayBeHandingOver(m, view) {
			return view
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// status is the site as this process sees it.
func (n *lifetime) status(ctx context.Context, mapVersion uint64) *tesselv1.SiteStatus {
	m, changed := n.maps.Watch()
	for m.GetVersion() < mapVersion && ctx.Err() == nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
		m, changed = n.maps.Watch()
	}
	_, missing := n.roster.CallRoll(ctx)
	status := controller.Status(m, n.awaitHandOvers(ctx, m), missing, n.fleet.List())
	status.Problems = append(status.Problems, n.maps.Obstacles()...)
	for _, peer := range n.mesh.Peers() {
		if peer.OtherVersion {
			status.Problems = append(status.Problems, peer.Name+" last answered with another release's version, so it cannot be linked to; the changelog has the steps of an upgrade")
		}
	}
	status.Warnings = append(status.Warnings, breakerWarnings(status.Hosts)...)
	status.Warnings = append(status.Warnings, onBoardWarnings(n.fleet.Links(func(string) bool { return true }))...)
	if outage := n.fleet.Outage(); outage != "" {
		status.Problems = append(status.Problems, outage)
	}
	view := n.roster.View()
	n.reportArchive(status, m, view)
	status.Warnings = append(status.Warnings, expiry.Warnings(m, view)...)
	status.Code = codeInUse(view, n.fleet.Code())
	status.Warnings = append(status.Warnings, codeWarnings(view, status.Tractors)...)
	status.Warnings = slices.Concat(status.Warnings, commandWarnings(view), n.expiryWarnings())
	status.Warnings = append(status.Warnings, oldTractorWarnings(n.fleet.AwaitingUpgrade())...)
	status.Warnings = append(status.Warnings, fullTractorWarnings(status.Tractors)...)
	status.Warnings = append(status.Warnings, strayReportWarnings(status.Hosts)...)
	status.OtherSites = slices.Sorted(maps.Keys(n.cfg.Others))
	return status
}

func strayReportWarnings(hosts []*tesselv1.HostStatus) (warnings []string) {
	for _, host := range hosts {
		if host.StrayReport != "" {
			warnings = append(warnings, host.Name+" lately had a report that matches no saved release, on "+host.StrayReport)
		}
	}
	return warnings
}

func fullTractorWarnings(tractors []*tesselv1.TractorStatus) []string {
	const advice = "it records nothing until someone makes room, and a server runs its subject once its lease has lapsed"
	full := slices.DeleteFunc(slices.Clone(tractors), func(t *tesselv1.TractorStatus) bool { return !t.DiskFull })
	switch len(full) {
	case 0:
		return nil
	case 1:
		return []string{fmt.Sprintf("a tractor's disk is full (%s); %s", full[0].Name, advice)}
	}
	return []string{fmt.Sprintf("%d tractors' disks are full (such as %s); %s", len(full), full[0].Name, advice)}
}
