package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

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
		ReadSegment: g.readSegment, Archive: g.archive(), Period: cfg.KeepHistory, WentBack: g.node.maps.WentBack, Clock: g.node.clock, Log: cfg.Log,
		KeyUses: g.node.siteKeyUses,
		AskShard: func(ctx context.Context, shard uint32, q *pb.Query) (*pb.Answer, error) {
			return g.node.router.Query(ctx, shard, q)
		},
		Dial: func(ctx context.Context, server string) (io.ReadWriteCloser, error) {
			return g.transport().connect(ctx, server, forBackup)
		},
	})
}

// Restoring is what an operator says of a restore.
type Restoring struct {
	// FromCluster names the backup's cluster, if that is not the config's.
	FromCluster string
	// Replaces says that the earlier site is gone. Otherwise the new one is a drill, since nothing here can prove that.
	Replaces bool
	// BringsBack names the founders that will start, though the earlier site had removed them.
	BringsBack []string
	// AboveEra is that of an earlier restore, of which only another site has a record.
	AboveEra int64
}

// mostEraLead keeps a mistyped era from holding the site in the future for good.
const mostEraLead = 10 * 365 * 24 * time.Hour

func (r Restoring) check(cfg *Config, from *backup.Reader) error {
	removed := slices.DeleteFunc(cfg.founders(), func(name string) bool {
		return !slices.Contains(from.Removed, name) || slices.Contains(r.BringsBack, name)
	})
	switch found, cluster := from.Summary, cmp.Or(r.FromCluster, cfg.Cluster); {
	case found.Site != cfg.Site || found.Cluster != cluster:
		return fmt.Errorf("%w: of %q in cluster %q, and not of %q in %q", backup.ErrForeign, found.Site, found.Cluster, cfg.Site, cluster)
	case int(found.Shards) != cfg.Shards:
		return fmt.Errorf("the backup has %d shards, so the config must too, and not %d", found.Shards, cfg.Shards)
	case !slices.Contains(cfg.founders(), cfg.Name):
		return fmt.Errorf("%s is not among the founders %v; restore to one of those", cfg.Name, cfg.founders())
	case !r.Replaces && cfg.Cluster == from.LiveCluster():
		return fmt.Errorf("a drill needs a cluster of its own, or its servers and workers could join the live site: give them all another `cluster` than %q, "+
			"and add --from-cluster %s; or give --replace, if the earlier site is gone for good", cfg.Cluster, found.Cluster)
	case len(removed) > 0:
		return fmt.Errorf("the site would wait for founders that had been removed: in every server's and worker's setting `servers`, list others in their place; "+
			"or add --bring-back %s, if those will start on empty data folders", strings.Join(removed, ","))
	case r.AboveEra < 0 || r.AboveEra > cfg.Env.Clock.Now().Add(mostEraLead).UnixMilli():
		return fmt.Errorf("%d is no era, which is about the time of a restore in Unix milliseconds", r.AboveEra)
	}
	return nil
}

// Restore fills the empty data folder of one founder from a backup. The site's other servers start empty, and are sent copies.
func Restore(ctx context.Context, cfg Config, from *backup.Reader, how Restoring) (err error) {
	cfg.Shards = cmp.Or(cfg.Shards, int(from.Summary.Shards))
	if err := cfg.complete(); err != nil {
		return err
	}
	if err := how.check(&cfg, from); err != nil {
		return err
	}
	from.Summary.Drill, from.LastLoss = !how.Replaces, how.AboveEra
	if !how.Replaces && cfg.Archive != from.Archive() { // A drill uploads nothing, so it keeps the history on its disks.
		cfg.Archive = nil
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
		fill := func() error { return cfg.fill(ctx, data, from) }
		if !how.Replaces {
			return fill()
		}
		return cfg.unlessEarlierSiteRuns(ctx, from, fill)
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
		site.DrillOf = from.LiveCluster()
	}
	files, err := diskhealth.GuardManifest(c.Env.FS, data.Path(storeFolder))
	if err != nil {
		return err
	}
	state, err := store.Open(store.Config{FS: files, Dir: data.Path(storeFolder), SegmentDir: data.Path(segmentFolder), Site: c.Site})
	if err != nil {
		return err
	}
	from.LastLoss = max(from.LastLoss, data.LastLoss())
	err = from.Restore(ctx, state, c.Archive, site, c.Env.Clock.Now)
	if err = cmp.Or(err, state.Close()); err != nil {
		return err
	}
	site.Era, site.BackupUnixMs = from.Summary.EpochFloor, from.Summary.LostAfter.AsTime().UnixMilli()
	site.Drill, site.Founding = from.Summary.Drill, from.Founding
	if err := data.Raise(site.Logs()); err != nil {
		return err
	}
	if err := plantKeyUses(data, from.KeyUses); err != nil {
		return err
	}
	return controller.Plant(data, site)
}
