// Package history keeps a server's segments. It seals its shards' entries and keys behind
// their writers, fetches the segments that it lacks, serves its own to other
// servers, and reads them all again from time to time.
package history

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// lookEvery is how often each shard is looked at. One that has not changed costs a few comparisons.
const lookEvery = 500 * time.Millisecond

// Archive keeps segments outside the site. Its methods that take no context must be quick.
type Archive interface {
	segment.Source
	// Holds says that it has a checked copy, so the site need not have three.
	Holds(segment.Info) bool
	// Evicts says that a segment is past the limit on local history, and is not to be fetched.
	Evicts(segment.Info) bool
	// StandsIn reads its copy back, and reports whether a server's may go for it.
	StandsIn(context.Context, segment.Info) bool
	// Check reads its copy back.
	Check(context.Context, segment.Info) error
	// Spoiled rises when a copy is found bad. But for those, it evicts each level's oldest segments.
	Spoiled() uint64
}

// Config is a keeper's server.
type Config struct {
	Store    *store.Store
	Replicas *replica.Set
	Roster   *membership.Roster
	// Map returns the newest site map, or nil.
	Map func() *pb.SiteMap
	// MayErase says that a map knows of all that the disk has of a shard. It is asked only when there is something to delete.
	MayErase func(m *pb.SiteMap, shard uint32) bool
	// Dial opens a connection to another server's Serve.
	Dial func(ctx context.Context, server string) (io.ReadWriteCloser, error)
	// Full says that the disk is down to its reserve.
	Full func() bool
	// Independent says that a server's replica of a shard is no recent copy, which has the faults of its source.
	Independent func(shard uint32, server string) bool
	// Archive is nil unless the site has one.
	Archive Archive
	// MostRate bounds the bytes a second that repairs fetch, and that they are sent. Zero leaves that to callers' waits.
	MostRate int
	// SealWithin, unless it is 0, bounds the wait of entries for a seal, however few they are.
	SealWithin time.Duration
	Clock      env.Clock
	Log        *slog.Logger
}

// Keeper looks after one server's segments.
type Keeper struct {
	Config
	folder *segment.Folder
	tasks  *syncx.Group
	peers  peers
	// lostAt has the uptime at which each segment was last found to have no copy.
	lostAt sync.Map

	buffers buffers

	sealing, fetching, sending throttle
	followsFloors              sync.Once

	// mu guards the rest.
	mu        sync.Mutex
	surveys   map[uint32]*survey
	repair    repair
	handovers map[uint32]handover
	floors    map[uint32]savedFloor
	// disputed has the segments whose entries are not those on this server's entry log.
	disputed map[segment.Info]bool
	// announced is the last report, which was made at announcedAt.
	announced   *pb.HistoryReport
	announcedAt time.Duration
}

// Start makes the keeper the store's way to segments that are elsewhere.
func Start(cfg Config) *Keeper {
	k := &Keeper{Config: cfg, folder: cfg.Store.Segments(), tasks: syncx.NewGroup(), surveys: map[uint32]*survey{}, disputed: map[segment.Info]bool{}, handovers: map[uint32]handover{}, floors: map[uint32]savedFloor{}}
	k.buffers = make(buffers, mostSealers)
	k.peers.init(cfg.Dial)
	k.repair = repair{under: map[segment.Info]bool{}, failed: map[segment.Info]failure{}, urgent: lane{due: syncx.NewBell()}, archived: lane{due: syncx.NewBell()}}
	k.sealing.init(cfg.Clock, cfg.Replicas.SavesAreSlow)
	for _, t := range []*throttle{&k.fetching, &k.sending} {
		t.init(cfg.Clock, cfg.Replicas.RepairSlowsSaves)
		most := float64(cmp.Or(cfg.MostRate, mostRate))
		t.bound(min(leastRepairRate, most), most)
	}
	cfg.Store.SetSources(func(info segment.Info) []segment.Source { return k.sources(info, nil) })
	cfg.Store.SetLost(k.isLost)
	cfg.Store.SetRemnants(k.remnantsElsewhere)
	k.tasks.Go(k.seal)
	k.tasks.Go(k.sealKeys)
	k.tasks.Go(k.watch)
	k.tasks.Go(k.scrub)
	k.tasks.Go(k.takeOver)
	for range fetchers {
		k.tasks.Go(func(ctx context.Context) { k.fetch(ctx, &k.repair.urgent) })
		k.tasks.Go(func(ctx context.Context) { k.fetch(ctx, &k.repair.archived) })
	}
	return k
}

// Close stops all work, and ends the connections.
func (k *Keeper) Close() {
	k.tasks.Stop()
	k.peers.close()
}

// shards is how many the site has, or 0 until that is known.
func shards(m *pb.SiteMap) uint32 { return uint32(max(len(m.GetGroups())-1, 0)) }

func (k *Keeper) archived(info segment.Info) bool { return k.Archive != nil && k.Archive.Holds(info) }

func (k *Keeper) spoiled() uint64 {
	if k.Archive == nil {
		return 0
	}
	return k.Archive.Spoiled()
}

func (k *Keeper) evicted(info segment.Info) bool { return k.Archive != nil && k.Archive.Evicts(info) }
