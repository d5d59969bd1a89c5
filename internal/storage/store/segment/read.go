package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// usualFooter is read from a file's end, in the hope that it holds the whole footer.
	usualFooter = 8 << 10
	// cachedFences bounds the footers that are kept, at about 64 bytes each.
	cachedFences = 128 << 10
	// A source that is not local gets this long for a few entries, and a server that long for a whole file.
	partTime  = 5 * time.Second
	wholeTime = time.Minute
)

// Reader reads entries from a server's segments, and from other sources where it has no sound copy. It is safe for concurrent use.
type Reader struct {
	Folder *Folder
	// Users counts the fetches that outlast their callers, for whoever closes the folder, and Ended stops them. Only Feed cannot do without.
	Users             *sync.WaitGroup
	Ended             context.Context
	others            atomic.Pointer[func(Info) []Source]
	remnantsElsewhere atomic.Pointer[func() []Remnant]
	isLost            atomic.Pointer[func(context.Context, Info) bool]

	mu      sync.Mutex
	footers map[Hash][]fence
	fences  int
	windows windows
	pages   pages
	loans   loans
	held    heldFiles
}

// SetSources says where else a segment may be, in the order to try.
func (r *Reader) SetSources(others func(Info) []Source) { r.others.Store(&others) }

// archiveSource is a Source that takes word of damage, and ends a read by itself once that falls silent.
type archiveSource interface{ Suspect(Info, error) }

type leaveKey struct{}

// AskingLeave makes a read ask, on its own goroutine, each time before it turns to a source other than this server's copy.
func AskingLeave(ctx context.Context, granted func() bool) context.Context {
	return context.WithValue(ctx, leaveKey{}, granted)
}

type onSiteKey struct{}

// OnSite keeps a read from the archive, which may hang.
func OnSite(ctx context.Context) context.Context { return context.WithValue(ctx, onSiteKey{}, true) }

func mayGoFar(ctx context.Context) bool {
	granted, asks := ctx.Value(leaveKey{}).(func() bool)
	return ctx.Err() == nil && (!asks || granted())
}

// try runs read on one source after another, until it succeeds. Once the context has ended it tries only this server's copy.
func (r *Reader) try(ctx context.Context, segment Info, patience time.Duration, read func(context.Context, Source) error) error {
	err := r.Folder.open(segment, func(file Source) error { return read(ctx, file) })
	if err != nil {
		if file := r.held.find(segment); file != nil {
			return read(ctx, file)
		}
	}
	if others := r.others.Load(); err != nil && others != nil && mayGoFar(ctx) {
		for _, source := range (*others)(segment) {
			archive, isArchive := source.(archiveSource)
			if isArchive && ctx.Value(onSiteKey{}) != nil {
				continue
			}
			if isArchive && segment.IsDigests() && patience != wholeTime {
				continue // Every claim needs them, so a repair fetches them whole.
			}
			ctx, cancel := ctx, func() {}
			if !isArchive || patience != wholeTime {
				ctx, cancel = context.WithTimeout(ctx, patience)
			}
			if isArchive && patience != wholeTime {
				source = vouched{r, source}
			}
			failed := read(ctx, farSource{source})
			if cancel(); failed == nil {
				return nil
			}
			delete(readAheadOf(ctx), segment.Hash)
			if errors.Is(failed, ErrDamaged) {
				if r.forget(segment); isArchive {
					archive.Suspect(segment, failed)
				}
			}
			err = fmt.Errorf("%w; %w", err, failed)
		}
	}
	if err != nil {
		return r.unavailable(ctx, segment, err)
	}
	return nil
}

// File returns a whole segment, checked, from wherever it is.
func (r *Reader) File(ctx context.Context, segment Info) (File, error) {
	file := File{Info: segment}
	err := r.try(ctx, segment, wholeTime, func(ctx context.Context, from Source) (err error) {
		file.Data, err = Read(ctx, from, segment)
		return err
	})
	return file, err
}

func (r *Reader) footer(ctx context.Context, from Source, segment Info) ([]fence, error) {
	r.mu.Lock()
	fences, cached := r.footers[segment.Hash]
	r.mu.Unlock()
	if cached {
		return fences, nil
	}
	var end []byte
	for size := min(usualFooter, segment.Bytes); size > int64(len(end)) && size <= segment.Bytes; size = footerSize(end) {
		end = make([]byte, size)
		if err := from.ReadAt(ctx, segment, end, segment.Bytes-size); err != nil {
			return nil, err
		}
	}
	footer, err := cutFooter(end)
	if err == nil {
		fences, err = decodeFooter(segment, footer)
	}
	if err == nil {
		r.keepFooter(segment, fences)
	}
	return fences, err
}

func (r *Reader) keepFooter(segment Info, fences []fence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.footers == nil {
		r.footers = map[Hash][]fence{}
	}
	// A map's order makes this drop them at random.
	for hash, kept := range r.footers {
		if r.fences <= cachedFences {
			break
		}
		r.fences -= len(kept)
		delete(r.footers, hash)
	}
	r.fences += len(fences) - len(r.footers[segment.Hash])
	r.footers[segment.Hash] = fences
}

// forget drops what is kept of a segment, which may have come from a wrong copy.
func (r *Reader) forget(segment Info) {
	r.mu.Lock()
	fences := r.footers[segment.Hash]
	r.fences -= len(fences)
	delete(r.footers, segment.Hash)
	r.mu.Unlock()
	for _, f := range fences {
		r.pages.drop(pageKey{segment.Hash, f.at})
	}
}

// journal reads one subject's entries after a position, through another.
type journal struct {
	*Reader
	*codec
	ctx            context.Context
	list           List
	subject        string
	after, through uint64
	visit          func(shard.Link) bool
	stopped        bool
	scratch        page
	// wants is as in Wanting, and scouts is nil until a segment is far away.
	wants  uint64
	scouts *scouts
	metFar bool
}

// Links visits a subject's entries after one position, through another, and reports whether visit wants more.
// Its only error is ErrUnavailable.
func (r *Reader) Links(ctx context.Context, list List, subject string, after, through uint64, visit func(shard.Link) bool) (more bool, _ error) {
	j := &journal{Reader: r, codec: codecs.Get().(*codec), ctx: ctx, list: list, subject: subject, after: after, through: through, visit: visit}
	j.wants, _ = ctx.Value(wantsKey{}).(uint64)
	defer codecs.Put(j.codec)
	defer func() { j.scouts.dismiss() }()
	err := j.search(list.roots())
	for !j.done() && j.readRemnants() && !j.done() {
		err = j.search(list.roots())
	}
	if j.done() {
		return !j.stopped, nil
	}
	return false, cmp.Or(err, fmt.Errorf("entry %d of %q: %w: no segment lists it", j.after+1, subject, ErrUnavailable))
}

func (j *journal) done() bool { return j.stopped || j.after >= j.through }

// search reads from consecutive segments, any of which may lack the subject. It looks from the newest back,
// since old ones may be far away. One that cannot be read matters only if it turns out to have what is wanted.
func (j *journal) search(segments []Info) (failed error) {
	for len(segments) > 0 && j.list.Expired(segments[0]) {
		segments = segments[1:]
	}
	records := make([]*record, len(segments))
	unread := make([]error, len(segments))
	first := len(segments)
	for first > 0 {
		first--
		var last uint64
		if !j.metFar && !j.Folder.Has(segments[first]) {
			j.metFar, last = true, j.through // A short tail is most likely all here.
		}
		unread[first] = j.try(segments[first], last, func(ctx context.Context, from Source) (err error) {
			records[first], err = j.find(ctx, from, segments[first])
			return err
		})
		if records[first] != nil && records[first].after <= j.after {
			break
		}
	}
	for i := first; i < len(segments) && !j.done(); i++ {
		switch found := records[i]; {
		case unread[i] != nil && segments[i].Level > 0:
			// An index only saves looking at each of its segments.
			failed = mayPass(failed, j.search(j.list.Below(segments[i])))
		case unread[i] != nil:
			failed = mayPass(failed, unread[i])
		case found != nil && found.after <= j.after:
			failed = mayPass(failed, j.read(segments[i], found, found.last()))
		}
	}
	return failed
}

// find returns nil if the segment lacks the subject.
func (j *journal) find(ctx context.Context, from Source, segment Info) (*record, error) {
	fences, err := j.footer(ctx, from, segment)
	i := sort.Search(len(fences), func(i int) bool { return fences[i].subject > j.subject }) - 1
	if err != nil || i < 0 {
		return nil, err
	}
	p, err := j.indexPage(ctx, from, segment, fences[i])
	if err != nil {
		return nil, err
	}
	value, has := p.find(j.subject, &j.scratch)
	if !has {
		return nil, nil
	}
	found := new(record)
	if err := found.decode(value, segment.Level); err != nil {
		return nil, err
	}
	return found, nil
}

func (r *Reader) indexPage(ctx context.Context, from Source, segment Info, f fence) (*checkedPage, error) {
	key := pageKey{segment.Hash, f.at}
	if p := r.pages.get(key); p != nil {
		return p, nil
	}
	stored := make([]byte, f.size)
	if err := from.ReadAt(ctx, segment, stored, f.at); err != nil {
		return nil, err
	}
	p, err := checkPage(stored, f.subject)
	if err == nil {
		r.pages.keep(key, p)
	}
	return p, err
}

var errMisindexed = errors.New("its index lists entries that it lacks")

// read visits what is wanted of a segment that has the subject. found is nil if its record is yet to be read.
func (j *journal) read(segment Info, found *record, last uint64) error {
	if segment.Level == 0 {
		// Another source takes up where a damaged one left off.
		return j.try(segment, last, func(ctx context.Context, from Source) (err error) {
			if found == nil {
				found, err = j.find(ctx, from, segment)
			}
			return cmp.Or(err, j.eachPart(found, func(p part, after uint64) error { return j.readBlock(ctx, from, segment, p, after) }))
		})
	}
	below := j.list.Below(segment)
	if found == nil && j.try(segment, last, func(ctx context.Context, from Source) (err error) {
		found, err = j.find(ctx, from, segment)
		return err
	}) != nil {
		return j.search(below)
	}
	return j.eachPart(found, func(p part, after uint64) error {
		if p.at >= uint64(len(below)) {
			return fmt.Errorf("%v: %w: %w", segment, ErrUnavailable, errMisindexed)
		}
		return j.read(below[p.at], nil, after+p.entries)
	})
}

// eachPart reads the parts that are wanted, for as long as each follows on from the last entry that was visited.
func (j *journal) eachPart(found *record, read func(p part, after uint64) error) error {
	if found == nil {
		return nil
	}
	after := found.after
	for _, p := range found.parts {
		if j.done() || after > j.after {
			break
		}
		if after+p.entries > j.after {
			if err := read(p, after); err != nil {
				return err
			}
		}
		after += p.entries
	}
	return nil
}

func (j *journal) readBlock(ctx context.Context, from Source, segment Info, p part, after uint64) error {
	if !segment.holds(p) {
		return errMalformed
	}
	packed := j.scouts.takeBlock(segment, p.at)
	if packed == nil {
		j.packed = slices.Grow(j.packed[:0], int(p.size))[:p.size]
		if err := readAheadOf(ctx).readAt(ctx, from, segment, j.packed, int64(p.at)); err != nil {
			return err
		}
		packed = j.packed
	}
	if err := j.unpack(packed); err != nil {
		return err
	}
	r := p.open(j.block, after, segment.After)
	for !j.done() && r.next() {
		if r.Position > j.after {
			j.after, j.stopped = r.Position, !j.visit(r.Link)
		}
	}
	return r.err()
}
