package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// Needs is which segments the backups in an archive rest on.
type Needs struct {
	points []need
	// Alone says that no other site has a backup or a mark there.
	Alone bool
}

// need is one point's. It rests on each shard's entries after its floor, through its count.
type need struct {
	point
	shards []*pb.ShardReport
	// passes says that the site will soon prune it by itself. goesOn is for the newest of those, after which a cut may be under way.
	passes, goesOn bool
}

// NeedsCache spares reading a point twice. Its zero value is empty.
type NeedsCache struct{ cuts map[point]*pb.Cut }

// Needs fails unless it is sure to know of every backup that shares the site's segments. continuous says that the site should have one.
func (c Catalog) Needs(ctx context.Context, siteID uint64, continuous bool, cache *NeedsCache) (*Needs, error) {
	found, err := c.survey(ctx, new(atomic.Int64))
	if err = cmp.Or(err, found.checkListed()); err != nil {
		return nil, err
	}
	if found.pointer.bad || found.lost {
		return nil, ErrNewestBad
	}
	needs, cuts, newest := new(Needs), map[point]*pb.Cut{}, true
	for _, p := range slices.Backward(found.points) {
		if cuts[p] = cache.cuts[p]; cuts[p] == nil {
			progress, err := c.load(ctx, "points/"+p.String())
			if own := p.series.continuous && p.series.siteID == siteID; own && !newest && errors.Is(err, archive.ErrMissing) {
				continue // It has just been pruned.
			} else if err != nil {
				return nil, fmt.Errorf("nothing says what the backup %s needs: %w", p, err)
			}
			cuts[p] = progress.Cut
		}
		own := continuous && p.series.continuous && p.series.siteID == siteID
		needs.points = append(needs.points, need{p, cuts[p].GetShards(), own && time.Since(p.taken) < c.scaled(keptFor)+time.Hour, own && newest})
		newest = newest && !own
	}
	if cache.cuts = cuts; continuous && newest {
		return nil, errors.New("the continuous backup has yet to make its first point")
	}
	needs.Alone = !slices.ContainsFunc(found.points, func(p point) bool { return p.series.siteID != siteID })
	return needs, c.checkNoStranger(ctx, siteID, found.points)
}

// checkNoStranger fails if a site has used the archive whose backups may be under another cluster's name, where no listing leads.
// So it does for one with no continuous backup, since only that would show what the site needs if it still runs.
func (c Catalog) checkNoStranger(ctx context.Context, siteID uint64, points []point) error {
	marks, err := archiver.Segments{Store: c.Store, Site: c.Site}.Marks(ctx)
	for id, name := range marks {
		if id != 0 && id != siteID && !slices.ContainsFunc(points, func(p point) bool { return p.series.siteID == id && p.series.continuous }) {
			return fmt.Errorf("another site of this name has used the archive; if it has stopped, and has no backups under another cluster's name, delete %s", name)
		}
	}
	return err
}

// By names a backup that needs a segment, or returns "". passes says that all those which do will soon be pruned.
func (n *Needs) By(info segment.Info) (name string, passes bool) {
	for _, p := range n.points {
		floor, count := uint64(0), uint64(math.MaxUint64)
		if int(info.Shard) < len(p.shards) {
			if floor = p.shards[info.Shard].Floor; !p.goesOn {
				count = p.shards[info.Shard].Entries
			}
		}
		if info.Through > floor && info.After < count {
			if name = p.String(); !p.passes {
				return name, false
			}
		}
	}
	return name, true
}
