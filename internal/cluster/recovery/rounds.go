package recovery

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// gathering runs tasks at once, and joins their results.
type gathering struct {
	tasks  sync.WaitGroup
	mu     sync.Mutex
	losses []*tesselv1.ShardLoss
}

func (g *gathering) run(task func() []*tesselv1.ShardLoss) {
	g.tasks.Go(func() {
		found := task()
		g.mu.Lock()
		defer g.mu.Unlock()
		g.losses = append(g.losses, found...)
	})
}

func (g *gathering) wait() []*tesselv1.ShardLoss {
	g.tasks.Wait()
	return g.losses
}

// askAll returns what the servers that answer in time say, the readings of their clocks, and which of them would go on from survivors that have restarted.
func (r *Rescuer) askAll(ctx context.Context, asks map[string]*pb.Rescue) (_ []*tesselv1.ShardLoss, readings map[string]uint64, restarted []string) {
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	var all gathering
	readings = map[string]uint64{}
	for server, ask := range asks {
		all.run(func() []*tesselv1.ShardLoss {
			report := r.ask(ctx, server, ask)
			all.mu.Lock()
			defer all.mu.Unlock()
			readings[server] = report.GetUptimeMs()
			if report.GetSurvivorsRestarted() {
				restarted = append(restarted, server)
			}
			return report.GetGroups()
		})
	}
	losses := all.wait()
	return losses, readings, restarted
}

func (r *Rescuer) ask(ctx context.Context, server string, ask *pb.Rescue) *pb.RescueReport {
	if server == r.Roster.Name() {
		return r.obey(ctx, ask)
	}
	reports := make(chan *pb.RescueReport, 1)
	ask.Nonce = rand.Uint64()
	r.mu.Lock()
	r.awaited[ask.Nonce] = reports
	r.mu.Unlock()
	defer r.deliver(&pb.RescueReport{Nonce: ask.Nonce})
	r.Mesh.Send(server, membership.RescueChannel, pb.Encode(ask))
	select {
	case report := <-reports:
		return report
	case <-ctx.Done():
		return nil
	}
}

func (r *Rescuer) receive(_ string, frame []byte) {
	if report := new(pb.RescueReport); report.UnmarshalVT(frame) == nil {
		r.deliver(report)
	}
}

func (r *Rescuer) deliver(report *pb.RescueReport) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reports := r.awaited[report.Nonce]; reports != nil {
		delete(r.awaited, report.Nonce)
		reports <- report
	}
}

func (r *Rescuer) serve(from string, frame []byte) {
	ask := new(pb.Rescue)
	if _, ours := r.Roster.View().Heard[from]; !ours || ask.UnmarshalVT(frame) != nil {
		return
	}
	r.tasks.Go(func(ctx context.Context) {
		r.Mesh.Send(from, membership.RescueReportChannel, pb.Encode(r.obey(ctx, ask)))
	})
}

func (r *Rescuer) obey(ctx context.Context, ask *pb.Rescue) *pb.RescueReport {
	report := &pb.RescueReport{Nonce: ask.Nonce, UptimeMs: limits.Reading(r.Clock.Uptime())}
	if report.OutOfTurn = !r.turn.enter(ask, r.Clock.Uptime()); report.OutOfTurn {
		return report
	}
	defer r.turn.leave()
	if ask.TakesTurn || ask.EndsTurn {
		return report
	}
	if err := r.prepare(ask); err != nil {
		for _, group := range ask.Force {
			report.Groups = append(report.Groups, &tesselv1.ShardLoss{Shard: group, From: r.Roster.Name(), Obstacle: err.Error()})
		}
		return report
	}
	var all gathering
	var restarted atomic.Bool
	for group := range uint32(len(r.Maps.Map().GetGroups())) {
		if raft := r.Raft(group); raft != nil && (len(ask.Force) == 0 || slices.Contains(ask.Force, group)) {
			all.run(func() []*tesselv1.ShardLoss { return r.survey(ctx, group, raft, ask, &restarted) })
		}
	}
	report.Groups = all.wait()
	report.SurvivorsRestarted = restarted.Load()
	return report
}

// prepare says why no group may be forced as asked.
func (r *Rescuer) prepare(ask *pb.Rescue) error {
	if len(ask.Force) == 0 {
		return nil
	}
	if err := r.checkAge(ask); err != nil {
		return err
	}
	// That waits for as long as the disk is full or hangs.
	return cmp.Or(r.Maps.NoteAbandonments(ask.Abandonments), r.checkAge(ask))
}

// checkAge refuses a late ask, since its operator may have chosen to bring the lost disk back.
func (r *Rescuer) checkAge(ask *pb.Rescue) error {
	if limits.TooOld(ask.HeardMs, limits.Reading(r.Clock.Uptime())) {
		return errors.New("the command was held up; give it again")
	}
	return nil
}

// survey says nothing of a group of which another server has a later copy, unless this one's is disputed.
func (r *Rescuer) survey(ctx context.Context, group uint32, raft *multiraft.Group, ask *pb.Rescue, restarted *atomic.Bool) []*tesselv1.ShardLoss {
	var without []multiraft.NodeID
	for _, id := range ask.Without {
		without = append(without, multiraft.NodeID(id))
	}
	act, forcing, work := raft.Assess, len(ask.Force) > 0, pending{r.Shard(group), ask}
	if forcing {
		act = func(ctx context.Context, without []multiraft.NodeID) (multiraft.Loss, error) {
			return raft.Force(ctx, without, work.lastEntry)
		}
	}
	loss, err := act(ctx, without)
	if loss.SurvivorsRestarted {
		restarted.Store(true)
	}
	verdict := r.Verdict(group)
	if _, better := errors.AsType[multiraft.BetterCopyError](err); better && !forcing && verdict != Disputed {
		return nil
	}
	found := &tesselv1.ShardLoss{Shard: group, From: r.Roster.Name(), Kept: loss.Kept, Witnessed: loss.Witnessed, Forced: forcing && err == nil}
	found.PendingWork = work.after(loss)
	if unnamed, ok := errors.AsType[multiraft.UnnamedError](err); ok {
		found.Obstacle = r.Maps.Map().Server(uint64(unnamed.ID)).GetName() + notNamed
	} else if verdict != Sound && !forcing && len(loss.Voters) != 1 {
		found.Obstacle = verdict.obstacle(r.Roster.Name(), err)
	} else if err != nil {
		found.Obstacle = err.Error()
	}
	for _, id := range loss.Voters {
		found.Survivors = append(found.Survivors, r.Maps.Map().Server(uint64(id)).GetName())
	}
	return []*tesselv1.ShardLoss{found}
}
