package archiver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// marked is the store at the archive's address, for as long as it has the site's mark. A bare mount point, or a bucket
// that was made again, takes objects as well as the archive does. A site marks its archive once in its life, so they lack that.
type marked struct {
	archive.Store
	owner *Archiver
	// seen says that the last look found the mark, and everSeen that any did.
	seen, everSeen atomic.Bool
	// unconfirmed says that the store may have been a bare mount point when it was marked, so every copy stays.
	unconfirmed atomic.Bool
}

// A mark's first letter says whether the store needs an operator's Confirmation.
const (
	markText     = "A site of Tessel writes here only while this object exists.\n"
	doubtfulText = "Until " + Confirmation + " exists, no history is dropped. " + markText
)

// Confirmation is the object by which an operator says that a folder is the real archive. Nothing else can tell.
const Confirmation = "archive.confirmed"

// Unmarked begins the failure of an archive that lacks the mark.
const Unmarked = "it lacks the site's mark"

func markName(site string, id uint64) string { return fmt.Sprintf("%s/mark-%x", site, id) }

// Marks names the mark of each site that has used the store, by its id.
func (s Segments) Marks(ctx context.Context) (map[uint64]string, error) {
	marks := map[uint64]string{}
	for object, err := range s.Store.List(ctx, s.Site) {
		if err != nil {
			return nil, err
		}
		var id uint64
		if _, err := fmt.Sscanf(object.Name, "mark-%x", &id); err == nil {
			marks[id] = markName(s.Site, id)
		}
	}
	return marks, nil
}

func isDoubtful(mark []byte) bool { return len(mark) > 0 && mark[0] == doubtfulText[0] }

// DoubtIfNew comes before a restore uploads history, which must not then pass for proof that a folder is the real archive.
func (s Segments) DoubtIfNew(ctx context.Context, shards uint32) error {
	if !archive.MayBeBare(s.Store) {
		return nil
	}
	for shard := range shards {
		if sizes, err := s.Sizes(ctx, shard); err != nil || len(sizes) > 0 {
			return err
		}
	}
	return s.Store.Put(ctx, markName(s.Site, 0), archive.Bytes([]byte(doubtfulText)))
}

// inherited is the mark for a store that has the site's segments. It is doubtful if they came there under one that was.
func (s Segments) inherited(ctx context.Context) ([]byte, error) {
	if !archive.MayBeBare(s.Store) {
		return []byte(markText), nil
	}
	for object, err := range s.Store.List(ctx, s.Site) {
		var start []byte
		if err == nil && strings.HasPrefix(object.Name, "mark-") {
			start, err = s.Store.Get(ctx, s.Site+"/"+object.Name, 0, 1)
		}
		if err != nil || isDoubtful(start) {
			return []byte(doubtfulText), err
		}
	}
	return []byte(markText), nil
}

var (
	errNoSite   = errors.New("this server does not know its site yet")
	errReadOnly = errors.New("a drill writes nothing to its archive")
)

// confirm fails unless the mark is there now. It never says that an object is missing.
func (m *marked) confirm(ctx context.Context) error {
	a := m.owner
	id := a.SiteID()
	if id == 0 {
		return errNoSite
	}
	if a.ReadOnly() {
		return nil
	}
	name := markName(a.Site, id)
	start, err := m.Store.Get(ctx, name, 0, 1)
	if errors.Is(err, archive.ErrMissing) && !m.everSeen.Load() && a.MustMark(id) {
		start, err = m.putMark(ctx, name)
	}
	if err == nil {
		err = m.lookForConfirmation(ctx, start)
	}
	if err == nil {
		m.everSeen.Store(true)
	}
	if m.seen.Store(err == nil); archive.IsBad(err) {
		return fmt.Errorf("%s, so it may not be mounted; only if it is a new archive for the site, make an empty object there named %s", Unmarked, name)
	}
	return err
}

func (m *marked) lookForConfirmation(ctx context.Context, mark []byte) (err error) {
	if m.owner.Limit > 0 && isDoubtful(mark) {
		_, err = m.Store.Get(ctx, Confirmation, 0, 1)
	}
	missing := errors.Is(err, archive.ErrMissing)
	if err != nil && !missing {
		return err
	}
	m.unconfirmed.Store(missing)
	return nil
}

// record has the log say that the mark is made. No call waits for that, since a full disk may take no entry until segments are dropped.
func (m *marked) record(ctx context.Context) error {
	if id := m.owner.SiteID(); m.everSeen.Load() && m.owner.MustMark(id) {
		ctx, cancel := context.WithTimeout(ctx, recordTime)
		defer cancel()
		_ = m.owner.RecordMark(ctx, id) // A shard that cannot save is no fault of the archive's.
	}
	return nil
}

// putMark refuses a store that has none of the segments that the site has archived before an upgrade or a restore.
func (m *marked) putMark(ctx context.Context, name string) (mark []byte, _ error) {
	a := m.owner
	if mark = []byte(markText); archive.MayBeBare(m.Store) {
		mark = []byte(doubtfulText)
	}
	var refused error
	for shard := range uint32(a.Shards) {
		if state := a.State(shard); state == nil || !restsOnArchive(state) {
			continue
		}
		segments := Segments{m.Store, a.Site}
		sizes, err := segments.Sizes(ctx, shard)
		if err != nil {
			return nil, err
		}
		if refused = archive.ErrMissing; len(sizes) > 0 {
			mark, refused = segments.inherited(ctx)
			break
		}
	}
	if refused != nil {
		return nil, refused
	}
	return mark, archive.PutChecked(ctx, m.Store, name, archive.Bytes(mark), sha256.Sum256(mark))
}

// restsOnArchive reports whether a shard has archived any segment that has not expired.
func restsOnArchive(state *store.Shard) bool {
	list := state.History()
	all := list.All()
	return slices.ContainsFunc(all[:min(state.Archived(), uint64(len(all)))], func(info segment.Info) bool { return !list.Expired(info) })
}

// Put looks for the mark afterwards, since only that shows where the object went.
func (m *marked) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if !m.seen.Load() {
		if err := m.confirm(ctx); err != nil {
			return err
		}
	}
	if m.owner.ReadOnly() {
		return errReadOnly
	}
	if err := m.Store.Put(ctx, name, content); err != nil {
		return err
	}
	return m.confirm(ctx)
}

// Delete is refused to a drill, like Put.
func (m *marked) Delete(ctx context.Context, name string) error {
	if m.owner.ReadOnly() {
		return errReadOnly
	}
	return m.Store.Delete(ctx, name)
}

// Get takes what it finds from any store, since callers check it. That an object is missing, only the archive can say.
func (m *marked) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := m.Store.Get(ctx, name, offset, length)
	if errors.Is(err, archive.ErrMissing) {
		if unmarked := m.confirm(ctx); unmarked != nil {
			return nil, unmarked
		}
	}
	return data, err
}

// List does not take another store's emptiness for the archive's.
func (m *marked) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return func(yield func(archive.Object, error) bool) {
		empty := true
		for object, err := range m.Store.List(ctx, folder) {
			if empty = false; !yield(object, err) {
				return
			}
		}
		if empty {
			if err := m.confirm(ctx); err != nil {
				yield(archive.Object{}, err)
			}
		}
	}
}

// Flush also makes sure that the object was read from the archive.
func (m *marked) Flush(ctx context.Context, name string) error {
	if err := archive.Flush(ctx, m.Store, name); err != nil {
		return err
	}
	return m.confirm(ctx)
}
