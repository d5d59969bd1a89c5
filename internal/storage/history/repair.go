package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// A repair has no state but the files that have come. So it goes on through any election or restart, and loses at most the files on their way.

const (
	// fetchers is how many segments of each lane are fetched at once.
	fetchers = 4
	// queued is more than can be fetched between two surveys.
	queued = 4096
	// For part of each restEvery repairs rest, so that the gauge of saves learns what is usual without them.
	restEvery, restFor = 10 * time.Second, 400 * time.Millisecond
	// rateMemory is about how far back the reported rate looks.
	rateMemory = 5 * time.Second
)

var refetch = syncx.Backoff{First: time.Second, Last: time.Minute}

// lane is a queue with fetchers of its own.
type lane struct {
	queue []segment.Info
	due   syncx.Bell
}

func isUrgent(info segment.Info, archived bool) bool { return !archived || info.IsDigests() }

type repair struct {
	// What the archive has may wait for it, and must not hold up what is at risk, or what every claim needs.
	urgent, archived lane
	// under has the segments that are on their way.
	under  map[segment.Info]bool
	failed map[segment.Info]failure

	// fetched and busy are the bytes and the time of recent work, which fade. countedAt is when they last did.
	fetched, busy float64
	countedAt     time.Duration
}

type failure struct {
	count     int
	notBefore time.Duration
	why       error
}

// plan queues what should be fetched now, taking from the shards in turn.
func (k *Keeper) plan(now time.Duration) {
	r := &k.repair
	r.age(now)
	var urgent, archived [][]segment.Info
	copying := false
	for _, shard := range slices.Sorted(maps.Keys(k.surveys)) {
		s := k.surveys[shard]
		copying = copying || s.of.replica.State().Importing()
		urgent, archived = append(urgent, s.urgent), append(archived, s.archived)
	}
	maps.DeleteFunc(r.failed, func(info segment.Info, last failure) bool {
		return k.surveys[info.Shard] == nil || k.folder.Has(info) || now > last.notBefore+refetch.Last
	})
	// Live state goes first.
	if r.urgent.queue, r.archived.queue = nil, nil; copying || k.Full() {
		return
	}
	r.fill(&r.urgent, urgent, now)
	r.fill(&r.archived, archived, now)
}

func (r *repair) fill(l *lane, left [][]segment.Info, now time.Duration) {
	for len(left) > 0 && len(l.queue) < queued {
		left = slices.DeleteFunc(left, func(absent []segment.Info) bool { return len(absent) == 0 })
		for i, absent := range left {
			next := absent[len(absent)-1]
			if left[i] = absent[:len(absent)-1]; now >= r.failed[next].notBefore {
				l.queue = append(l.queue, next)
			}
		}
	}
	if len(l.queue) > 0 {
		l.due.Ring()
	}
}

func (r *repair) age(now time.Duration) {
	passed := (now - r.countedAt).Seconds()
	if r.countedAt = now; len(r.under)+len(r.urgent.queue)+len(r.archived.queue) == 0 {
		r.fetched, r.busy = 0, 0
		return
	}
	fade := math.Exp(-passed / rateMemory.Seconds())
	r.fetched, r.busy = r.fetched*fade, (r.busy+passed)*fade
}

func (r *repair) report(to *pb.HistoryReport) {
	if r.busy > 0 {
		to.BytesPerSecond = int64(r.fetched / r.busy)
	}
	for info, last := range r.failed {
		if obstacle := refusal.Clip(fmt.Sprintf("%v: %v", info, last.why)); to.Obstacle == "" || obstacle < to.Obstacle {
			to.Obstacle = obstacle
		}
	}
	to.Unavailable = uint32(len(r.failed))
}

func (k *Keeper) fetch(ctx context.Context, l *lane) {
	for ctx.Err() == nil {
		if info, tried, found := k.take(l); found {
			// Just after a copy, nothing is known to be archived.
			k.finish(info, k.fetchOne(ctx, info, k.Archive != nil && l == &k.repair.urgent && !tried && !info.IsDigests()))
			continue
		}
		select {
		case <-l.due:
		case <-ctx.Done():
		}
	}
}

func (k *Keeper) take(l *lane) (next segment.Info, tried, found bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	// A repair can use up a small reserve before the next survey.
	for r := &k.repair; len(l.queue) > 0 && !k.Full(); {
		next, l.queue = l.queue[0], l.queue[1:]
		if !r.under[next] && !k.folder.Has(next) && (l == &r.archived || isUrgent(next, k.archived(next))) {
			r.under[next] = true
			l.due.Ring()
			return next, r.failed[next].count > 0, true
		}
	}
	return next, false, false
}

func (k *Keeper) finish(info segment.Info, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := &k.repair
	if delete(r.under, info); err == nil {
		r.fetched += float64(info.Bytes)
		delete(r.failed, info)
		return
	}
	count := r.failed[info].count + 1
	r.failed[info] = failure{count, k.Clock.Uptime() + refetch.After(count), err}
}

var errNoHolder = errors.New("no server that may have it is heard")

func (k *Keeper) fetchOne(ctx context.Context, info segment.Info, serversOnly bool) error {
	failed, data := errNoHolder, make([]byte, info.Bytes)
	for i, source := range k.sources(info, &k.fetching) {
		if _, isArchive := source.(Archive); isArchive && serversOnly {
			return failed
		}
		err := source.ReadAt(ctx, info, data, 0)
		if err == nil {
			if err = k.folder.Install(info, data); !errors.Is(err, segment.ErrDamaged) {
				return err
			}
		}
		if i > 0 {
			err = fmt.Errorf("%w; %w", failed, err)
		}
		failed = err
	}
	if k.folder.Rediscover(ctx, info) {
		return nil
	}
	if file, err := k.derive(ctx, info); err == nil {
		return k.folder.Install(info, file.Data)
	}
	return failed
}

// derive makes an index or digests again. They hold nothing that the segments below them do not. It makes keys too, if their rows are still here.
func (k *Keeper) derive(ctx context.Context, info segment.Info) (segment.File, error) {
	switch r := k.Replicas.Get(info.Shard); {
	case r == nil:
	case info.OfKeys() && r.State().HasUnfiledKeys():
		if err := r.State().Flush(); err != nil {
			return segment.File{}, err
		}
		return k.Store.Fetch(store.Near, info)
	case info.IsIndex():
		list := r.State().History()
		return k.merge(ctx, list, list.Below(info))
	case info.IsDigests():
		return r.State().RemakeDigests(ctx, info, k.pacer(ctx))
	}
	return segment.File{}, segment.ErrUnavailable
}

// payForRepair keeps both of a server's sides of repairs to their rates, and to their rests.
func (t *throttle) payForRepair(ctx context.Context, bytes int) error {
	if into := time.Duration(t.clock.Now().UnixNano()) % restEvery; into < restFor {
		syncx.Sleep(ctx, restFor-into)
	}
	return t.pay(ctx, bytes)
}
