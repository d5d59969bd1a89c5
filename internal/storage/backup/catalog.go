package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

const (
	// mostPointBytes is room for the parts of a live state of several TB.
	mostPointBytes = 32 << 20
	timeLayout     = "20060102T150405.000Z"
)

// ErrNoBackup says that an archive has no such backup.
var ErrNoBackup = errors.New("there is no such backup")

// Catalog is a site's backups in an archive. A series is one backup's stream, stored in parts.
// A point says which of those parts lead up to a cut, and is written only when all that it needs is there.
type Catalog struct {
	Store         archive.Store
	Cluster, Site string
	// Period is as in Config.
	Period time.Duration
}

func (s *Service) catalog() Catalog { return Catalog{s.Archive, s.Cluster, s.Site, s.Period} }

func (c Catalog) folder(name string) string {
	return fmt.Sprintf("%s/backups/%s/%s", c.Site, c.Cluster, name)
}

type series struct {
	continuous bool
	beganMS    int64
	siteID     uint64
}

func seriesOf(p *pb.BackupProgress) series { return series{p.Continuous, p.BeganUnixMs, p.SiteId} }

func (s series) String() string {
	kind := "single"
	if s.continuous {
		kind = "continuous"
	}
	return fmt.Sprintf("%s-%x-%x", kind, s.beganMS, s.siteID)
}

func parseSeries(name string) (s series, ok bool) {
	kind, rest, _ := strings.Cut(name, "-")
	s.continuous = kind == "continuous"
	_, err := fmt.Sscanf(rest, "%x-%x", &s.beganMS, &s.siteID)
	return s, err == nil && s.String() == name
}

// A point's name sorts by its time.
type point struct {
	taken  time.Time
	series series
}

func (p point) String() string { return p.taken.Format(timeLayout) + "-" + p.series.String() }

func parsePoint(name string) (p point, ok bool) {
	taken, rest, _ := strings.Cut(name, "-")
	var err error
	p.taken, err = time.Parse(timeLayout, taken)
	p.series, ok = parseSeries(rest)
	return p, ok && err == nil
}

// points lists the oldest first. It may leave some out, so only a survey tells which is the newest.
func (c Catalog) points(ctx context.Context) ([]point, error) { return c.namedByTime(ctx, "points") }

func (c Catalog) namedByTime(ctx context.Context, folder string) (points []point, _ error) {
	for object, err := range c.Store.List(ctx, c.folder(folder)) {
		if err != nil {
			return nil, err
		}
		if p, ok := parsePoint(object.Name); ok {
			points = append(points, p)
		}
	}
	slices.SortFunc(points, comparePoints)
	return points, nil
}

func comparePoints(a, b point) int {
	return cmp.Or(a.taken.Compare(b.taken), strings.Compare(a.series.String(), b.series.String()))
}

func partName(of series, part *pb.BackupPart) string { return fmt.Sprintf("%s.%x", of, part.Hash) }

func (c Catalog) readPart(ctx context.Context, of series, part *pb.BackupPart, to io.Writer) error {
	var hash archive.Hash
	copy(hash[:], part.Hash)
	return archive.Copy(ctx, c.Store, c.folder("parts/"+partName(of, part)), part.Bytes, hash, to)
}

// save writes a small object in a backup's own framing, which gives it a format and a checksum.
func (c Catalog) save(ctx context.Context, name string, p *pb.BackupProgress) error {
	var data bytes.Buffer
	w := newFrameWriter(&data)
	manifest := &pb.Manifest{Cluster: c.Cluster, Site: c.Site, Taken: cmp.Or(p.Cut.GetTaken(), timestamppb.New(time.UnixMilli(p.BeganUnixMs))), Shards: uint32(max(len(p.Cut.GetShards()), len(p.Marks)))}
	if err := errors.Join(w.begin(manifest), w.send(pb.Encode(p))); err != nil {
		return err
	}
	return archive.PutBytes(ctx, c.Store, c.folder(name), data.Bytes())
}

func (c Catalog) load(ctx context.Context, name string) (*pb.BackupProgress, error) {
	data, err := c.Store.Get(ctx, c.folder(name), 0, mostPointBytes)
	if err != nil {
		return nil, err
	}
	r, p := newFrameReader(bytes.NewReader(data)), new(pb.BackupProgress)
	if _, err = r.begin(); err == nil {
		err = r.receive(p)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", c.folder(name), archive.ErrDamaged, err)
	}
	return p, nil
}

// publish writes a point, and succeeds only if a restore would find it. The survey is of the points before it.
// The point is named for its time. If a clock that was ahead has named one, this one goes just after it, so that it is still the newest.
func (c Catalog) publish(ctx context.Context, p *pb.BackupProgress, now time.Time, hint *atomic.Int64) (name string, before survey, err error) {
	if before, err = c.survey(ctx, hint); err != nil {
		return "", before, err
	}
	next, newest := point{p.Cut.GetTaken().AsTime().Truncate(time.Millisecond), seriesOf(p)}, before.newest()
	if newest.taken.After(now) {
		next.taken = newest.taken.Add(time.Millisecond)
	}
	if err := c.save(ctx, "points/"+next.String(), p); err != nil {
		return "", before, err
	}
	if err = c.repoint(ctx, before.pointer, slices.MaxFunc([]point{newest, next}, comparePoints)); err != nil {
		if listed, _ := c.points(ctx); !slices.Contains(listed, next) {
			return "", before, fmt.Errorf("the archive neither lists the new backup nor takes a note of its name: %w", err)
		}
	}
	return next.String(), before, nil
}

// latestCut names the object that says how far a site had come, whether or not a backup got that far.
func latestCut(siteID uint64) string { return fmt.Sprintf("latest-cut-%x", siteID) }

// unfinished names the progress of a series that has no point yet.
func unfinished(siteID uint64) string { return fmt.Sprintf("unfinished-%x", siteID) }

// List gives the backups, oldest first, with their names and times, and names the single ones that have only parts.
// With ErrUnlisted it gives those that it knows of.
func (c Catalog) List(ctx context.Context) (*pb.BackupList, error) {
	// The parts come first, so that a backup which ends meanwhile is not called unfinished.
	begun := map[series]bool{}
	if err := c.eachPart(ctx, func(of series, _ string) error {
		begun[of] = true
		return nil
	}); err != nil {
		return nil, err
	}
	found, err := c.survey(ctx, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	list, points := new(pb.BackupList), found.points
	for s := range begun {
		if !s.continuous && !hasPoint(points, s) {
			list.Unfinished = append(list.Unfinished, s.String())
		}
	}
	slices.Sort(list.Unfinished)
	for _, p := range points {
		list.Backups = append(list.Backups, &pb.BackupSummary{Cluster: c.Cluster, Site: c.Site, Name: p.String(), Taken: timestamppb.New(p.taken)})
	}
	return list, found.checkListed()
}

// Delete deletes a backup, and the parts that only it needs. Segments stay, since they are the site's history.
func (c Catalog) Delete(ctx context.Context, name string) error {
	found, err := c.survey(ctx, new(atomic.Int64))
	if err == nil {
		err = found.checkListed() // Points that it leaves out may need the parts.
	}
	if err != nil {
		return err
	}
	i := slices.IndexFunc(found.points, func(p point) bool { return p.String() == name })
	if i < 0 {
		return fmt.Errorf("%w in %s: %q", ErrNoBackup, c.Store, name)
	}
	doomed, points := found.points[i], slices.Concat(found.points[:i], found.points[i+1:])
	of := doomed.series
	last := !hasPoint(points, of)
	if last {
		if err := c.checkEnded(ctx, doomed, points); err != nil {
			return err
		}
	}
	if found.pointer.newest == doomed { // Or it would seem lost.
		if err := c.repoint(ctx, found.pointer, survey{points: points}.newest()); err != nil {
			return err
		}
	}
	if err := c.Store.Delete(ctx, c.folder("points/"+name)); err != nil || !last {
		return err
	}
	// No pruner may be left to act on a notice, so a second listing must do.
	if points, err = c.points(ctx); err != nil || slices.ContainsFunc(points, func(p point) bool { return p.series == of && p.String() != name }) {
		return err
	}
	return c.deleteParts(ctx, of)
}

// endedAfter is how long after its last cut a continuous series counts as ended. A keeper that comes back later looks for its parts first.
const endedAfter = 10 * time.Minute

// ErrInUse says that a site is still adding to a backup.
var ErrInUse = errors.New("the site's continuous backup goes on from this one")

// checkEnded fails if later points may yet need the parts of the series whose last this is.
func (c Catalog) checkEnded(ctx context.Context, last point, others []point) error {
	s := last.series
	if !s.continuous || slices.ContainsFunc(others, func(p point) bool {
		return p.series.continuous && p.series.siteID == s.siteID && p.series.beganMS > s.beganMS
	}) {
		return nil
	}
	latest, err := c.load(ctx, latestCut(s.siteID))
	if err != nil && !archive.IsBad(err) {
		return err
	}
	if time.Since(latest.GetCut().GetTaken().AsTime()) < endedAfter || time.Since(last.taken).Abs() < endedAfter {
		return fmt.Errorf("%w, so it can be deleted only %v after that has stopped", ErrInUse, endedAfter)
	}
	return nil
}

// ErrWhichSite says that the newest backup may not be of the site that is meant.
var ErrWhichSite = errors.New("the archive has backups of more than one site of this name")

// checkHeir fails unless a point's site was restored after the last backup of every other site, and is no drill.
// Servers that start on empty disks found a site of the same name, whose backups are the newest and hold nothing.
// A drill is restored like any heir, but should have no continuous backup. If it has one, only the end of the live site's would tell them apart.
func checkHeir(p *pb.BackupProgress, name string, points []point) error {
	continuous := slices.ContainsFunc(points, func(own point) bool { return own.series.siteID == p.SiteId && own.series.continuous })
	for _, other := range slices.Backward(points) {
		switch {
		case other.series.siteID == p.SiteId:
		case continuous && endsContinuous(other, points) && other.taken.UnixMilli() <= int64(p.Era):
			return nil
		default:
			return fmt.Errorf("%w, so choose one with --backup: the newest is %s, but its site is not known to have replaced that of %s, another's last. "+
				"It may have been founded anew on empty disks, or be a drill", ErrWhichSite, name, other)
		}
	}
	return nil
}

// endsContinuous reports whether a site's continuous backup went on until its last point, which may have been taken by hand.
func endsContinuous(last point, points []point) bool {
	return slices.ContainsFunc(points, func(p point) bool {
		return p.series.continuous && p.series.siteID == last.series.siteID && last.taken.Sub(p.taken) <= MostLoss
	})
}

// ErrNewestBad says that a backup other than the newest has to be chosen.
var ErrNewestBad = errors.New("the newest backup is missing or damaged")

// findNewest never passes over a bad point, since only an operator can accept what an older one loses.
func (c Catalog) findNewest(ctx context.Context) (string, *pb.BackupProgress, error) {
	found, err := c.survey(ctx, new(atomic.Int64))
	if err != nil {
		return "", nil, err
	}
	var bad []string
	if found.lost {
		bad = append(bad, found.pointer.newest.String())
	}
	for _, newest := range slices.Backward(found.points) {
		switch p, err := c.load(ctx, "points/"+newest.String()); {
		case archive.IsBad(err):
			bad = append(bad, newest.String())
		case err != nil:
			return "", nil, err
		case len(bad) > 0:
			return "", nil, fmt.Errorf("%w: %s; to use the one before, and lose what was saved since, give --backup %s", ErrNewestBad, strings.Join(bad, ", "), newest)
		default:
			return newest.String(), p, cmp.Or(checkHeir(p, newest.String(), found.points), c.checkNewestIsKnown(ctx, found, p))
		}
	}
	if len(bad) > 0 {
		return "", nil, fmt.Errorf("%w, and no other is sound: %s", ErrNewestBad, strings.Join(bad, ", "))
	}
	return "", nil, c.noBackup()
}

func (c Catalog) noBackup() error {
	return fmt.Errorf("%w of site %q in cluster %q in %s", ErrNoBackup, c.Site, c.Cluster, c.Store)
}

// findNamed needs no listing.
func (c Catalog) findNamed(ctx context.Context, name string) (*pb.BackupProgress, error) {
	if p, ok := parsePoint(name); !ok || p.String() != name {
		return nil, c.noBackup()
	}
	p, err := c.load(ctx, "points/"+name)
	if errors.Is(err, archive.ErrMissing) {
		return nil, c.noBackup()
	}
	return p, err
}

// Open begins to read a backup, or the newest if the name is empty. The reader must be closed.
func (c Catalog) Open(ctx context.Context, name string) (_ *Reader, err error) {
	var p *pb.BackupProgress
	if name != "" {
		p, err = c.findNamed(ctx, name)
	} else if name, p, err = c.findNewest(ctx); errors.Is(err, ErrNewestBad) { // A running site may just have pruned or rewritten it.
		name, p, err = c.findNewest(ctx)
	}
	if err != nil {
		return nil, err
	}
	parts, stop := c.streamParts(ctx, p)
	r, err := Open(ctx, parts)
	if err != nil {
		stop()
		return nil, err
	}
	r.archive, r.point, r.stop = c.Store, p, stop
	r.Summary.Name, r.Summary.Taken = name, p.Cut.GetTaken()
	// This only adds to what a restore says, so its loss must not stop one.
	if later, _ := c.load(ctx, latestCut(p.SiteId)); later.GetCut().GetTaken().AsTime().After(r.Summary.Taken.AsTime()) {
		r.Summary.KnownUntil, r.Summary.LostEntries = later.Cut.Taken, entriesOf(later.Cut)-min(entriesOf(later.Cut), entriesOf(p.Cut))
	}
	return r, nil
}

func entriesOf(cut *pb.Cut) (entries uint64) {
	for _, shard := range cut.GetShards() {
		entries += shard.Entries
	}
	return entries
}
