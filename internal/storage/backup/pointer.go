package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// A listing may end early and call itself whole, so a pointer, which is read by its name, also gives the newest point.
// A store may cap the versions of one object, so pointers are numbered from 0 with no gap, and the highest counts. None is deleted.
// Someone else may delete one all the same. So each has a stub, which is written once and shows that its number was used.

const (
	// pointerWrites is half of the lowest cap that is known.
	pointerWrites    = 500
	mostPointerBytes = 256
	// A stub is written with each of its pointer's first writes, in case some fail.
	stubWrites = 3
	stubSuffix = ".used"
)

type pointer struct {
	number, writes int64
	// newest is zero if there is no point, or the pointer is damaged.
	newest point
	// bad says that it is damaged, or that only its stub is left.
	bad bool
}

func (c Catalog) stubName(number int64) string { return c.pointerName(number) + stubSuffix }

func (c Catalog) pointerName(number int64) string { return c.folder(fmt.Sprint("newest/", number)) }

func (p pointer) encode() []byte {
	text := fmt.Sprintf("%s %d", p.newest, p.writes)
	return fmt.Appendf(nil, "%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

func decodePointer(number int64, data []byte) pointer {
	p, name := pointer{number: number}, ""
	_, _ = fmt.Sscanf(string(data), "%s %d", &name, &p.writes) // The comparison judges it.
	if p.newest, _ = parsePoint(name); string(p.encode()) != string(data) {
		return pointer{number: number, bad: true}
	}
	return p
}

// lastPointer searches by doubling and then halving, which takes three reads if it starts at the last. It returns an unwritten one if there is none.
func (c Catalog) lastPointer(ctx context.Context, hint *atomic.Int64) (last pointer, _ error) {
	exists := func(number int64) (bool, error) {
		data, err := c.Store.Get(ctx, c.pointerName(number), 0, mostPointerBytes)
		if errors.Is(err, archive.ErrMissing) {
			if _, err = c.Store.Get(ctx, c.stubName(number), 0, 1); errors.Is(err, archive.ErrMissing) {
				return false, nil
			}
			// Its stub comes after a pointer, so one that was begun just now is there by now.
			if err == nil {
				if data, err = c.Store.Get(ctx, c.pointerName(number), 0, mostPointerBytes); errors.Is(err, archive.ErrMissing) {
					err = nil
				}
			}
		}
		if err == nil {
			last = decodePointer(number, data)
		}
		return err == nil, err
	}
	start := hint.Load()
	if start == 0 {
		start = c.highestListedPointer(ctx)
	}
	found, err := exists(start)
	if err == nil && !found && start > 0 {
		found, err = exists(0)
	}
	if !found {
		return last, err
	}
	step := int64(1)
	for ; found && step < 1<<40; step *= 2 {
		found, err = exists(last.number + step)
	}
	for step /= 4; err == nil && step > 0; step /= 2 {
		_, err = exists(last.number + step)
	}
	if err == nil {
		hint.Store(last.number)
	}
	return last, err
}

// highestListedPointer lets a search begin beyond any that are gone with their stubs, as by a rule that deletes old objects.
func (c Catalog) highestListedPointer(ctx context.Context) (highest int64) {
	for object, err := range c.Store.List(ctx, c.folder("newest")) {
		if err != nil {
			break // The search can do without.
		}
		if number, err := strconv.ParseInt(strings.TrimSuffix(object.Name, stubSuffix), 10, 64); err == nil {
			highest = max(highest, number)
		}
	}
	return highest
}

// repoint writes the last pointer again, or the next if that one is worn or the store refuses it.
func (c Catalog) repoint(ctx context.Context, last pointer, newest point) error {
	put := func(p pointer) error {
		err := archive.PutBytes(ctx, c.Store, c.pointerName(p.number), p.encode())
		if err == nil && p.writes <= stubWrites {
			_ = c.Store.Put(ctx, c.stubName(p.number), archive.Bytes([]byte{'\n'})) // The point counts without it.
		}
		return err
	}
	if last.writes < pointerWrites {
		// One that was never written may not be there, and to pass it would leave a gap.
		if err := put(pointer{number: last.number, writes: last.writes + 1, newest: newest}); err == nil || last == (pointer{}) || errors.Is(err, archive.ErrSilent) {
			return err
		}
	}
	return put(pointer{number: last.number + 1, writes: 1, newest: newest})
}

// survey is what the listing and the pointer together say of a site's points.
type survey struct {
	// points has the oldest first.
	points  []point
	pointer pointer
	// unlisted says that only the pointer gives the last point, and lost that it names a later one which is not there.
	unlisted, lost bool
}

// ErrUnlisted says that an archive's listings cannot be trusted.
var ErrUnlisted = errors.New("the archive's listing leaves out the newest backup")

func (s survey) checkListed() error {
	if !s.unlisted {
		return nil
	}
	return fmt.Errorf("%w, %s, and so perhaps others; if the bucket has versions, expire its delete markers", ErrUnlisted, s.pointer.newest)
}

// checkNewestIsKnown fails if only a listing says which point is the newest, though a pointer once did. The site's latest cut may bear it out.
func (c Catalog) checkNewestIsKnown(ctx context.Context, s survey, newest *pb.BackupProgress) error {
	if !s.pointer.bad {
		return nil
	}
	latest, err := c.load(ctx, latestCut(newest.SiteId))
	if err != nil && !archive.IsBad(err) {
		return err
	}
	if err == nil && latest.Cut.GetTaken().AsTime().Equal(newest.Cut.GetTaken().AsTime()) {
		return nil
	}
	return fmt.Errorf("%w: %s, which names it, is missing or damaged, and a listing may leave it out; to use the newest that is listed, give --backup %s",
		ErrNewestBad, c.pointerName(s.pointer.number), s.newest())
}

// survey reads the pointer first, so that a sound listing has its point or a later one.
func (c Catalog) survey(ctx context.Context, hint *atomic.Int64) (s survey, err error) {
	if s.pointer, err = c.lastPointer(ctx, hint); err != nil {
		return s, err
	}
	named := s.pointer.newest
	if s.points, err = c.points(ctx); err != nil && !named.taken.IsZero() {
		return s, fmt.Errorf("listing the backups, of which %s was last noted as the newest: %w", named, err)
	}
	if err != nil || named.taken.IsZero() || len(s.points) > 0 && comparePoints(s.points[len(s.points)-1], named) >= 0 {
		return s, err
	}
	switch _, err := c.Store.Get(ctx, c.folder("points/"+named.String()), 0, 1); {
	case errors.Is(err, archive.ErrMissing):
		s.lost = true
	case err != nil:
		return s, err
	default:
		s.points, s.unlisted = append(s.points, named), true
	}
	return s, nil
}

// newest is zero if there is no point.
func (s survey) newest() point {
	if len(s.points) == 0 {
		return point{}
	}
	return s.points[len(s.points)-1]
}
