package reconciler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

const (
	// Subjects handed over a second. Each costs its new host a load, so even a drain has a budget.
	drainRate  = 20_000
	followRate = 2_000
	// movesAtOnce bounds one shard's hand-overs under way.
	movesAtOnce = 32

	drainPause  = 100 * time.Millisecond
	followPause = 2 * time.Second
	// shardTime bounds a call to a shard, so that one which is down does not hold up the rest.
	shardTime = 2 * time.Second
)

// emptiness is what a host still had at the start of a pass.
type emptiness struct {
	subjects, releases int
	// drain is the number of the drain in which the pass began.
	drain uint64
	// stranded has the subjects that no other host can read, by kind.
	stranded []*tesselv1.Unreadable
}

// handOverSubjects gives up every subject while the host drains. Otherwise it
// lets subjects follow their shard's leader, where a step has one hop fewer.
func (k *Keeper) handOverSubjects(ctx context.Context) {
	var leadersBefore []membership.Leader
	var shedIn uint64
	for {
		drain := k.drains.Load()
		view, pause := k.Roster.View(), followPause
		if view.Heard[k.Roster.Name()].Draining {
			pause = drainPause
			status := view.Heard[k.Roster.Name()].GetStatus()
			shed := (status.GetSlowness() != "" || status.GetTrouble() != "") && shedIn != drain
			if shed {
				shedIn = drain
			}
			found := k.drain(ctx, drain, view.Shards(), shed)
			k.emptied.Store(found)
			if found != nil {
				k.Roster.AnnounceUnreadable(true, found.stranded)
			}
			k.reportIsDue.Ring()
		} else if k.Replicas != nil && leadersBefore != nil {
			k.follow(ctx, leadersBefore)
		}
		leadersBefore = k.Roster.View().Leaders
		select {
		case <-ctx.Done():
			return
		case <-k.drainBegun:
		case <-time.After(pause):
		}
	}
}

// drain makes one pass over all shards, and returns nil if it could not see them all. With shed, it yields each shard first.
// Otherwise it yields only those that have more than their share of a second's moves.
func (k *Keeper) drain(ctx context.Context, number uint64, shards int, shed bool) *emptiness {
	var (
		mu     sync.Mutex
		total  = emptiness{drain: number}
		passes errgroup.Group
	)
	budget := rate.NewLimiter(drainRate, drainRate/100)
	for shard := range uint32(shards) {
		passes.Go(func() error {
			if shed {
				k.shed(ctx, shard)
			} else if err := k.shedIfMany(ctx, shard, drainRate/shards); err != nil {
				return err
			}
			found, err := k.sweep(ctx, shard, budget, k.drainTarget)
			// A pinned subject is vacant, and so not swept, from a yield or a needless fence until its next step.
			err = errors.Join(err, k.passPinsOn(ctx, shard))
			// Another site's shard that cannot save takes its subjects back by itself later, and must not hold up a drain at home.
			if k.HomeDrains != nil && !controller.CanSave(k.Maps.Map(), k.Roster.View(), shard) && !k.Host.OwesOutcomes(shard) {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			total.subjects += found.subjects
			total.releases += found.releases
			for _, more := range found.stranded {
				total.stranded = kind.Tally(total.stranded, more)
			}
			return err
		})
	}
	if passes.Wait() != nil {
		return nil
	}
	return &total
}

// follow hands over the subjects of shards that another server has led for a while.
func (k *Keeper) follow(ctx context.Context, leadersBefore []membership.Leader) {
	budget := rate.NewLimiter(followRate, followRate/100)
	for shard, leader := range leadersBefore[:len(leadersBefore)-1] {
		steady := func(view *membership.View) bool {
			return leader.Term != 0 && view.Leaders[shard] == leader && leader.Link.Name != k.Roster.Name() &&
				!view.Heard[leader.Link.Name].GetDraining() && !view.Heard[leader.Link.Name].GetFar() && !view.Heard[k.Roster.Name()].GetDraining()
		}
		if !steady(k.Roster.View()) || !k.Host.HasSubjects(uint32(shard)) {
			continue
		}
		_, err := k.sweep(ctx, uint32(shard), budget, func(view *membership.View, _, kindName string, pinned bool) (string, bool) {
			return "", !pinned && steady(view) && view.Heard[leader.Link.Name].Runs(kindName)
		})
		if err != nil {
			k.Log.Debug("following a shard's leader", "shard", shard, "error", err)
		}
	}
}

// target says whether to hand a subject over, and which host to pin it to.
type target func(view *membership.View, id, kindName string, pinned bool) (pin string, move bool)

// drainTarget keeps a pinned subject pinned, so that a docked tractor's stays on a server.
func (k *Keeper) drainTarget(view *membership.View, id, kindName string, pinned bool) (string, bool) {
	heir := view.Choose(id, kindName, "")
	if !view.Heard[k.Roster.Name()].GetDraining() || heir == "" || view.Heard[heir].Draining {
		return "", false
	}
	if pinned {
		return heir, true
	}
	return "", true
}

func (k *Keeper) sweep(ctx context.Context, shard uint32, budget *rate.Limiter, where target) (found emptiness, err error) {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	defer func() { err = errors.Join(err, moves.Wait()) }()
	list := &pb.ListHeld{Run: k.Host.Runs()[shard]}
	for {
		held, err := k.listHeld(ctx, shard, list)
		if err != nil {
			return found, err
		}
		found.subjects, found.releases = found.subjects+len(held.Subjects), int(held.Releases)
		for _, id := range held.Subjects {
			_, pinned := slices.BinarySearch(held.Pinned, id)
			pin, move, stranded := k.destination(ctx, shard, id, pinned, where)
			if stranded != nil {
				found.stranded = kind.Tally(found.stranded, stranded)
			}
			if !move {
				continue
			}
			if err := budget.Wait(ctx); err != nil {
				return found, err
			}
			moves.Go(func() error { return k.handOver(ctx, id, pin) })
		}
		if !held.More {
			return found, nil
		}
		list = &pb.ListHeld{Run: list.Run, After: held.Subjects[len(held.Subjects)-1]}
	}
}

// destination asks where, and then again as amongReaders does.
func (k *Keeper) destination(ctx context.Context, shard uint32, id string, pinned bool, where target) (pin string, move bool, stranded *tesselv1.Unreadable) {
	parsed, _ := subject.Parse(id)
	decide := func(view *membership.View) (string, bool) { return where(view, id, parsed.Kind, pinned) }
	if pin, move = decide(k.Roster.View()); !move {
		return "", false, nil
	}
	return k.amongReaders(ctx, shard, id, parsed.Kind, pin, decide)
}

func (k *Keeper) listHeld(ctx context.Context, shard uint32, list *pb.ListHeld) (*pb.Held, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTime)
	defer cancel()
	answer, err := k.Shards.Query(ctx, shard, &pb.Query{Query: &pb.Query_Held{Held: list}})
	return answer.GetHeld(), err
}

func (k *Keeper) handOver(ctx context.Context, id, pin string) error {
	ctx, cancel := context.WithTimeout(ctx, shardTime)
	defer cancel()
	reason := "following the shard's leader"
	if k.Roster.View().Heard[k.Roster.Name()].Draining {
		reason = k.Roster.Name() + " is draining"
	}
	err := k.Host.HandOver(ctx, id, pin, reason)
	if err == nil {
		k.handedOver.Add(1)
	}
	return err
}
