// Package expiry removes a site's history once it is older than a period. A shard's leader gives each subject in the oldest
// segments a beginning, and then has the log raise the shard's floor. Each replica deletes its files below that,
// and the leader the archive's. Where any of them is unsure, it keeps the data and says why. See journal/expiry.md.
package expiry

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

const (
	// An entry may outlast the period by a part in slackParts until it is sealed, and by as much again until its span is due.
	slackParts = 16
	// mostPause is the longest between two looks at a shard.
	mostPause = time.Minute
	// backupLingers lets a backup that has lost its server go on from another.
	backupLingers = 2 * time.Minute
	reportEvery   = 500 * time.Millisecond
)

// Config is a server, as expiry needs it.
type Config struct {
	Cluster, Site string
	Shards        int
	// Period is this server's setting. With 0 it expires nothing, and holds back the whole site.
	Period time.Duration
	// IDMemory gives the longest that a shard remembers a request id, whose result is in its entry. Only tests set it.
	IDMemory func() time.Duration
	Store    *store.Store
	Replicas *replica.Set
	Roster   *membership.Roster
	Map      func() *pb.SiteMap
	// SaveBeginning has some host add the state to an Expire's one beginning, and save it.
	SaveBeginning func(context.Context, *pb.Expire) error
	// SavedFloor is the floor up to which this server may delete a shard's files.
	SavedFloor func(shard uint32) uint64
	// Archive is nil if the server has none. TakesBackup says that it is taking a single backup.
	Archive     archive.Store
	Continuous  bool
	TakesBackup func() bool
	// These take old data out of the Raft log's files and the standbys'. Full says that the disk is short of room.
	PurgeLog      func()
	PurgeStandbys func(before time.Time)
	Full          func() bool
	Clock         env.Clock
	Log           *slog.Logger
}

// Keeper is one server's part.
type Keeper struct {
	Config
	sweeper sweeper

	mu                  sync.Mutex
	holds, archiveHolds map[uint32]string
	// backupSeen is the uptime at which some server was last taking a backup, or 0.
	backupSeen time.Duration
	builds     map[string]heardBuild
}

// New returns a keeper that does nothing until it is run.
func New(cfg Config) *Keeper {
	if cfg.IDMemory == nil {
		cfg.IDMemory = func() time.Duration { return limits.LeastHistory }
	}
	return &Keeper{Config: cfg, holds: map[uint32]string{}, archiveHolds: map[uint32]string{}, builds: map[string]heardBuild{}}
}

// SealWithin is how long entries may stay unsealed under a period, since only segments expire. It is 0 for none.
func SealWithin(period time.Duration) time.Duration { return period / slackParts }

func (k *Keeper) pause() time.Duration { return min(k.Period/slackParts, mostPause) }

// Run works until the context ends. It takes one shard at a time, which bounds its memory and its load on the hosts.
func (k *Keeper) Run(ctx context.Context) {
	for k.Period == 0 {
		if !syncx.Sleep(ctx, mostPause) {
			return
		}
		k.eachLed(ctx, k.holds, func(ctx context.Context, r *replica.Replica) (bool, error) { return false, k.lengthen(ctx, r) })
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	pause := k.pause()
	tasks.Go(func() {
		for more := false; more && ctx.Err() == nil || syncx.Sleep(ctx, pause); {
			more = k.eachLed(ctx, k.holds, k.expireSpan)
		}
	})
	tasks.Go(func() { k.keepPurging(ctx) })
	if k.Archive != nil {
		tasks.Go(func() {
			for syncx.Sleep(ctx, pause) {
				k.eachLed(ctx, k.archiveHolds, k.sweep)
			}
		})
	}
	for ok := true; ok; ok = syncx.Sleep(ctx, reportEvery) {
		k.report()
	}
}

// eachLed notes why work failed for each shard that this server leads, and reports whether any has more.
func (k *Keeper) eachLed(ctx context.Context, holds map[uint32]string, work func(context.Context, *replica.Replica) (more bool, _ error)) (anyMore bool) {
	for id := range uint32(k.Shards) {
		var err error
		if r := k.Replicas.Get(id); r != nil && r.MaySeal() {
			var more bool
			if more, err = work(ctx, r); !r.MaySeal() || ctx.Err() != nil {
				err = nil
			}
			anyMore = anyMore || more
		}
		k.mu.Lock()
		if err != nil && holds[id] == "" {
			k.Log.Info("some history stays for now, though its period is over", "shard", id, "reason", err)
		}
		if delete(holds, id); err != nil {
			holds[id] = err.Error()
		}
		k.mu.Unlock()
	}
	return anyMore
}

func (k *Keeper) report() {
	report := &pb.ExpiryReport{PeriodMs: uint64(k.Period.Milliseconds()), TakesBackup: k.TakesBackup(), Floors: map[uint32]uint64{}}
	for id := range uint32(k.Shards) {
		if floor := k.SavedFloor(id); floor > 0 {
			report.Floors[id] = floor
		}
	}
	_, _ = k.checkNoBackup(), k.checkBuilds()
	k.mu.Lock()
	report.Holds, report.ArchiveHolds = maps.Clone(k.holds), maps.Clone(k.archiveHolds)
	k.mu.Unlock()
	if k.Map().Active() >= version.Expires && !proto.Equal(report, k.Roster.View().Heard[k.Roster.Name()].GetHistoryExpiry()) {
		k.Roster.Announce(func(p *pb.Presence) { p.HistoryExpiry = report })
	}
}

// serversOf lists those of a site that are heard, by name.
func serversOf(m *pb.SiteMap, view *membership.View) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(view.Heard)), func(name string) bool {
		return view.Heard[name].GetClass() != tesselv1.HostClass_SERVER || view.Heard[name].GetSiteId() != m.GetSiteId()
	})
}

// checkNoBackup fails while one is taken, since that reads the segments of its cut for hours.
func (k *Keeper) checkNoBackup() error {
	view, now := k.Roster.View(), k.Clock.Uptime()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.TakesBackup() || slices.ContainsFunc(serversOf(k.Map(), view), func(name string) bool { return view.Heard[name].GetHistoryExpiry().GetTakesBackup() }) {
		k.backupSeen = now
	}
	if k.backupSeen > 0 && now-k.backupSeen < backupLingers {
		return errors.New("a backup is being taken")
	}
	return nil
}

// period is the longest of the one that an operator has confirmed and each server's setting. So one mistyped setting deletes nothing.
func (k *Keeper) period(r *replica.Replica) (time.Duration, error) {
	m, view := k.Map(), k.Roster.View()
	if m.Active() < version.Expires {
		return 0, errors.New("the site has not finished its upgrade")
	}
	period := time.Duration(shard.PeriodIn(m.GetEra()+shard.FirstEra, r.State().Expiry())) * time.Millisecond
	if period == 0 {
		return 0, errors.New("no operator has confirmed the period with tessel history expire")
	}
	for _, name := range serversOf(k.Map(), view) {
		own := time.Duration(view.Heard[name].GetHistoryExpiry().GetPeriodMs()) * time.Millisecond
		if own == 0 {
			return 0, fmt.Errorf("%s has no keep_history", name)
		}
		period = max(period, own)
	}
	return max(period, k.Period, k.IDMemory()), nil
}

// lengthen has the log follow settings that are all longer than the confirmed period, or all off, so that to shorten them again needs another confirmation.
func (k *Keeper) lengthen(ctx context.Context, r *replica.Replica) error {
	m, view, least, most := k.Map(), k.Roster.View(), k.Period, k.Period
	for _, name := range serversOf(k.Map(), view) {
		own := time.Duration(view.Heard[name].GetHistoryExpiry().GetPeriodMs()) * time.Millisecond
		least, most = min(least, own), max(most, own)
	}
	row := r.State().Expiry()
	if confirmed := shard.PeriodIn(m.GetEra()+shard.FirstEra, row); confirmed == 0 || most > 0 && confirmed >= uint64(least.Milliseconds()) {
		return nil
	}
	return r.Command(ctx, Confirmation(m, least, time.UnixMilli(row.Keep.GivenUnixMs+1))) // An operator's later word prevails.
}

// Confirmation is the command by which each shard of a site takes an operator's word for a period.
func Confirmation(m *pb.SiteMap, period time.Duration, now time.Time) *pb.Command {
	keep := &pb.KeepHistory{PeriodMs: uint64(period.Milliseconds()), GivenUnixMs: now.UnixMilli(), Era: m.GetEra() + shard.FirstEra}
	return &pb.Command{Command: &pb.Command_KeepHistory{KeepHistory: keep}}
}
