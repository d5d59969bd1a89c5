package expiry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	// A subject's state is saved once for each span, so a larger one costs less. But its files may all be in memory.
	spanSegments = 16
	spanBytes    = 128 << 20
	// A command has this many beginnings that need no state. The others go one by one, statesAtOnce at a time.
	beginningsAtOnce = 256
	statesAtOnce     = 2
	// givingWay follows each piece of work while callers' saves are slow.
	givingWay = 20 * time.Millisecond
	// A host that is busy or has gone is asked again after askPause, for up to askTime.
	askPause = 200 * time.Millisecond
	askTime  = time.Minute
	// mostFailures ends a pass. Until then the other subjects get their beginnings.
	mostFailures = 16
)

// expireSpan takes a shard through its next span, and reports whether it did. It can be cut short and repeated, by any leader.
func (k *Keeper) expireSpan(ctx context.Context, r *replica.Replica) (bool, error) {
	if err := k.lengthen(ctx, r); err != nil {
		return false, err
	}
	span, err := k.dueSpan(r)
	if span == nil {
		return false, cmp.Or(err, k.date(ctx, r), k.saveClock(ctx, r))
	}
	var all beginnings
	list := r.State().History()
	for _, info := range list.After(0, list.Floor(), int(span.Segment)) {
		if info.Through > span.Through {
			break
		}
		file, release, err := k.Store.Hold(segment.TellingLosses(ctx, false), info)
		defer release()
		if err == nil {
			err = all.add(file, func() { k.giveWay(ctx) })
		}
		if errors.Is(err, segment.ErrLost) {
			return false, fmt.Errorf("the segment %s is lost, so its subjects cannot be replayed; put a copy back", info.Name())
		} else if err != nil {
			return false, fmt.Errorf("a segment cannot be read, so its subjects are not known: %w", err)
		}
	}
	if err := k.saveBeginnings(ctx, r, span, all.sorted()); err != nil {
		return false, err
	}
	if still, err := k.dueSpan(r); still.GetThrough() != span.Through {
		return false, err
	}
	err = apply(ctx, r, &pb.Expire{Span: span, LastHash: all.lastHash})
	return err == nil, err
}

// date is for a last segment from before format 7, or from a clock that was ahead.
func (k *Keeper) date(ctx context.Context, r *replica.Replica) error {
	now := r.Now()
	if r.State().Expiry() == nil || now.UnixMS == 0 {
		return nil
	}
	span, err := r.State().Undated(now.UnixMS + (k.Period / slackParts).Milliseconds())
	if span == nil {
		return err
	}
	return apply(ctx, r, &pb.Expire{Span: span, Dates: true})
}

// saveClock is for a quiet shard, whose next leader would otherwise count from its last step.
func (k *Keeper) saveClock(ctx context.Context, r *replica.Replica) error {
	state := r.State()
	if list := state.History(); state.Expiry() == nil || list.Through(0) == list.Floor() || r.Now().ClockMS < state.Clock()+uint64(k.pause().Milliseconds()) {
		return nil
	}
	return apply(ctx, r, &pb.Expire{Span: new(pb.ExpirySpan)}) // It counts as a repeat.
}

// dueSpan returns nil if there is none, or something holds it back.
func (k *Keeper) dueSpan(r *replica.Replica) (*pb.ExpirySpan, error) {
	period, err := k.period(r)
	if err != nil {
		return nil, err
	}
	state, periodMS := r.State(), uint64(period.Milliseconds())
	span, err := state.NextSpan(r.Now(), shard.SpanLimits{PeriodMS: periodMS, SlackMS: periodMS / slackParts, Segments: spanSegments, Bytes: spanBytes})
	if span == nil || err != nil {
		return nil, err
	}
	// A cut of the continuous backup may be waiting for them.
	if k.Archive != nil && !k.Map().GetDrill() && state.Archived() < span.Segment {
		return nil, errors.New("its oldest segments have yet to reach the archive")
	}
	why, err := state.ExpiryHold()
	if why != "" {
		err = errors.New(why)
	}
	if name, runs := r.TractorBefore(version.Expires); name != "" {
		err = fmt.Errorf("the tractor %s runs version %d, which cannot go on from a beginning", name, runs)
	}
	if err = cmp.Or(err, k.checkNoBackup(), k.checkBuilds()); err != nil {
		return nil, err
	}
	return span, nil
}

func (k *Keeper) giveWay(ctx context.Context) {
	if k.Replicas.SavesAreSlow(k.Clock.Uptime()) {
		syncx.Sleep(ctx, givingWay)
	}
}

func apply(ctx context.Context, r *replica.Replica, expire *pb.Expire) error {
	return r.Command(ctx, &pb.Command{Command: &pb.Command_Expire{Expire: expire}})
}

func (k *Keeper) saveBeginnings(ctx context.Context, r *replica.Replica, span *pb.ExpirySpan, all []*pb.Beginning) error {
	var mu sync.Mutex
	var failures []error
	for some := range slices.Chunk(all, beginningsAtOnce) {
		// An operator who lengthens the period or begins a backup need not wait for the span's end.
		if still, err := k.dueSpan(r); still.GetThrough() != span.Through || len(failures) >= mostFailures {
			return cmp.Or(err, cmp.Or(failures...), errors.New("the period has changed"))
		}
		needs, err := r.State().PrepareBeginnings(some)
		if err != nil {
			return err
		}
		var stateless []*pb.Beginning
		var asking errgroup.Group
		asking.SetLimit(statesAtOnce)
		for i, b := range some {
			asking.Go(func() error {
				has, err := k.saveState(ctx, r, span, b, needs[i])
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					failures = append(failures, fmt.Errorf("%s has no state to begin with: %w", b.Subject, err))
				} else if !has {
					stateless = append(stateless, b)
				}
				return nil
			})
		}
		if _ = asking.Wait(); len(stateless) > 0 {
			if err := apply(ctx, r, &pb.Expire{Span: span, Beginnings: stateless}); err != nil {
				return err
			}
		}
	}
	return cmp.Or(failures...)
}

// saveState reports whether the subject has its beginning now. Otherwise, unless it fails, that needs no state.
func (k *Keeper) saveState(ctx context.Context, r *replica.Replica, span *pb.ExpirySpan, b *pb.Beginning, need shard.StateNeed) (bool, error) {
	if need == shard.HasBegun || need == shard.NeedsNoState {
		return need == shard.HasBegun, nil
	}
	for began := k.Clock.Uptime(); ; {
		k.giveWay(ctx)
		if err := k.checkBuilds(); err != nil {
			return false, err
		}
		err := k.SaveBeginning(ctx, &pb.Expire{Span: span, Beginnings: []*pb.Beginning{b}})
		switch {
		case err == nil:
			return true, nil
		case refusal.Is(err, refusal.NoHost), refusal.Is(err, refusal.Stopped), refusal.Is(err, refusal.Expired):
			if need == shard.WantsState { // So retiring a subject always frees its shard.
				return false, nil
			}
			return false, err
		case !refusal.From(err).Retryable() || !r.MaySeal() || k.Clock.Uptime()-began > askTime || !syncx.Sleep(ctx, askPause):
			return false, err
		}
	}
}

// beginnings gathers what a span's files say of each subject.
type beginnings struct {
	of       map[string]*pb.Beginning
	lastHash []byte
}

// add takes the files in order. It calls pause now and then.
func (all *beginnings) add(file segment.File, pause func()) (err error) {
	if all.of == nil {
		all.of = map[string]*pb.Beginning{}
	}
	var b *pb.Beginning
	read := 0
	unread := file.Entries(nil, func(subject []byte, entry segment.Entry) bool {
		if b == nil || b.Subject != string(subject) {
			if b = all.of[string(subject)]; b == nil {
				b = &pb.Beginning{Subject: string(subject), After: entry.Position - 1, Through: entry.Position - 1}
				all.of[b.Subject] = b
			}
		}
		err = cmp.Or(err, extend(b, entry.Link))
		if entry.Number == file.Through {
			all.lastHash = slices.Clone(entry.Hash[:])
		}
		if read += len(entry.Entry); read >= segment.PauseBytes {
			read = 0
			pause()
		}
		return err == nil
	})
	return cmp.Or(err, unread)
}

func (all *beginnings) sorted() (list []*pb.Beginning) {
	for _, b := range all.of {
		list = append(list, b)
	}
	slices.SortFunc(list, func(a, b *pb.Beginning) int { return cmp.Compare(a.Subject, b.Subject) })
	return list
}

// extend adds a subject's next entry to its beginning.
func extend(b *pb.Beginning, link shard.Link) error {
	var entry tesselv1.Entry
	if err := entry.UnmarshalVTUnsafe(link.Entry); err != nil || link.Position != b.Through+1 {
		return errors.Join(fmt.Errorf("entry %d of %s does not follow entry %d", link.Position, b.Subject, b.Through), err)
	}
	b.Through, b.Hash = link.Position, append(b.Hash[:0], link.Hash[:]...)
	for _, change := range entry.Commitments {
		if change.GetOpen() != nil {
			b.Openings++
		}
	}
	if n := len(b.TractorEpochs); n == 0 || b.TractorEpochs[n-1].Epoch != entry.Epoch {
		b.TractorEpochs = append(b.TractorEpochs, &pb.EpochEnd{Epoch: entry.Epoch, Run: entry.Run})
	}
	end := b.TractorEpochs[len(b.TractorEpochs)-1]
	end.Position, end.Hash = link.Position, append(end.Hash[:0], link.Hash[:]...)
	return nil
}
