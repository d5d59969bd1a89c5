package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

const (
	// cutEvery leaves most of MostLoss for failovers and a slow archive.
	cutEvery = 3 * time.Second
	// MostLoss is the age at which a continuous backup counts as behind.
	MostLoss = 30 * time.Second
	// A restore replays a series' log and fetches each of its parts. These bound both, and then a new series begins.
	// A live state that is larger than seriesLogBytes is copied only as often as the log outgrows it.
	seriesLogBytes = 1 << 30
	seriesTime     = time.Hour
	// auditEvery is how often the parts of a series are looked for, and one is read back.
	auditEvery = 30 * time.Second
)

// Standing is how the continuous backup stands.
type Standing struct {
	BackedUp time.Time
	// Failure is why it cannot go on. Lost is set while its newest point has a bad part, and Unlisted while listings leave that point out.
	Failure, Lost, Unlisted error
}

// Standing is empty unless this server keeps the continuous backup.
func (s *Service) Standing() Standing { return *cmp.Or(s.standing.Load(), new(Standing)) }

// noteListing records whether the archive's listing had the newest point.
func (s *Service) noteListing(found survey) {
	for {
		old := s.standing.Load()
		next := *old
		if next.Unlisted = found.checkListed(); s.standing.CompareAndSwap(old, &next) {
			return
		}
	}
}

// Later picks the later of two backups' times. One that is well after now came from a wrong clock, and would hide all that follow.
func Later(a, b, now time.Time) time.Time {
	if limit := now.Add(MostLoss); a.After(limit) || b.After(a) && !b.After(limit) {
		return b
	}
	return a
}

// note records a point, if taken is set, and the outcome of the last try.
func (s *Service) note(taken time.Time, failure error) {
	for {
		old := s.standing.Load()
		next := &Standing{Later(old.BackedUp, taken, s.Clock.Now()), failure, old.Lost, old.Unlisted}
		if errors.Is(failure, errBroken) {
			next.Lost = failure
		} else if !taken.IsZero() {
			next.Lost = nil
		}
		if !s.standing.CompareAndSwap(old, next) {
			continue
		}
		if failure != nil && old.Failure == nil && !errors.Is(failure, context.Canceled) {
			s.Log.Warn("the continuous backup cannot go on for now", "error", failure)
		}
		return
	}
}

// KeepContinuous keeps a continuous backup whenever this server leads the first shard. Two servers that do so for
// a moment do no harm: parts are named by their hashes, and each point lists its own.
// A drill keeps none, or a later restore would take it for the live site's.
func (s *Service) KeepContinuous(ctx context.Context) {
	var keeping *syncx.Group
	stop := func() {
		if keeping != nil {
			keeping.Stop()
			keeping = nil
			s.standing.Store(nil)
		}
	}
	defer stop()
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		// Any replica may have to stand in for one that dies, and a busy server's disk cannot make up the gap in time.
		for shard := range uint32(s.Shards) {
			if r := s.Replicas.Get(shard); r != nil {
				r.KeepLog()
			}
		}
		view, changed := s.Roster.Watch()
		if view.Leaders[0].Link.Name != s.Roster.Name() || s.Map().GetDrill() {
			stop()
		} else if keeping == nil {
			s.standing.Store(new(Standing))
			keeping = syncx.NewGroup()
			keeping.Go(s.keepSeries)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-tick.C:
		}
	}
}

// keepSeries runs one series after another. Each goes on until the next has a point, so no gap opens while the live state is copied.
func (s *Service) keepSeries(ctx context.Context) {
	progress, err := s.lastProgress(ctx)
	for ; err != nil && syncx.Sleep(ctx, time.Second); progress, err = s.lastProgress(ctx) {
		s.note(time.Time{}, err)
	}
	if s.haltsIfBehind(ctx, progress) {
		return
	}
	// Copying a large live state may take longer than a server leads. If that progress is lost, the copy only begins again.
	next, _ := s.catalog().load(ctx, unfinished(s.Map().GetSiteId()))
	if next.GetBeganUnixMs() <= progress.GetBeganUnixMs() {
		next = nil
	} else if progress == nil {
		progress, next = next, nil
	}
	older, lastBegan := syncx.NewGroup(), int64(0)
	defer func() { older.Stop() }()
	for ; ctx.Err() == nil; progress, next = next, nil {
		st, err := s.newStream(progress, 0)
		if err != nil {
			s.note(time.Time{}, err)
			syncx.Sleep(ctx, time.Second)
			continue
		}
		// Pruning orders series by this, so it must rise though the clock goes back.
		if progress == nil {
			st.progress.BeganUnixMs = max(st.progress.BeganUnixMs, lastBegan+1)
		}
		st.progress.Continuous, lastBegan = true, st.progress.BeganUnixMs
		c, current := &continuous{stream: st, firstPoint: older.Stop, spent: syncx.NewBell()}, syncx.NewGroup()
		current.Go(c.run)
		select {
		case <-ctx.Done():
		case <-c.spent:
		}
		if c.hasPoint.Load() {
			older = current
		} else {
			current.Stop()
		}
	}
}

// lastProgress returns nil if there is no series to go on with.
func (s *Service) lastProgress(ctx context.Context) (*pb.BackupProgress, error) {
	found, err := s.catalog().survey(ctx, &s.lastPointer)
	if err != nil {
		return nil, err
	}
	s.noteListing(found)
	for _, p := range slices.Backward(found.points) {
		if !p.series.continuous || p.series.siteID != s.Map().GetSiteId() {
			continue
		}
		progress, err := s.catalog().load(ctx, "points/"+p.String())
		if archive.IsBad(err) {
			continue
		}
		if err == nil {
			s.note(progress.Cut.GetTaken().AsTime(), nil)
		}
		return progress, err
	}
	return nil, nil
}

// continuous is a series that goes on until it is stopped.
type continuous struct {
	*stream
	// firstPoint is called when older series are no longer needed to bridge a gap, and hasPoint is set after that.
	firstPoint func()
	hasPoint   atomic.Bool
	// spent rings when the series should be replaced.
	spent syncx.Bell
	// waiting has the cuts whose segments are not yet all in the archive, oldest first.
	waiting         []*pb.BackupProgress
	auditDue, noted time.Duration
	// broken is set once a part is known to be lost.
	broken error
}

// mostWaiting bounds those cuts. The oldest stays, so that a point comes however far the archive lags.
const mostWaiting = 16

func (c *continuous) run(ctx context.Context) {
	defer c.hangUp()
	c.deliver = func(ctx context.Context) error {
		stored, err := c.storeParts(ctx)
		if now := c.Clock.Uptime(); stored != nil && !c.hasPoint.Load() && now-c.noted >= cutEvery {
			var p pb.BackupProgress
			c.noted, err = now, errors.Join(err, p.UnmarshalVT(stored), c.catalog().save(ctx, unfinished(c.progress.SiteId), &p))
		}
		return err
	}
	for c.broken == nil && ctx.Err() == nil {
		began := c.Clock.Uptime()
		err := c.insist(ctx, c.reachStoredCut)
		if err == nil {
			err = c.auditAndPublish(ctx)
		}
		if p := c.progress; p.LogBytes > max(seriesLogBytes, p.StateBytes) || len(p.Parts) > int(c.catalog().scaled(seriesTime)/cutEvery)+int((p.StateBytes+p.LogBytes)/partBytes) {
			c.spent.Ring()
		}
		// Only a manifest tells a restore which founders not to wait for.
		if c.hasPoint.Load() && !slices.Equal(c.removed, c.removedServers()) {
			c.spent.Ring()
		}
		c.note(time.Time{}, err)
		for c.Clock.Uptime()-began < cutEvery && c.unsent.Len() < partBytes && syncx.Sleep(ctx, followEvery) {
			if c.followLogs(ctx, -1) != nil {
				c.hangUp()
			}
		}
	}
	c.spent.Ring()
}

// auditAndPublish audits before it publishes, so that no point rests on parts that went before this keeper began, or during an outage.
func (c *continuous) auditAndPublish(ctx context.Context) error {
	now := c.Clock.Uptime()
	if now < c.auditDue {
		return c.publish(ctx)
	}
	if err := briefly(ctx, func() error { return c.audit(ctx) }); err != nil {
		return err
	}
	c.auditDue = now + auditEvery
	if err := c.publish(ctx); err != nil || !c.hasPoint.Load() || c.Standing().Unlisted != nil {
		return err
	}
	return c.catalog().prune(ctx, c.progress, c.Clock.Now(), &c.lastPointer)
}

// publish makes a point of the newest cut whose segments are all in the archive.
func (c *continuous) publish(ctx context.Context) error {
	now, shelf := c.saved().CloneVT(), c.catalog()
	c.waiting = slices.DeleteFunc(c.waiting, func(p *pb.BackupProgress) bool {
		return !slices.EqualFunc(p.Cut.Shards, now.Cut.Shards, func(then, now *pb.ShardReport) bool { return !forcedSince(then, now) })
	})
	c.waiting = append(c.waiting[:min(len(c.waiting), mostWaiting-1)], now)
	// A restore can do without it, and a store may take no more versions of it.
	_ = shelf.save(ctx, latestCut(now.SiteId), &pb.BackupProgress{Cut: now.Cut})
	ready := 0
	for ready < len(c.waiting) && unarchived(c.waiting[ready].Cut, now.Cut.Shards) == 0 {
		ready++
	}
	if ready == 0 {
		if lag := now.Cut.Taken.AsTime().Sub(c.waiting[0].Cut.Taken.AsTime()); lag > MostLoss/2 {
			return fmt.Errorf("it waits for %d segments to reach the archive", unarchived(c.waiting[0].Cut, now.Cut.Shards))
		}
		return nil
	}
	p := c.waiting[ready-1]
	if err := briefly(ctx, func() error {
		_, before, err := shelf.publish(ctx, p, c.Clock.Now(), &c.lastPointer)
		if err == nil {
			c.noteListing(before)
		}
		return err
	}); err != nil {
		return err
	}
	c.waiting = slices.Delete(c.waiting, 0, ready)
	c.note(p.Cut.Taken.AsTime(), nil)
	if !c.hasPoint.Load() {
		c.firstPoint()
		c.hasPoint.Store(true)
	}
	return nil
}

// briefly repeats a call to the archive that stands between a cut and its point, or one failure would cost a whole cut.
// It soon gives up, since the logs are not read meanwhile.
func briefly(ctx context.Context, call func() error) error {
	err := call()
	for failed := time.Now(); err != nil && !errors.Is(err, errBroken) && time.Since(failed) < followEvery && syncx.Sleep(ctx, retryPause); {
		err = call()
	}
	return err
}

var errBroken = errors.New("the continuous backup has lost a part, and begins anew")

// audit ends a series that has lost a part, since only a new one can mend that.
func (c *continuous) audit(ctx context.Context) error {
	shelf, of, sizes := c.catalog(), seriesOf(c.progress), map[string]int64{}
	for object, err := range c.Archive.List(ctx, shelf.folder("parts")) {
		if err != nil {
			return err
		}
		sizes[object.Name] = object.Size
	}
	parts := c.progress.Parts
	suspect := slices.IndexFunc(parts, func(part *pb.BackupPart) bool { return sizes[partName(of, part)] != part.Bytes })
	if suspect < 0 {
		suspect = rand.N(len(parts))
	}
	err := shelf.readPart(ctx, of, parts[suspect], io.Discard)
	if archive.IsBad(err) {
		c.broken = fmt.Errorf("%w: %w", errBroken, err)
	}
	return cmp.Or(c.broken, err)
}
