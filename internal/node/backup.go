package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
	"github.com/tessel-freight/tessel/internal/storage/diskhealth"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

func (g *groups) offerBackups() {
	cfg := &g.node.cfg
	g.backups = backup.New(backup.Config{
		Cluster: cfg.Cluster, Site: cfg.Site, Shards: cfg.Shards, Map: g.node.maps.Map, Roster: g.node.roster, Replicas: g.shards,
		ReadSegment: g.readSegment, Archive: g.archive(), Clock: g.node.clock, Log: cfg.Log,
		Dial: func(ctx context.Context, server string) (io.ReadWriteCloser, error) {
			return g.transport().connect(ctx, server, forBackup)
		},
	})
}

// Restore fills the empty data folder of one founder from a backup. The site's other servers start
// empty, and are sent copies. fromCluster names the backup's cluster, if that is not the config's.
// The site is a drill unless it is said to replace the earlier one: nothing here can show that that has stopped.
func Restore(ctx context.Context, cfg Config, from *backup.Reader, fromCluster string, replaces bool) (err error) {
	cfg.Shards = cmp.Or(cfg.Shards, int(from.Summary.Shards))
	if err := cfg.complete(); err != nil {
		return err
	}
	switch found := from.Summary; {
	case found.Site != cfg.Site || found.Cluster != cmp.Or(fromCluster, cfg.Cluster):
		return fmt.Errorf("%w: of %q in cluster %q, and not of %q in %q", backup.ErrForeign, found.Site, found.Cluster, cfg.Site, cmp.Or(fromCluster, cfg.Cluster))
	case int(found.Shards) != cfg.Shards:
		return fmt.Errorf("the backup has %d shards, so the config must too, and not %d", found.Shards, cfg.Shards)
	case !slices.Contains(cfg.founders(), cfg.Name):
		return fmt.Errorf("%s is not among the founders %v; restore to one of those", cfg.Name, cfg.founders())
	}
	from.Summary.Drill = !replaces
	if from.Summary.Drill && len(cfg.Contacts) > 0 {
		return errors.New("a drill would reach the live site through the setting contacts; take that out of the settings of all the drill's servers and workers, or give --replace if the earlier site is gone for good")
	}
	// A server that waited for a site only assumed its layout.
	owner := cfg.owner()
	owner.Layout = cmp.Or(datadir.StoredLayout(cfg.Env.FS, cfg.DataDir), owner.Layout)
	data, err := datadir.Open(cfg.Env.FS, cfg.DataDir, cfg.Env.Machine, owner, rand.Uint64()|1)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	return data.Restore(cfg.leftByWaiting(data), func() error {
		if err := data.SetLayout(cfg.owner().Layout); err != nil {
			return err
		}
		return cfg.fill(ctx, data, from)
	})
}

// leftByWaiting lists what a server writes before it belongs to any site, if the folder is such a one's.
// A map or a log is not among those, so a folder that has either is still refused.
func (c *Config) leftByWaiting(data *datadir.Folder) []string {
	segments, err := c.Env.FS.List(data.Path(segmentFolder))
	if data.SiteID != 0 || !data.Has("unused") || len(segments) > 0 || err != nil {
		return nil
	}
	return []string{storeFolder, segmentFolder, datadir.WordFile, "unused", "ballast", "probe", "following", "suspects", "standbys",
		"lifetimes", "lifetimes.new", "lifetimes.old", "lifetimes.spare"}
}

func (c *Config) fill(ctx context.Context, data *datadir.Folder, from *backup.Reader) error {
	var founders []*pb.Server
	for _, name := range c.founders() {
		founders = append(founders, &pb.Server{Name: name, Address: c.addresses()[name], State: tesselv1.ServerState_ACTIVE})
	}
	// It gets a new id, under which it believes no process of the earlier site.
	site := placement.Restored(founders, c.Shards+1, c.Name)
	if from.Summary.Drill { // Earlier versions know of no drills, and would call outside systems.
		site.StartAt(version.Current)
	}
	files, err := diskhealth.GuardManifest(c.Env.FS, data.Path(storeFolder))
	if err != nil {
		return err
	}
	state, err := store.Open(store.Config{FS: files, Dir: data.Path(storeFolder), SegmentDir: data.Path(segmentFolder), Site: c.Site})
	if err != nil {
		return err
	}
	from.LastLoss = data.LastLoss()
	err = from.Restore(ctx, state, c.Archive, site, c.Env.Clock.Now)
	if err = cmp.Or(err, state.Close()); err != nil {
		return err
	}
	site.Era, site.BackupUnixMs = from.Summary.EpochFloor, from.Summary.LostAfter.AsTime().UnixMilli()
	site.Drill, site.Founding = from.Summary.Drill, from.Founding
	if err := data.Raise(site.Logs()); err != nil {
		return err
	}
	return controller.Plant(data, site)
}
