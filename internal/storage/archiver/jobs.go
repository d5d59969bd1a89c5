package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// atOnce is how many shards a job works on, and bytesAtOnce bounds all their segments. An upload holds one in memory.
	atOnce      = 4
	bytesAtOnce = 64 << 20
	// turn is how many of a shard's segments a job takes before the next shard's.
	turn = 16
	// recordTime bounds the wait for a shard that has lost its leader. The next one uploads the segment again.
	recordTime = 5 * time.Second
)

func (a *Archiver) eachShard(work func(shard uint32, s *survey) error) error {
	var shards errgroup.Group
	shards.SetLimit(atOnce)
	for shard := range uint32(a.Shards) {
		shards.Go(func() error {
			if s := a.surveys[shard].Load(); s != nil {
				return work(shard, s)
			}
			return nil
		})
	}
	return shards.Wait()
}

func (a *Archiver) upload(ctx context.Context) error {
	return a.eachShard(func(shard uint32, s *survey) error {
		// The survey may be from before the last upload.
		first := a.archived(shard, s.state, s.all)
		// A full disk takes no entry, not even the one that would let it drop segments. So its server archives them for itself.
		leads, alone := a.Leads(shard), a.Limit > 0 && a.Full()
		if !leads && !alone || a.ReadOnly() {
			return nil
		}
		done, err := a.leading(ctx, s.all[first:], a.put)
		count := first + len(done)
		if len(done) > 0 {
			a.own[shard].Store(&prefix{count, done[len(done)-1]})
		}
		if !alone && uint64(count) > s.state.Archived() {
			ctx, cancel := context.WithTimeout(ctx, recordTime)
			defer cancel()
			// A shard that cannot save is no fault of the archive's, and the status says so already.
			_ = a.Record(ctx, shard, uint64(count))
		}
		return err
	})
}

// leading works on a turn's segments at once, so that a slow archive is not waited for once for each.
// It returns those before the first that failed.
func (a *Archiver) leading(ctx context.Context, infos []segment.Info, work func(context.Context, segment.Info) error) ([]segment.Info, error) {
	infos = infos[:min(len(infos), turn)]
	errs := make([]error, len(infos))
	var tasks sync.WaitGroup
	for i, info := range infos {
		weight := min(info.Bytes, bytesAtOnce)
		if errs[i] = a.underWay.Acquire(ctx, weight); errs[i] == nil {
			tasks.Go(func() {
				defer a.underWay.Release(weight)
				errs[i] = work(ctx, info)
			})
		}
	}
	tasks.Wait()
	if failed := slices.IndexFunc(errs, func(err error) bool { return err != nil }); failed >= 0 {
		return infos[:failed], errs[failed]
	}
	return infos, nil
}

func (a *Archiver) put(ctx context.Context, info segment.Info) error {
	if s := a.surveys[info.Shard].Load(); s != nil && s.state.History().Expired(info) {
		return nil
	}
	data, err := a.Read(ctx, info)
	if err != nil && a.needless(info) {
		return nil
	}
	// It counts as an object that the archive has lost, so that later ones can be dropped and backed up. A copy that turns up mends it.
	if errors.Is(err, segment.ErrLost) {
		return a.judge(info, fmt.Errorf("%s: %w: %w", a.Name(info), archive.ErrMissing, segment.ErrLost))
	}
	if err != nil {
		return fmt.Errorf("%v has yet to be archived: %w", info, err)
	}
	return a.Put(ctx, info, data)
}

func (a *Archiver) drop(ctx context.Context) error {
	return cmp.Or(a.dropSound(ctx), a.dropDamaged(ctx))
}

// dropDamaged checks the archive's copy too, since a damaged one may be all that is left.
func (a *Archiver) dropDamaged(ctx context.Context) (err error) {
	for _, info := range a.Local.Damaged() {
		if int(info.Shard) < a.Shards && a.Evicts(info) && a.StandsIn(ctx, info) {
			err = errors.Join(err, a.Local.Remove(info))
		}
	}
	return err
}

// dropSound goes from each shard's oldest copy on, and stops at the first that the archive cannot stand in for.
func (a *Archiver) dropSound(ctx context.Context) error {
	return a.eachShard(func(shard uint32, s *survey) error {
		if s.evicted+s.evictedKeys == 0 || a.marked.unconfirmed.Load() || s.dropped.Load() == int64(a.Local.Count(shard)) {
			return nil
		}
		doomed := slices.DeleteFunc(a.Local.Of(shard), func(info segment.Info) bool { return !s.evicts(info) || s.state.History().Expired(info) })
		slices.SortFunc(doomed, func(a, b segment.Info) int {
			return cmp.Or(cmp.Compare(a.Through, b.Through), cmp.Compare(a.Level, b.Level))
		})
		if len(doomed) == 0 {
			s.dropped.Store(int64(a.Local.Count(shard)))
		}
		if bad := slices.IndexFunc(doomed, a.isBad); bad >= 0 {
			doomed = doomed[:bad]
		}
		// Each check ends with a look for the mark. With this one, the store is the archive on both sides of the read.
		if len(doomed) > 0 {
			if err := a.marked.confirm(ctx); err != nil || a.marked.unconfirmed.Load() {
				return err
			}
		}
		sound, unsound := a.leading(ctx, doomed, a.Check)
		for _, info := range sound {
			if err := s.state.DropSegment(ctx, info); err != nil {
				return fmt.Errorf("dropping %v: %w", info, err)
			}
		}
		if unsound != nil {
			return a.judge(doomed[len(sound)], unsound)
		}
		return nil
	})
}

// mend looks at some of the bad objects. Another server or an operator may have mended one.
func (a *Archiver) mend(ctx context.Context) error {
	a.mu.Lock()
	bad := slices.Collect(maps.Keys(a.bad))
	a.mu.Unlock()
	mended := len(bad) == 0
	for _, info := range bad[:min(len(bad), atOnce*turn)] {
		if a.needless(info) {
			_ = a.judge(info, nil)
			continue
		}
		err := a.Check(ctx, info)
		if archive.IsBad(err) && !a.ReadOnly() {
			data, lost := a.Read(ctx, info)
			if lost != nil && errors.Is(err, archive.ErrDamaged) {
				if err := a.noteDamage(ctx, info, err); err != nil {
					return err
				}
			}
			if lost != nil {
				_ = a.judge(info, err) // It may have been replaced since.
				continue
			}
			err = a.Put(ctx, info, data)
		}
		if err == nil && !a.ReadOnly() {
			err = a.noteDamage(ctx, info, nil)
		}
		if mended = mended || err == nil; a.judge(info, err) != nil {
			return err
		}
	}
	if !mended {
		syncx.Sleep(ctx, probeEvery)
	}
	return nil
}

const (
	// probeEvery is how soon an archive that nothing else calls is found to be out of reach.
	probeEvery = 5 * time.Second
	// listEvery is how often a leader compares its shard's segments with the archive's listing.
	listEvery = time.Hour
	// scrubRate is the bytes a second that a server reads back for no other reason. Reads from a cloud are paid for.
	scrubRate = 64 << 10
)

// auditor looks for objects that were lost or damaged after their upload.
type auditor struct {
	*Archiver
	// listDue has an entry for each shard that was listed since this server began to lead it.
	listDue            map[uint32]time.Duration
	probeDue, scrubDue time.Duration
	// sample is the name of an archived segment that the next probe looks for, if there is one.
	sample string
}

// probe has every shard listed again if an object has gone, since one seldom goes alone.
func (a *auditor) probe(ctx context.Context) error {
	if err := a.marked.confirm(ctx); err != nil || a.sample == "" {
		return err
	}
	if _, err := a.Store.Get(ctx, a.sample, 0, 1); !errors.Is(err, archive.ErrMissing) {
		return err
	}
	a.listDue = nil
	return nil
}

func (a *auditor) audit(ctx context.Context) error {
	now := a.Clock.Uptime()
	if now < a.probeDue {
		return nil
	}
	if err := a.probe(ctx); err != nil {
		return err
	}
	var led []*survey
	listDue := map[uint32]time.Duration{}
	for shard := range uint32(a.Shards) {
		s := a.surveys[shard].Load()
		if s == nil || s.archived == 0 || !a.Leads(shard) {
			continue
		}
		if led, listDue[shard] = append(led, s), a.listDue[shard]; now < listDue[shard] {
			continue
		}
		if err := a.compareListing(ctx, shard, s); err != nil {
			return err
		}
		listDue[shard] = now + listEvery
	}
	if a.listDue, a.sample = listDue, ""; len(led) > 0 {
		s := led[rand.N(len(led))]
		// One that is known to be bad is left to mend, which also takes its note away.
		if info := s.all[rand.N(s.archived)]; now >= a.scrubDue && !a.isBad(info) && !s.state.History().Expired(info) {
			if err := a.judge(info, a.Check(ctx, info)); err != nil {
				return err
			}
			a.scrubDue = now + time.Duration(info.Bytes/scrubRate)*time.Second
		}
		// An index that is there says nothing of the entries. A shard's first segment is none.
		i := rand.N(s.archived)
		for s.all[i].IsIndex() || s.all[i].IsDigests() {
			i--
		}
		if !a.isBad(s.all[i]) && !a.needless(s.all[i]) {
			a.sample = a.Name(s.all[i])
		}
	}
	a.probeDue = now + probeEvery
	return nil
}

func (a *Archiver) compareListing(ctx context.Context, shard uint32, s *survey) error {
	sizes, err := a.Sizes(ctx, shard)
	if err != nil {
		return err
	}
	for _, info := range s.all[:s.archived] {
		if bad := a.Listed(sizes, info); bad != nil {
			_ = a.judge(info, bad)
		}
	}
	return nil
}
