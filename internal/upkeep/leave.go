package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/roster"
	"github.com/tessel-freight/tessel/internal/wait"
)

const (
	// heirWait is how long a shard's subjects wait for its leadership to move, so that they go straight to the next leader.
	heirWait = time.Second
	// slowAction is how long actions may keep a run from ending, before its busy subjects move on ahead of the rest.
	slowAction = 50 * time.Millisecond
	// afterAllSubjects sorts after every id.
	afterAllSubjects = "~"
)

var (
	settleBackoff = wait.Backoff{First: time.Millisecond, Last: 20 * time.Millisecond}

	errNoLeader  = errors.New("a shard has no leader")
	errSiteStops = errors.New("no server is staying")
)

// Leave gives up this process's leaders and subjects for good, and returns when it is safe to stop.
// It returns sooner if a shard stays without a leader, as when a whole site is being stopped.
func (k *Keeper) Leave(ctx context.Context) error {
	k.leaving.Store(true)
	k.reportIsDue.Ring()
	k.sweeps.Stop()
	k.awaitView(ctx, func(view *roster.View) bool { return view.Heard[k.Roster.Name()].Draining })
	k.steerIsDue.Ring()

	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() { giveUp(k.watchLeaders(ctx)) }()
	var shards errgroup.Group
	if view := k.Roster.View(); len(view.Heard[k.Roster.Name()].Kinds) > 0 {
		for shard := range uint32(view.Shards()) {
			shards.Go(func() error { return k.leaveShard(ctx, shard) })
		}
	}
	err := shards.Wait()
	k.awaitView(ctx, func(view *roster.View) bool {
		return len(view.Heard[k.Roster.Name()].Leads) == 0 || !aServerStays(view)
	})
	if err = cmp.Or(context.Cause(ctx), err); err != nil && !errors.Is(err, errSiteStops) {
		return fmt.Errorf("the hand-over did not finish: %w", err)
	}
	return nil
}

// watchLeaders returns once there is no use in waiting for the shards.
func (k *Keeper) watchLeaders(ctx context.Context) error {
	var stuck <-chan time.Time
	for {
		view, changed := k.Roster.Watch()
		switch {
		case !slices.Contains(view.Routes.Leaders, -1):
			stuck = nil
		case !aServerStays(view):
			return errSiteStops
		case stuck == nil:
			stuck = time.After(shardTime)
		}
		select {
		case <-changed:
		case <-stuck:
			return errNoLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func aServerStays(view *roster.View) bool {
	for _, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER && !member.Draining {
			return true
		}
	}
	return false
}

// awaitView returns when the view is as wanted, or ctx ends.
func (k *Keeper) awaitView(ctx context.Context, wanted func(*roster.View) bool) {
	for view, changed := k.Roster.Watch(); !wanted(view); view, changed = k.Roster.Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// leaveShard ends the host's run in a shard with one fence. Only the subjects that a fence would harm get an entry of their own.
func (k *Keeper) leaveShard(ctx context.Context, shard uint32) error {
	pinsMoved := func() bool { return k.moveEach(ctx, shard, k.Host.Pinned(shard), true) == nil }
	if err := repeatUntil(ctx, pinsMoved); err != nil {
		return err
	}
	briefly, cancel := context.WithTimeout(ctx, heirWait)
	defer cancel()
	k.awaitView(briefly, func(view *roster.View) bool {
		leader := view.Leaders[shard].Link.Name
		return leader != "" && leader != k.Roster.Name() || !aServerStays(view)
	})
	if err := k.endActions(ctx, shard); err != nil {
		return err
	}
	// A move to this host may have been under way.
	if err := repeatUntil(ctx, pinsMoved); err != nil {
		return err
	}
	return k.Host.Retire(ctx, shard)
}

// endActions starts no more of a shard's actions, and waits until the shard has the outcomes of those under way.
// If that takes long, subjects that have work to do are handed over meanwhile, so that none waits for another's action.
func (k *Keeper) endActions(ctx context.Context, shard uint32) error {
	k.Host.WindDown(shard)
	movers := wait.NewGroup()
	defer movers.Stop()
	movers.Go(func(ctx context.Context) {
		var busy []string
		for wait.Sleep(ctx, slowAction); ctx.Err() == nil; wait.Sleep(ctx, slowAction) {
			// After a failure they are tried again, since Busy may not name them twice.
			busy = append(busy, k.Host.Busy(shard)...)
			slices.Sort(busy)
			busy = slices.Compact(busy)
			if err := k.moveEach(ctx, shard, busy, false); err == nil {
				busy = nil
			}
		}
	})
	return repeatUntil(ctx, func() bool {
		if k.Host.Acting(shard) {
			return false
		}
		held, err := k.listHeld(ctx, shard, &pb.ListHeld{Run: k.Host.Runs()[shard], After: afterAllSubjects})
		return err == nil && held.Releases == 0
	})
}

func repeatUntil(ctx context.Context, done func() bool) error {
	for tries := 1; ctx.Err() == nil && !done(); tries++ {
		wait.Sleep(ctx, settleBackoff.After(tries))
	}
	return ctx.Err()
}

// moveEach hands subjects over as a drain would. Those that no other host can take stay.
func (k *Keeper) moveEach(ctx context.Context, shard uint32, ids []string, onlyPinned bool) error {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, id := range ids {
		if ctx.Err() != nil {
			break
		}
		moves.Go(func() error {
			pinned, err := k.pinnedHere(ctx, shard, id)
			if err != nil || onlyPinned && !pinned {
				return err
			}
			if pin, move, _ := k.destination(ctx, shard, id, pinned, k.drainTarget); move {
				return k.handOver(ctx, id, pin)
			}
			return nil
		})
	}
	return cmp.Or(moves.Wait(), ctx.Err())
}

func (k *Keeper) pinnedHere(ctx context.Context, shard uint32, id string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, shardTime)
	defer cancel()
	answer, err := k.Shards.Query(ctx, shard, &pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: id}}})
	return answer.GetStanding().GetAuthority().GetPinnedTo() == k.Roster.Name(), err
}
