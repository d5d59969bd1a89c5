// Package archiver keeps a site's sealed history in its archive. A shard's leader uploads each segment, reads it back,
// and only then has the log count it as archived. A server that has a limit drops its oldest copies, each after reading
// the archive's for itself. So one whose archive is out of reach, or is not the leader's, drops nothing.
package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	lookEvery = 250 * time.Millisecond
	// retryAfter is the pause after a failure. A failure shows in the status once it has lasted for reportAfter.
	retryAfter  = time.Second
	reportAfter = 3 * time.Second
)

// Config is a server, as its archive needs it.
type Config struct {
	Segments
	// Limit is how many bytes of segments stay on this server. Zero keeps all.
	Limit  int64
	Shards int
	// State returns nil if the server has no replica of a shard.
	State func(shard uint32) *store.Shard
	Leads func(shard uint32) bool
	// Full says that this server's disk is, so that its shards' logs take nothing.
	Full  func() bool
	Local *segment.Folder
	// Read returns a sound copy from this server or another.
	Read func(context.Context, segment.Info) ([]byte, error)
	// Record has a shard's log count its first segments as archived.
	Record func(ctx context.Context, shard uint32, segments uint64) error
	// SiteID returns 0 until the site is known. MustMark says that this server leads the first shard, whose log has no RecordMark for that id.
	SiteID     func() uint64
	MustMark   func(siteID uint64) bool
	RecordMark func(ctx context.Context, siteID uint64) error
	// ReadOnly says that the site is a drill, whose archive may be the live site's. It then makes no mark, and needs none.
	ReadOnly func() bool
	Clock    env.Clock
	Log      *slog.Logger
}

// Archiver is one server's part. It is safe for concurrent use.
type Archiver struct {
	Config
	// marked is the Config's Store.
	marked *marked
	// surveys has nil for a shard with no replica here.
	surveys []atomic.Pointer[survey]
	spoiled atomic.Uint64
	// own has what this server has itself read back from the archive, which a shard's log may not count yet.
	own      []atomic.Pointer[prefix]
	underWay *semaphore.Weighted

	mu sync.Mutex
	// bad has the objects that were found missing or damaged, and are not yet mended.
	bad      map[segment.Info]error
	failures [jobs]failure
}

// A job's failures are kept apart from the others', since an archive may take reads and refuse writes.
type job int

const (
	uploading job = iota
	mending
	dropping
	auditing
	marking
	jobs
)

type failure struct {
	err    error
	since  time.Duration
	logged bool
}

// New returns an archiver that does nothing but answer until it is run. Whatever else writes to the archive must use its Store.
func New(cfg Config) *Archiver {
	a := &Archiver{
		Config: cfg, surveys: make([]atomic.Pointer[survey], cfg.Shards), own: make([]atomic.Pointer[prefix], cfg.Shards),
		underWay: semaphore.NewWeighted(bytesAtOnce), bad: map[segment.Info]error{},
	}
	if a.ReadOnly == nil {
		a.ReadOnly = func() bool { return false }
	}
	a.marked = &marked{Store: cfg.Store, owner: a}
	a.Store = a.marked
	return a
}

// Run works until the context ends.
func (a *Archiver) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	for j, work := range [jobs]func(context.Context) error{
		uploading: a.upload, mending: a.mend, dropping: a.drop, auditing: (&auditor{Archiver: a}).audit, marking: a.marked.record,
	} {
		tasks.Go(func() {
			for pause := lookEvery; syncx.Sleep(ctx, pause); {
				err := work(ctx)
				if pause = lookEvery; err != nil {
					pause = retryAfter
				}
				if ctx.Err() == nil {
					a.note(job(j), err)
				}
			}
		})
	}
	for a.surveyAll(); syncx.Sleep(ctx, lookEvery); {
		a.surveyAll()
	}
	tasks.Wait()
}

func (a *Archiver) note(j job, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f, now := &a.failures[j], a.Clock.Uptime()
	if err == nil || f.err == nil {
		*f = failure{since: now}
	}
	if f.err = err; err != nil && !f.logged && now-f.since >= reportAfter {
		a.Log.Warn("calls to the archive fail", "archive", a.Store.String(), "error", err)
		f.logged = true
	}
}

// judge records what an error says of a segment's object, and returns it only if it says nothing.
func (a *Archiver) judge(info segment.Info, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch was := a.bad[info]; {
	// A server that has given up a shard cannot tell a lost object from one that has expired. The leader's listing finds the first.
	case a.needless(info), errors.Is(err, archive.ErrMissing) && a.surveys[info.Shard].Load() == nil:
		delete(a.bad, info)
	case err == nil && was != nil:
		a.Log.Info("an object in the archive is sound again", "object", a.Name(info))
		delete(a.bad, info)
	case archive.IsBad(err) && was == nil:
		a.Log.Error("an object in the archive is bad, and will be mended if a copy remains", "error", err)
		a.bad[info] = err
		a.spoiled.Add(1)
	}
	if archive.IsBad(err) {
		return nil
	}
	return err
}

func (a *Archiver) isBad(info segment.Info) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bad[info] != nil
}

// ReadAt reads from the archive.
func (a *Archiver) ReadAt(ctx context.Context, info segment.Info, p []byte, at int64) error {
	err := a.Segments.ReadAt(ctx, info, p, at)
	if err == nil {
		return nil
	}
	if s := a.surveys[info.Shard].Load(); s.holds(info) {
		_ = a.judge(info, err)
	}
	return fmt.Errorf("the archive %s: %w", a.Store, err)
}

// Suspect is told of a segment that a reader found damaged in the archive.
func (a *Archiver) Suspect(info segment.Info, why error) {
	if a.surveys[info.Shard].Load().holds(info) {
		_ = a.judge(info, fmt.Errorf("%s: %w: %w", a.Name(info), archive.ErrDamaged, why))
	}
}

// Holds reports whether a segment is archived, and so needs no other copies.
func (a *Archiver) Holds(info segment.Info) bool {
	return a.surveys[info.Shard].Load().holds(info) && !a.isBad(info)
}

// Evicts reports whether this server does without a copy of a segment.
func (a *Archiver) Evicts(info segment.Info) bool {
	return a.surveys[info.Shard].Load().evicts(info) && !a.isBad(info) && !a.marked.unconfirmed.Load()
}

// StandsIn reads a segment's object back, and reports whether a server's copy may go for it. The audit reports an archive that fails.
func (a *Archiver) StandsIn(ctx context.Context, info segment.Info) bool {
	err := a.marked.confirm(ctx)
	if err == nil {
		err = a.Check(ctx, info)
		_ = a.judge(info, err)
	}
	return err == nil && !a.marked.unconfirmed.Load()
}

// Spoiled counts the times that a copy was found bad.
func (a *Archiver) Spoiled() uint64 { return a.spoiled.Load() }

// Status counts the segments of the shards that this server leads, and says what it has found wrong.
func (a *Archiver) Status() *tesselv1.ArchiveStatus {
	status := &tesselv1.ArchiveStatus{Address: a.Store.String(), Unconfirmed: a.marked.unconfirmed.Load()}
	for shard := range a.surveys {
		if s := a.surveys[shard].Load(); s != nil && a.Leads(uint32(shard)) {
			status.ArchivedSegments += uint64(s.archived)
			if !a.ReadOnly() {
				status.WaitingSegments += uint64(len(s.all) - s.archived)
			}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	status.BadObjects = uint64(len(a.bad))
	for _, err := range a.bad {
		status.BadObjectExample = min(cmp.Or(status.BadObjectExample, err.Error()), err.Error())
	}
	for _, f := range a.failures {
		if f.logged {
			status.Failure = cmp.Or(status.Failure, f.err.Error())
		}
	}
	return status
}
