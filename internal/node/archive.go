package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	announceArchiveEvery = time.Second
	// restoreIsNews is for how long the status tells of a restore.
	restoreIsNews = 24 * time.Hour
)

// newArchiver returns nil if the server has no archive.
func (g *groups) newArchiver() *archiver.Archiver {
	n, cfg := g.node, &g.node.cfg
	if cfg.Archive == nil {
		return nil
	}
	record := func(ctx context.Context, shard uint32, command *pb.Command) error {
		result, err := n.router.Command(ctx, shard, command)
		if err == nil && result.Refusal != nil {
			return result.Refusal
		}
		return err
	}
	return archiver.New(archiver.Config{
		Segments: archiver.Segments{Store: cfg.Archive, Site: cfg.Site}, Limit: cfg.LocalHistoryBytes, Shards: cfg.Shards,
		Local: g.state.Segments(), Read: g.readSegment, Clock: cfg.Env.Clock, Log: cfg.Log,
		State: func(shard uint32) *store.Shard {
			if r := g.shards.Get(shard); r != nil {
				return r.State()
			}
			return nil
		},
		Leads: func(shard uint32) bool { return n.roster.View().Leaders[shard].Link.Name == cfg.Name },
		Full:  g.lowOnRoom,
		Record: func(ctx context.Context, shard uint32, segments uint64) error {
			return record(ctx, shard, &pb.Command{Command: &pb.Command_Archived{Archived: segments}})
		},
		SiteID:   func() uint64 { return n.maps.Map().GetSiteId() },
		ReadOnly: func() bool { return n.maps.Map().GetDrill() },
		MustMark: func(siteID uint64) bool {
			// Only a leader is sure to have applied an earlier record.
			r := g.shards.Get(0)
			if r == nil || !r.MaySeal() {
				return false
			}
			marked, err := r.State().ArchiveMarked(siteID)
			return err == nil && !marked
		},
		RecordMark: func(ctx context.Context, siteID uint64) error {
			return record(ctx, 0, &pb.Command{Command: &pb.Command_ArchiveMarked{ArchiveMarked: siteID}})
		},
	})
}

// archive returns nil if the server has none.
func (g *groups) archive() archive.Store {
	if g.archiver == nil {
		return nil
	}
	return g.archiver.Store
}

func (g *groups) readSegment(ctx context.Context, info segment.Info) ([]byte, error) {
	file, err := g.state.Fetch(ctx, info)
	// The archive is asked last, since a server drops its copy only once that has one.
	if err != nil && g.history.NoServerHas(ctx, info) && (g.archiver == nil || archive.IsBad(g.archiver.Check(ctx, info))) {
		err = fmt.Errorf("%w: %w", segment.ErrLost, err)
	}
	return file.Data, err
}

// keepArchive sets the archive's work going, if there is one.
func (n *lifetime) keepArchive() {
	g := n.groups
	if g.archiver == nil {
		return
	}
	n.spawn(g.archiver.Run)
	if n.cfg.ContinuousBackup {
		n.spawn(g.backups.KeepContinuous)
	}
	n.spawn(func(ctx context.Context) {
		// The next server to keep the continuous backup may be unable to look up its time.
		var backedUp time.Time
		for ok := true; ok; ok = syncx.Sleep(ctx, announceArchiveEvery) {
			status := g.archiver.Status()
			own := g.backups.Standing()
			backedUp = backup.Later(backedUp, own.BackedUp, n.clock.Now())
			if status.ContinuousBackup = n.cfg.ContinuousBackup && !n.maps.Map().GetDrill(); !backedUp.IsZero() {
				status.BackedUp = timestamppb.New(backedUp)
			}
			if own.Failure != nil {
				status.BackupFailure = own.Failure.Error()
			}
			if own.Unlisted != nil {
				status.ListingFailure = own.Unlisted.Error()
			}
			if own.Lost != nil {
				status.BadObjects, status.BadObjectExample = status.BadObjects+1, own.Lost.Error()
			}
			n.roster.Announce(func(p *pb.Presence) { p.Archive = status })
		}
	})
}

func unmarked(a *tesselv1.ArchiveStatus) bool { return strings.Contains(a.Failure, archiver.Unmarked) }

// reportArchive adds what the servers say of the archive, and of a recent restore.
func (n *lifetime) reportArchive(status *tesselv1.SiteStatus, m *pb.SiteMap, view *membership.View) {
	now := n.clock.Now()
	if m.GetBackupUnixMs() != 0 && now.Sub(time.UnixMilli(int64(m.Era))) < restoreIsNews {
		status.Warnings = append(status.Warnings, "the site was restored, and has lost all that was saved after "+time.UnixMilli(m.BackupUnixMs).UTC().Format(time.RFC3339))
	}
	if m.GetDrill() {
		status.Warnings = append(status.Warnings, errDrill.Error())
	}
	problem := func(format string, args ...any) {
		status.Problems = append(status.Problems, fmt.Sprintf(format, args...))
	}
	// The first shard's leader marks the archive and keeps the backup, so neither begins until it has been given the setting.
	var awaitsMark, awaitsKeeper bool
	if len(view.Leaders) > 0 {
		first, heard := view.Heard[view.Leaders[0].Link.Name]
		awaitsMark, awaitsKeeper = heard && first.GetArchive() == nil, heard && !first.GetArchive().GetContinuousBackup()
	}
	var without []string
	for _, host := range status.Hosts {
		own := view.Heard[host.Name].GetArchive()
		if own == nil {
			if host.Heard && host.Class == tesselv1.HostClass_SERVER && host.State != tesselv1.ServerState_REMOVED {
				without = append(without, host.Name)
			}
			continue
		}
		status.Archive = cmp.Or(status.Archive, &tesselv1.ArchiveStatus{Address: own.Address, ContinuousBackup: own.ContinuousBackup})
		all := status.Archive
		if own.Address != all.Address || own.ContinuousBackup != all.ContinuousBackup {
			status.Warnings = append(status.Warnings, host.Name+" has other settings for the archive than other servers")
		}
		unbegun := awaitsMark && own.ArchivedSegments == 0 && unmarked(own)
		// Only one server tries to make the mark, and its failure is the cause of the others'.
		if own.Failure != "" && !unbegun && (all.Failure == "" || unmarked(all) && !unmarked(own)) {
			all.Failure = host.Name + ": " + own.Failure
		}
		all.ArchivedSegments, all.WaitingSegments, all.BadObjects = all.ArchivedSegments+own.ArchivedSegments, all.WaitingSegments+own.WaitingSegments, all.BadObjects+own.BadObjects
		all.Unconfirmed, all.ListingFailure = all.Unconfirmed || own.Unconfirmed, cmp.Or(all.ListingFailure, own.ListingFailure)
		all.BadObjectExample, all.BackupFailure = cmp.Or(all.BadObjectExample, own.BadObjectExample), cmp.Or(all.BackupFailure, own.BackupFailure)
		if all.ContinuousBackup = all.ContinuousBackup || own.ContinuousBackup; own.BackedUp != nil {
			all.BackedUp = timestamppb.New(backup.Later(all.BackedUp.AsTime(), own.BackedUp.AsTime(), now))
		}
	}
	all := status.Archive
	if all == nil {
		if n.cfg.BackupUndecided && !m.GetDrill() {
			status.Warnings = append(status.Warnings, "the site keeps no backup, so all is lost if its disks are; give every server an archive, or set archive: none")
		}
		return
	}
	for _, name := range without {
		status.Warnings = append(status.Warnings, name+" has no archive in its settings, and other servers have")
	}
	if all.Unconfirmed {
		status.Warnings = append(status.Warnings, fmt.Sprintf("no history is dropped until the archive %s is confirmed, and servers fetch back any that they had dropped; "+
			"see that it is mounted, and then make an empty file there named %s",
			all.Address, archiver.Confirmation))
	}
	if all.Failure != "" {
		problem("the archive %s fails, so %d segments wait for it, no local copy is dropped, and dropped entries cannot be read: %s", all.Address, all.WaitingSegments, all.Failure)
	}
	if all.BadObjects > 0 {
		problem("up to %d objects in the archive are missing or damaged, and no copy has mended them yet; for one, %s", all.BadObjects, all.BadObjectExample)
	}
	if all.ListingFailure != "" {
		problem("no old backup is deleted, since %s", all.ListingFailure)
	}
	why := cmp.Or(all.BackupFailure, "it is under way")
	switch age := now.Sub(all.BackedUp.AsTime()); {
	case !all.ContinuousBackup:
	// Version 6 keeps none by default, and a roll must not wait for it.
	case all.BackedUp == nil && (awaitsKeeper || len(without) > 0), awaitsKeeper && m.Active() < version.Current:
		status.Warnings = append(status.Warnings, "there is no continuous backup until every server has the settings for it")
	case all.BackedUp == nil:
		problem("no continuous backup is known yet: %s", why)
	case age > backup.MostLoss:
		problem("the continuous backup is %v old: %s", age.Round(time.Second), why)
	}
}
