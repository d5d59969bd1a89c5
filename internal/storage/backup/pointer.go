package backup

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// A listing may end early and call itself whole, so a pointer, which is read by its name, also gives the newest point.
// A store may cap the versions of one object, so pointers are numbered from 0 with no gap, and the highest counts. None is deleted.

const (
	// pointerWrites is half of the lowest cap that is known.
	pointerWrites    = 500
	mostPointerBytes = 256
)

type pointer struct {
	number, writes int64
	// newest is zero if there is no point, or the pointer is damaged.
	newest point
}

func (c Catalog) pointerName(number int64) string { return c.folder(fmt.Sprint("newest/", number)) }

func (p pointer) encode() []byte {
	text := fmt.Sprintf("%s %d", p.newest, p.writes)
	return fmt.Appendf(nil, "%s %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

func decodePointer(number int64, data []byte) pointer {
	p, name := pointer{number: number}, ""
	_, _ = fmt.Sscanf(string(data), "%s %d", &name, &p.writes) // The comparison judges it.
	if p.newest, _ = parsePoint(name); string(p.encode()) != string(data) {
		return pointer{number: number}
	}
	return p
}

// lastPointer searches by doubling and then halving, which takes two reads if it starts at the last. It returns an unwritten one if there is none.
func (c Catalog) lastPointer(ctx context.Context, hint *atomic.Int64) (last pointer, _ error) {
	exists := func(number int64) (bool, error) {
		data, err := c.Store.Get(ctx, c.pointerName(number), 0, mostPointerBytes)
		if errors.Is(err, archive.ErrMissing) {
			return false, nil
		}
		if err == nil {
			last = decodePointer(number, data)
		}
		return err == nil, err
	}
	start := hint.Load()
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

// repoint writes the last pointer again, or the next if that one is worn or the store refuses it.
func (c Catalog) repoint(ctx context.Context, last pointer, newest point) error {
	put := func(p pointer) error {
		return archive.PutBytes(ctx, c.Store, c.pointerName(p.number), p.encode())
	}
	if last.writes < pointerWrites {
		// One that was never written may not be there, and to pass it would leave a gap.
		if err := put(pointer{last.number, last.writes + 1, newest}); err == nil || last == (pointer{}) || errors.Is(err, archive.ErrSilent) {
			return err
		}
	}
	return put(pointer{last.number + 1, 1, newest})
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
