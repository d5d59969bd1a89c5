// Package topology keeps a process's copy of its site's map. Maps spread from
// the servers and are kept on every server's disk, so a site runs and
// restarts without its control group.
package topology

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tessel-freight/tessel/internal/platform/env"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

const (
	// File holds the map in a data folder.
	File = "site-map"
	// complainEvery spaces the log lines of a server that cannot start yet.
	complainEvery = 5 * time.Second
)

// Config is a keeper's surroundings.
type Config struct {
	// Founders are the names of the site's first servers, in order.
	Founders []string
	// Addresses are those of the founders and contacts in the config, by name. See addressOf.
	Addresses map[string]string
	Shards    int
	// Folder is nil on a worker.
	Folder *datadir.Folder
	// Remains is called if the folder has no map. It returns any other copy
	// of one that is there, and whether the folder has ever held a replica.
	Remains func() (_ *pb.SiteMap, used bool, _ error)
	// NeedsWord keeps a server from founding its site until datadir.GiveWord is called.
	NeedsWord bool
	// FoundsAt is the newest format at which a new site may start.
	FoundsAt uint32
	// Archived names something that the site's archive has of it, or nothing.
	Archived func(context.Context) (string, error)
	// HoldsNothing reports whether no replica of this server has had an entry.
	HoldsNothing func() bool
	Clock        env.Clock
	// Mesh must not have started.
	Mesh   *transport.Mesh
	Roster *membership.Roster
	Log    *slog.Logger
	Fatal  func(error)
}

// Keeper holds the newest map that this process has seen.
type Keeper struct {
	cfg     Config
	current atomic.Pointer[pb.SiteMap]
	changes syncx.Signal
	tasks   *syncx.Group
	// unusedDisk is the id in unusedFile, if any. restored says that this is the first start after a restore.
	unusedDisk uint64
	restored   bool
	// beganEmpty says that the disk held nothing at this start.
	beganEmpty bool
	// siteID is the one that the disk is bound to, if any.
	siteID atomic.Uint64
	// peers are the addresses that the mesh was last given.
	peers map[string]string
	// forbiddance is why the last attempt to found the site failed.
	forbiddance atomic.Pointer[string]
	// forcings is what Protect was given, and postponed is the last map that had to wait.
	forcings  atomic.Pointer[func(group uint32) (uint64, error)]
	postponed atomic.Pointer[pb.SiteMap]

	// unstored is the map that is on its way to the disk, if any.
	unstored atomic.Pointer[pb.SiteMap]
	storeDue syncx.Bell
	stored   syncx.Signal

	// halting is set from the verdict against this history until the exit.
	halting atomic.Bool
	givenUp time.Time

	// noting is held while a list of abandonments is stored.
	noting syncx.Lock

	mu      sync.Mutex
	offered *pb.SiteMap
	// hearsay has the stranger that halted each server which has said so.
	hearsay map[string]*pb.Stranger
	// offers rings for both.
	offers syncx.Bell
}

// Start loads the stored map, if there is one, and follows the site from then on.
func Start(cfg Config) (*Keeper, error) {
	k := &Keeper{cfg: cfg, tasks: syncx.NewGroup(), offers: syncx.NewBell(), storeDue: syncx.NewBell(), noting: syncx.NewLock(), hearsay: map[string]*pb.Stranger{}}
	cfg.Mesh.SetPeers(cfg.Addresses)
	if cfg.Folder != nil {
		if err := k.load(); err != nil {
			return nil, err
		}
	}
	cfg.Mesh.Handle(membership.MapChannel, func(from string, frame []byte) {
		// An older server may have linked before it had a site. See membership.CheckFinished.
		if m := new(pb.SiteMap); m.UnmarshalVT(frame) == nil && (m.ActiveFormat >= version.Oldest || cfg.Mesh.Version(from) >= version.Peers.Newest) {
			k.Offer(m)
		}
	})
	k.tasks.Go(k.run)
	k.tasks.Go(k.storeWhenDue)
	if cfg.Folder != nil {
		cfg.Mesh.Handle(membership.StrangerChannel, k.hearOfStranger)
		k.tasks.Go(k.followAbandonments)
		k.tasks.Go(k.closeWhenAsked)
		k.tasks.Go(k.knockOnRemoved)
	}
	return k, nil
}

// load takes up the stored map. Without one, a server that holds nothing else says so.
func (k *Keeper) load() error {
	if err := errors.Join(k.checkHalted(), k.loadAbandonments()); err != nil {
		return err
	}
	k.siteID.Store(k.cfg.Folder.SiteID)
	unused, stored := new(wrapperspb.UInt64Value), new(pb.SiteMap)
	if _, err := k.read(unusedFile, unused); err != nil {
		return err
	}
	k.unusedDisk = unused.Value
	found, err := k.read(File, stored)
	if err != nil {
		return err
	}
	if !found {
		var used bool
		if stored, used, err = k.cfg.Remains(); err != nil {
			return err
		}
		switch {
		case stored != nil:
		case k.siteID.Load() != 0:
			return nil
		case used:
			return errors.New("the data folder has lost both its site map and its site's id, so it may be of another site; move it away, and start with an empty one")
		default:
			k.beganEmpty = true
			return k.announceUnused()
		}
	}
	if !k.isOwn(stored.SiteId) {
		return errors.New("the site map in the data folder is from another cluster than the rest of it")
	}
	if err = k.check(stored); err == nil && stored.SiteId == 0 {
		err = k.beginRestored(stored)
	}
	if err != nil {
		return err
	}
	return k.publish(stored)
}

// bind comes before any replica runs, so that the disk takes no other site's map if it loses its own.
func (k *Keeper) bind(siteID uint64) error {
	if k.cfg.Folder == nil || k.Map() != nil {
		return nil
	}
	if err := k.cfg.Folder.Remove(datadir.WordFile); err != nil || k.siteID.Swap(siteID) == siteID {
		return err
	}
	return k.cfg.Folder.SetSite(siteID)
}

func (k *Keeper) read(name string, into proto.Message) (found bool, _ error) {
	return readFile(k.cfg.Folder, k.cfg.Log, name, into)
}

func readFile(folder *datadir.Folder, log *slog.Logger, name string, into proto.Message) (found bool, _ error) {
	switch err := folder.Load(name, into); {
	case errors.Is(err, datadir.ErrDamaged):
		log.Warn("a damaged file was set aside", "error", err)
		return false, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	default:
		return err == nil, err
	}
}

// Close stops the keeper.
func (k *Keeper) Close() { k.tasks.Stop() }

// Map returns the current map, which is nil until the process has one.
func (k *Keeper) Map() *pb.SiteMap { return k.current.Load() }

// Watch returns the current map, and a channel that closes when there is a newer one.
func (k *Keeper) Watch() (*pb.SiteMap, <-chan struct{}) {
	changed := k.changes.Next()
	return k.Map(), changed
}

// Offer adopts a map soon, if it is newer than the current one. It does not block.
func (k *Keeper) Offer(m *pb.SiteMap) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.isOwn(m.SiteId) {
		return
	}
	if k.offered == nil || k.Map() == nil && m.Era > k.offered.Era || m.SiteId == k.offered.SiteId && m.Version > k.offered.Version {
		k.offered = m
		k.offers.Ring()
	}
}

func (k *Keeper) run(ctx context.Context) {
	complain := time.NewTicker(complainEvery)
	defer complain.Stop()
	told := map[membership.Link]uint64{}
	var listened <-chan time.Time
	for {
		view, changed := k.cfg.Roster.Watch()
		if !k.mayFound(view) {
			listened = nil
		} else if listened == nil {
			listened = time.After(foundAfter)
		}
		if err := errors.Join(k.adopt(view), k.checkSite(ctx, view)); err != nil {
			k.cfg.Fatal(err)
			return
		}
		if m := k.Map(); m != nil {
			k.setPeers(m, view)
		}
		if k.cfg.Folder != nil { // Only a server is believed.
			told = k.spread(view, told)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-k.offers:
		case <-listened:
			listened = nil
			k.found(ctx)
		case <-complain.C:
			if k.Map() == nil {
				k.cfg.Log.Warn("waiting for a server that knows the site, or for all of its founders", "obstacles", k.Obstacles())
			}
		}
	}
}

func (k *Keeper) adopt(view *membership.View) error {
	k.mu.Lock()
	m := k.offered
	if m != nil && k.Map() == nil && k.siteID.Load() == 0 && k.mayBeOutdated(m, view) {
		k.mu.Unlock()
		return nil
	}
	k.offered = nil
	k.mu.Unlock()
	if current := k.Map(); m == nil || current != nil && (m.SiteId != current.SiteId || m.Version <= current.Version || m.LineageNow().Forks(current.LineageNow())) {
		return nil
	}
	if err := k.check(m); err != nil {
		return err
	}
	if overlooks, err := k.overlooksReplica(m, view); overlooks || err != nil {
		k.postpone(m)
		return err
	}
	if k.cfg.Folder != nil {
		k.store(m)
	}
	return k.publish(m)
}

// store waits for the disk unless that is full or has stalled. A map that is not stored is fetched again after a restart.
func (k *Keeper) store(m *pb.SiteMap) {
	k.unstored.Store(m)
	k.storeDue.Ring()
	for {
		stored := k.stored.Next()
		view, changed := k.cfg.Roster.Watch()
		self := view.Heard[k.cfg.Roster.Name()]
		if k.unstored.Load() == nil || k.Map() != nil && (self.DiskFull || self.GetStatus().GetTrouble() != "") {
			return
		}
		select {
		case <-stored:
		case <-changed:
		case <-k.tasks.Context().Done():
			return
		}
	}
}

func (k *Keeper) storeWhenDue(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.storeDue:
		}
		if k.cfg.Folder != nil {
			if err := k.cfg.Folder.Raise(cmp.Or(k.unstored.Load(), k.Map()).Logs()); err != nil {
				k.cfg.Log.Warn("closing the data folder to earlier versions", "error", err)
			}
		}
		if m := k.unstored.Load(); m != nil {
			if err := k.cfg.Folder.Save(File, m); err != nil {
				k.cfg.Log.Warn("storing the site map", "error", err)
			}
			k.unstored.CompareAndSwap(m, nil)
			k.stored.Fire()
		}
	}
}

// ShardsError says that the site has another number of shards than this process.
type ShardsError struct{ Site, Own int }

func (e ShardsError) Error() string {
	return fmt.Sprintf("the site has %d shards, not %d", e.Site, e.Own)
}

func (k *Keeper) check(m *pb.SiteMap) error {
	if m.Format != placement.Format {
		return fmt.Errorf("the site map has format %d, and this version reads format %d", m.Format, placement.Format)
	}
	if len(m.Groups) != k.cfg.Shards+1 {
		return ShardsError{Site: len(m.Groups) - 1, Own: k.cfg.Shards}
	}
	return nil
}

func (k *Keeper) publish(m *pb.SiteMap) error {
	if err := k.bind(m.SiteId); err != nil {
		return err
	}
	k.cfg.Mesh.RefuseServersBefore(m.LogFormat)
	k.setPeers(m, k.cfg.Roster.View())
	k.current.Store(m)
	k.storeDue.Ring()
	k.cfg.Roster.Announce(func(p *pb.Presence) {
		p.SiteId, p.MapVersion, p.Era, p.Lineage = m.SiteId, m.Version, m.Era, m.LineageNow()
		p.ActiveFormat, p.LogFormat = m.Active(), m.Logs()
	})
	k.changes.Fire()
	return nil
}

// spread sends the map to each process that has an older one, once for each link.
func (k *Keeper) spread(view *membership.View, told map[membership.Link]uint64) map[membership.Link]uint64 {
	m, stillBehind := k.Map(), map[membership.Link]uint64{}
	for name, member := range view.Heard {
		if name == k.cfg.Roster.Name() || member.MapVersion >= m.GetVersion() {
			continue
		}
		if told[member.Link] == m.Version || k.cfg.Mesh.Send(name, membership.MapChannel, pb.Encode(fitTo(m, k.cfg.Mesh.Version(name)))) {
			stillBehind[member.Link] = m.Version
		}
	}
	return stillBehind
}

// fitTo hides a newer format from an older worker or guest, neither of which stores a map or passes one on.
func fitTo(m *pb.SiteMap, peer uint32) *pb.SiteMap {
	if peer == 0 || peer >= m.LogFormat {
		return m
	}
	m = m.CloneVT()
	m.LogFormat, m.ActiveFormat = peer, min(m.ActiveFormat, peer)
	return m
}
