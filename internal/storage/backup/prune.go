package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

const (
	// A continuous backup keeps its newest series, and the last of each hour for keptFor.
	keptSeries = 2
	keptFor    = 24 * time.Hour
	// A listing may leave a point out, so a series is given notice before its parts go. Any listing with a point of it withdraws that.
	// shortNotice follows the pruning of its last point. longNotice is for one that is merely found to have none.
	shortNotice = 10 * time.Minute
	longNotice  = 7 * 24 * time.Hour
	// abandonedAfter is longer than a single backup waits for the archive to take a site's whole history.
	abandonedAfter = 90 * 24 * time.Hour
)

// scaled shortens a time in step with keptFor, where that is over half the period. Only tests can have so short a one.
func (c Catalog) scaled(full time.Duration) time.Duration {
	if c.Period == 0 || c.Period >= 2*keptFor {
		return full
	}
	return max(time.Duration(float64(full)*float64(c.Period)/float64(2*keptFor)), 4*cutEvery)
}

// kept picks the points of a site's continuous backup that stay. The newest series has two, in case one is lost.
func (c Catalog) kept(points []point, now time.Time) (keep []point) {
	seen, hours := map[series]int{}, map[time.Time]bool{}
	for _, p := range slices.Backward(points) {
		seen[p.series]++
		hour := p.taken.Truncate(c.scaled(time.Hour))
		if seen[p.series] == 1 && len(seen) <= keptSeries || seen[p.series] == 2 && len(seen) == 1 || !hours[hour] && now.Sub(p.taken) < c.scaled(keptFor) {
			keep, hours[hour] = append(keep, p), true
		}
	}
	return keep
}

// keepBeforeLosses adds to keep the last point before each abandonment, which may have the only copy of what was given up.
// It goes once an entry has expired that was saved after it, which no wrong clock can bring about.
// Only a later point can show that there was none. The pruner's own progress may be older than any.
func (c Catalog) keepBeforeLosses(ctx context.Context, points, keep []point, now *pb.Cut) ([]point, error) {
	var later *pb.BackupProgress
	doomed := func(i int) bool { return i >= 0 && !slices.Contains(keep, points[i]) }
	for i, p := range slices.Backward(points) {
		if !doomed(i) && !doomed(i-1) {
			continue
		}
		progress, err := c.load(ctx, "points/"+p.String())
		if errors.Is(err, archive.ErrMissing) {
			keep = append(keep, p)
		}
		if archive.IsBad(err) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if doomed(i) && (later == nil || abandonedBetween(progress, later)) && !hasExpired(progress.Cut, now) {
			keep = append(keep, p)
		}
		later = progress
	}
	return keep, nil
}

func hasExpired(cut, now *pb.Cut) bool {
	for shard, then := range cut.GetShards()[:min(len(cut.GetShards()), len(now.GetShards()))] {
		if now.Shards[shard].Floor > then.Entries {
			return true
		}
	}
	return false
}

// abandonedBetween reports whether a shard was forced on between two points.
func abandonedBetween(earlier, later *pb.BackupProgress) bool {
	for shard, from := range earlier.Marks[:min(len(earlier.Marks), len(later.Marks))] {
		to := later.Marks[shard]
		if multiraft.ForcedBetween(multiraft.Mark{Index: from.Index, Term: from.Term}, multiraft.Mark{Index: to.Index, Term: to.Term}, earlier.Cut.GetTaken().AsTime()) {
			return true
		}
	}
	return false
}

func hasPoint(points []point, of series) bool {
	return slices.ContainsFunc(points, func(p point) bool { return p.series == of })
}

// prune deletes the points of this very site's continuous backup that are not kept, and its parts that no point needs.
// latest was just published.
func (c Catalog) prune(ctx context.Context, latest *pb.BackupProgress, now time.Time, hint *atomic.Int64) error {
	found, err := c.survey(ctx, hint)
	if err = cmp.Or(err, found.checkListed()); err != nil {
		return err
	}
	all := found.points
	if !hasPoint(all, seriesOf(latest)) {
		return fmt.Errorf("%s does not list the backup that was just written", c.Store)
	}
	own := slices.DeleteFunc(slices.Clone(all), func(p point) bool { return !p.series.continuous || p.series.siteID != latest.SiteId })
	keep, err := c.keepBeforeLosses(ctx, own, c.kept(own, now), latest.Cut)
	if err != nil {
		return err
	}
	pruned := slices.DeleteFunc(own, func(p point) bool { return slices.Contains(keep, p) })
	for _, p := range pruned {
		if err := c.Store.Delete(ctx, c.folder("points/"+p.String())); err != nil {
			return err
		}
	}
	return c.pruneParts(ctx, all, now, func(s series) (notice time.Duration) {
		over := s.continuous && latest.Continuous && s.beganMS < latest.BeganUnixMs || now.Sub(time.UnixMilli(s.beganMS)) > abandonedAfter
		switch {
		case s.siteID != latest.SiteId || !over:
		case !hasPoint(all, s):
			return c.scaled(longNotice)
		case hasPoint(pruned, s) && !hasPoint(keep, s):
			return c.scaled(shortNotice)
		}
		return 0
	})
}

// pruneParts deletes the parts of each series whose notice has run out, and gives notice to those for which noticeFor names one.
// A notice is an object that is named like a point, for the time at which it runs out.
func (c Catalog) pruneParts(ctx context.Context, listed []point, now time.Time, noticeFor func(series) time.Duration) error {
	notices, err := c.namedByTime(ctx, "notices")
	if err != nil {
		return err
	}
	var standing []point
	for _, n := range notices {
		needed := hasPoint(listed, n.series)
		if !needed && now.Before(n.taken) {
			standing = append(standing, n)
			continue
		}
		if !needed {
			if err := c.deleteParts(ctx, n.series); err != nil {
				return err
			}
		}
		if err := c.Store.Delete(ctx, c.folder("notices/"+n.String())); err != nil {
			return err
		}
	}
	return c.eachPart(ctx, func(of series, _ string) error {
		if hasPoint(standing, of) || noticeFor(of) == 0 {
			return nil
		}
		n := point{now.Add(noticeFor(of)).UTC(), of}
		standing = append(standing, n)
		return c.Store.Put(ctx, c.folder("notices/"+n.String()), archive.Bytes([]byte(of.String())))
	})
}

func (c Catalog) deleteParts(ctx context.Context, doomed series) error {
	return c.eachPart(ctx, func(of series, name string) error {
		if of != doomed {
			return nil
		}
		return c.Store.Delete(ctx, name)
	})
}

func (c Catalog) eachPart(ctx context.Context, visit func(of series, name string) error) error {
	for object, err := range c.Store.List(ctx, c.folder("parts")) {
		name, _, _ := strings.Cut(object.Name, ".")
		if s, ok := parseSeries(name); ok {
			err = visit(s, c.folder("parts/"+object.Name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
