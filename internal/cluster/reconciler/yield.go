package reconciler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/internal/cluster/controller"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// heirWait is how long a shard's subjects wait for its leadership to move, so that they go straight to the next leader.
	heirWait = time.Second
	// reportsWait is how long after the host's last action the shard may still lack a report. A release that
	// has none by then came from a late copy of a rejected step, and the host knows nothing of it.
	reportsWait = 5 * time.Second
)

var settleBackoff = syncx.Backoff{First: time.Millisecond, Last: 50 * time.Millisecond}

// followLeaders yields a shard's subjects when it has gone to the leader that the map names.
// That is once for each term: whatever comes back here is left to the sweep.
func (k *Keeper) followLeaders(ctx context.Context) {
	followed := make([]membership.Leader, k.Roster.View().Shards())
	for ctx.Err() == nil {
		view, changed := k.Roster.Watch()
		for shard := range uint32(len(followed)) {
			if leader := view.Leaders[shard]; leader != followed[shard] && k.shouldFollow(view, shard) {
				followed[shard] = leader
				k.sweeps.Go(func(ctx context.Context) {
					if k.holdsUnpinned(ctx, shard) {
						k.yield(ctx, shard)
					}
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// shouldFollow reports whether a shard's leader is there to stay, and can run whatever this server does.
// If it reads less, the sweep looks at each subject.
func (k *Keeper) shouldFollow(view *membership.View, shard uint32) bool {
	m, name := k.Maps.Map(), view.Leaders[shard].Link.Name
	if name == "" || name == k.Roster.Name() || int(shard) >= len(m.GetGroups()) || m.Server(m.Groups[shard].Leader).GetName() != name {
		return false
	}
	self := view.Heard[k.Roster.Name()]
	return !self.Draining && !slices.ContainsFunc(self.Kinds, func(kind string) bool { return !view.TakesAllOf(name, k.Roster.Name(), kind) })
}

func (k *Keeper) holdsUnpinned(ctx context.Context, shard uint32) bool {
	if !k.Host.HasSubjects(shard) {
		return false
	}
	held, err := k.listHeld(ctx, shard, &pb.ListHeld{Run: k.Host.Runs()[shard]})
	return err == nil && (held.More || len(held.Subjects) > len(held.Pinned))
}

var errCannotSave = errors.New("the shard cannot save")

// shedIfMany sheds a shard in which the host has more than most subjects to move. It leaves alone one where some
// subject may have to stay, since only a look at each finds those. Nor may a drain wait for another site, as a yield would.
func (k *Keeper) shedIfMany(ctx context.Context, shard uint32, most int) error {
	if k.HomeDrains != nil || !k.Host.HasSubjects(shard) || !k.Roster.View().Replaceable(k.Roster.Name()) {
		return nil
	}
	held, err := k.listHeld(ctx, shard, &pb.ListHeld{Run: k.Host.Runs()[shard]})
	if err != nil || !held.More && len(held.Subjects)-len(held.Pinned) <= most {
		return err
	}
	if !controller.CanSave(k.Maps.Map(), k.Roster.View(), shard) {
		return errCannotSave
	}
	k.shed(ctx, shard)
	return nil
}

// shed gives up all of a shard's subjects at once, to its next leader.
func (k *Keeper) shed(ctx context.Context, shard uint32) {
	if k.Host.HasSubjects(shard) {
		k.awaitHeir(ctx, shard)
		k.yield(ctx, shard)
	}
}

func (k *Keeper) awaitHeir(ctx context.Context, shard uint32) {
	ctx, cancel := context.WithTimeout(ctx, heirWait)
	defer cancel()
	k.awaitView(ctx, func(view *membership.View) bool {
		leader := view.Leaders[shard].Link.Name
		return leader != "" && leader != k.Roster.Name() || !aServerStays(view)
	})
}

// yield ends the run in the background, once its actions have.
func (k *Keeper) yield(ctx context.Context, shard uint32) {
	k.yielded.Add(1)
	run, err := k.Host.Yield(ctx, shard)
	k.Log.Debug("yielded a shard's subjects", "shard", shard, "error", err)
	k.tasks.Go(func(ctx context.Context) {
		defer k.yielded.Add(-1)
		if k.awaitReports(ctx, shard, run) == nil {
			// It fails only as the process stops, and then the leader fences the run.
			_ = k.Host.Fence(ctx, shard, &pb.Fence{Run: run, Reason: k.Roster.Name() + " gave its subjects up"})
		}
	})
}

// awaitReports returns once the shard has the outcome of each action of a run that has yielded.
func (k *Keeper) awaitReports(ctx context.Context, shard uint32, run uint64) error {
	actedAt := k.Clock.Uptime()
	return repeatUntil(ctx, func() bool {
		if k.Host.Acting(shard) {
			actedAt = k.Clock.Uptime()
		}
		asked := k.Clock.Uptime()
		held, err := k.listHeld(ctx, shard, &pb.ListHeld{Run: run})
		return err == nil && (held.Releases == 0 || asked-actedAt > reportsWait)
	})
}

func repeatUntil(ctx context.Context, done func() bool) error {
	for tries := 1; ctx.Err() == nil && !done(); tries++ {
		syncx.Sleep(ctx, settleBackoff.After(tries))
	}
	return ctx.Err()
}

// passPinsOn pins to other hosts the subjects that are pinned to this one. Those that no other can take stay.
func (k *Keeper) passPinsOn(ctx context.Context, shard uint32) error {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, id := range k.Host.Pinned(shard) {
		if ctx.Err() != nil {
			break
		}
		moves.Go(func() error { return k.passPinOn(ctx, shard, id) })
	}
	return cmp.Or(moves.Wait(), ctx.Err())
}

func (k *Keeper) passPinOn(ctx context.Context, shard uint32, id string) error {
	ctx, cancel := context.WithTimeout(ctx, shardTime)
	defer cancel()
	answer, err := k.Shards.Query(ctx, shard, &pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: id}}})
	now, self := answer.GetStanding().GetAuthority(), k.Roster.Name()
	if err != nil || now.GetPinnedTo() != self {
		return err
	}
	heir, move, _ := k.destination(ctx, shard, id, true, k.drainTarget)
	switch {
	case !move:
		return nil
	case now.Holder != nil:
		return k.handOver(ctx, id, heir)
	}
	repin := &pb.Takeover{Subject: id, Epoch: now.Epoch, IfAwaiting: self, To: heir, Reason: self + " is draining"}
	done := make(chan struct{})
	k.Shards.Propose(shard, [][]byte{pb.Encode(&pb.Command{Command: &pb.Command_Takeover{Takeover: repin}})}, func([]*pb.Result) { close(done) })
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
