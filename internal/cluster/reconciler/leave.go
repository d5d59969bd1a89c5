package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

var (
	errNoLeader  = errors.New("a shard has no leader")
	errNoRoom    = errors.New("a shard cannot save, since disks are full")
	errSiteStops = errors.New("no server is staying")
)

// Leave gives up this process's leaders and subjects for good, and returns when it is safe to stop.
// It returns sooner if a shard stays without a leader, as when a whole site is being stopped.
func (k *Keeper) Leave(ctx context.Context) error {
	k.leaving.Store(true)
	k.reportIsDue.Ring()
	k.sweeps.Stop()
	k.awaitView(ctx, func(view *membership.View) bool { return view.Heard[k.Roster.Name()].Draining })
	k.steerIsDue.Ring()

	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() { giveUp(k.watchLeaders(ctx)) }()
	var shards errgroup.Group
	if view := k.Roster.View(); len(view.Heard[k.Roster.Name()].Kinds) > 0 {
		for shard := range uint32(view.Shards()) {
			shards.Go(func() error { return k.leaveShardWithRoom(ctx, shard) })
		}
	}
	err := shards.Wait()
	k.awaitView(ctx, func(view *membership.View) bool { return !k.hasHeirs(view) })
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

func aServerStays(view *membership.View) bool {
	for _, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER && !member.Draining {
			return true
		}
	}
	return false
}

// hasHeirs reports whether this server leads a group that another, which is staying, could take.
func (k *Keeper) hasHeirs(view *membership.View) bool {
	m := k.Maps.Map()
	for group := range view.Heard[k.Roster.Name()].Leads {
		for _, name := range m.Names(m.Groups[group].Want) {
			if member, heard := view.Heard[name]; heard && !member.Draining {
				return true
			}
		}
	}
	return false
}

// leaveShardWithRoom gives up on a shard that can save no hand-over, but lets its actions end first.
func (k *Keeper) leaveShardWithRoom(ctx context.Context, shard uint32) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for syncx.Sleep(ctx, shardTime) {
			if controller.LacksRoom(k.Maps.Map(), k.Roster.View(), shard) != "" && !k.Host.Acting(shard) {
				giveUp(errNoRoom)
			}
		}
	}()
	if err := k.leaveShard(ctx, shard); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// awaitView returns when the view is as wanted, or ctx ends.
func (k *Keeper) awaitView(ctx context.Context, wanted func(*membership.View) bool) {
	for view, changed := k.Roster.Watch(); !wanted(view); view, changed = k.Roster.Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// leaveShard yields a shard's subjects, and ends the run when its actions have. Only pinned subjects get an entry of their own.
func (k *Keeper) leaveShard(ctx context.Context, shard uint32) error {
	pinsMoved := func() bool { return k.passPinsOn(ctx, shard) == nil }
	if err := repeatUntil(ctx, pinsMoved); err != nil {
		return err
	}
	k.awaitHeir(ctx, shard)
	k.Host.Leave(shard)
	run, err := k.Host.Yield(ctx, shard)
	if err != nil {
		return err
	}
	// A move to this host may have been under way.
	if err := repeatUntil(ctx, pinsMoved); err != nil {
		return err
	}
	// Earlier runs may have yielded too.
	if err := repeatUntil(ctx, func() bool { return !k.Host.Acting(shard) && k.yielded.Load() == 0 }); err != nil {
		return err
	}
	until := k.Clock.Uptime() + reportsWait
	if err := k.awaitReports(ctx, shard, run); err != nil {
		return err
	}
	// The shard no longer counts the releases of a run that it fenced. Their reports still end their doubts.
	if err := repeatUntil(ctx, func() bool { return !k.Host.Unreported(shard) || k.Clock.Uptime() > until }); err != nil {
		return err
	}
	return k.Host.Fence(ctx, shard, &pb.Fence{Run: run, Reason: k.Roster.Name() + " stopped", Stopped: true})
}
