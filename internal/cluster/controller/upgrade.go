package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// An upgrade is finished by two maps. The first is the operator's decision, and has shards' leaders write the new
// format. The second follows once every shard has applied that, and lets everyone use it. So no writer is ahead of its shard.

// upgradeStatus says how a site's upgrade stands. missing are the processes that did not answer a roll call.
func upgradeStatus(m *pb.SiteMap, view *membership.View, missing []string) *tesselv1.Upgrade {
	u := &tesselv1.Upgrade{Format: m.Active(), Version: version.Current, Finishing: m.Logs() > m.Active()}
	switch {
	case u.Format >= u.Version:
		return u
	case u.Finishing:
		if behind := shardsBefore(m.Logs(), view); behind != nil {
			u.Blockers = []string{placement.ShardList(behind) + ": no leader has saved anything in the new format yet"}
		}
	default:
		u.Blockers = blockers(m, view, missing)
		u.Closed, _ = byFolder(m, view)
	}
	u.Waiting = version.Waiting(u.Format)
	return u
}

// UpgradeByCode says it for the answer of an older server, which knows nothing of this version but who runs it.
func UpgradeByCode(status *tesselv1.SiteStatus) *tesselv1.Upgrade {
	format := max(status.Upgrade.GetFormat(), version.Oldest)
	u := &tesselv1.Upgrade{Format: format, Version: version.Current, Waiting: version.Waiting(format)}
	for _, use := range status.Code {
		if runs := use.Code.GetVersion(); runs < version.Current {
			for _, name := range use.Servers {
				u.Blockers = append(u.Blockers, older("server", name, runs))
			}
			for _, name := range use.Workers {
				u.Blockers = append(u.Blockers, older("worker", name, runs))
			}
		}
	}
	if u.Blockers == nil {
		u.Blockers = []string{"the server that answered has no site map"}
	}
	return u
}

func older(role, name string, runs uint32) string {
	return fmt.Sprintf("the %s %s runs version %d", role, name, runs)
}

func blockers(m *pb.SiteMap, view *membership.View, missing []string) (list []string) {
	for _, server := range m.GetServers() {
		if _, heard := view.Heard[server.Name]; server.State != tesselv1.ServerState_REMOVED && (!heard || slices.Contains(missing, server.Name)) {
			list = append(list, "the server "+server.Name+" is silent")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		member := view.Heard[name]
		if runs := member.GetCode().GetVersion(); runs < version.Current && m.Server(m.ID(name)).GetState() != tesselv1.ServerState_REMOVED {
			list = append(list, older(member.Role(), name, runs))
		}
	}
	var unreported, crowded []uint32
	for shard := range uint32(view.Shards()) {
		leader := view.Heard[view.Leaders[shard].Link.Name]
		report := leader.GetUpgrades()[shard]
		for _, name := range report.GetOldTractors() {
			list = append(list, fmt.Sprintf("the tractor %s holds its subject, and is older than version %d", name, version.WithTractors.Oldest))
		}
		if report.GetMoreOldTractors() {
			crowded = append(crowded, shard)
		}
		if report == nil && (leader.Presence == nil || leader.GetCode().GetVersion() >= version.Current) {
			unreported = append(unreported, shard)
		}
	}
	if crowded != nil {
		list = append(list, placement.ShardList(crowded)+": more such tractors hold subjects; see tessel host list")
	}
	if unreported != nil {
		list = append(list, placement.ShardList(unreported)+": no leader has said which tractors hold subjects")
	}
	return list
}

// shardsBefore lists those of which no server says that they have applied a format.
func shardsBefore(format uint32, view *membership.View) (shards []uint32) {
	for shard := range uint32(view.Shards()) {
		var applied uint32
		for _, member := range view.Heard {
			if member.Class == tesselv1.HostClass_SERVER {
				applied = max(applied, member.Upgrades[shard].GetFormat())
			}
		}
		if applied < format {
			shards = append(shards, shard)
		}
	}
	return shards
}

// finishUpgrade returns nil if the outcome is unknown.
func (r *Replica) finishUpgrade(ctx context.Context, current *pb.SiteMap) *pb.Result {
	if current.Logs() >= version.Current {
		return &pb.Result{MapVersion: current.Version}
	}
	if found := blockers(current, r.Roster.View(), nil); found != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.FinishBlocked(found...)}
	}
	if open := r.closeFolders(ctx, current); open != nil {
		return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refusal.FinishBlocked(fmt.Sprintf("the servers %v have not closed their data folders to earlier versions; the finish goes on when they can", open))}
	}
	next := current.CloneVT()
	next.Version, next.LogFormat = current.Version+1, version.Current
	if !r.propose(ctx, next) {
		return nil
	}
	r.Log.Info("finishing the upgrade", "version", version.Current)
	return &pb.Result{MapVersion: next.Version}
}

// Nothing else is planned during the wait for the servers' folders, so that is short and rare.
const (
	closingTime = 2 * time.Second
	resumeEvery = 15 * time.Second
)

// mayResumeFinish holds if one was cut short after it had barred some server's way back.
func mayResumeFinish(m *pb.SiteMap, view *membership.View) bool {
	if m.Logs() >= version.Current {
		return false
	}
	closed, _ := byFolder(m, view)
	return closed != nil && blockers(m, view, nil) == nil
}

// closeFolders returns the servers that could still go back. None may once the decision is in a log,
// since an earlier version would commit it.
func (r *Replica) closeFolders(ctx context.Context, m *pb.SiteMap) (open []string) {
	ctx, cancel := context.WithTimeout(ctx, closingTime)
	defer cancel()
	r.Roster.Announce(func(p *pb.Presence) { p.FinishesAt = version.Current })
	defer r.Roster.Announce(func(p *pb.Presence) { p.FinishesAt = 0 })
	for {
		view, changed := r.Roster.Watch()
		if _, open = byFolder(m, view); open == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return open
		case <-changed:
		}
	}
}

// byFolder divides the site's servers by whether they say that their folders are closed to earlier versions.
func byFolder(m *pb.SiteMap, view *membership.View) (closed, open []string) {
	for _, server := range m.GetServers() {
		switch {
		case server.State == tesselv1.ServerState_REMOVED:
		case view.Heard[server.Name].GetFolderFormat() >= version.Current:
			closed = append(closed, server.Name)
		default:
			open = append(open, server.Name)
		}
	}
	return closed, open
}

// followUpgrade returns the next map of a finish, if one is due. A shard that is ahead
// of the map shows a decision which a forced recovery has lost, and that cannot be undone.
func followUpgrade(current *pb.SiteMap, view *membership.View) *pb.SiteMap {
	if current.Active() >= version.Current {
		return nil
	}
	next := current.CloneVT()
	next.Version++
	if current.ActiveFormat < version.Oldest { // The last release must be told what this one takes for granted.
		next.StartAt(version.Oldest)
		return next
	}
	for format := uint32(version.Current); format > current.Logs(); format-- {
		if len(shardsBefore(format, view)) < view.Shards() {
			next.LogFormat = format
			return next
		}
	}
	if current.Active() == current.Logs() || shardsBefore(current.Logs(), view) != nil {
		return nil
	}
	next.ActiveFormat = current.Logs()
	return next
}

// upgradeWarnings are no problems, since a rolling update waits for those to go before each next server.
func upgradeWarnings(u *tesselv1.Upgrade, view *membership.View) (warnings []string) {
	switch {
	case u.Finishing:
		warnings = append(warnings, fmt.Sprintf("the upgrade to version %d is finishing; see tessel upgrade status", u.Version))
	case u.Format < u.Version:
		warnings = append(warnings, fmt.Sprintf("the upgrade to version %d is not finished, so some fixes wait; see tessel upgrade status", u.Version))
	}
	for _, name := range slices.Sorted(maps.Keys(view.Heard)) {
		if member := view.Heard[name]; member.Outdated {
			warnings = append(warnings, older(member.Role(), name, member.GetCode().GetVersion())+", and is given no subjects since the site's upgrade is finished")
		}
	}
	return warnings
}
