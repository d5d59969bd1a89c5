// Package recovery is the operator's last resort: it has the groups that wait for
// lost servers go on without them. It needs no leader, not even the control group's.
package recovery

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// roundTime bounds the wait for a server, which watches its groups for two seconds.
const roundTime = 4 * time.Second

// mapTime bounds the wait for the first map of a control group that was forced, and then for the shards that needed it.
const mapTime = 2 * time.Second

// Config is a rescuer's surroundings.
type Config struct {
	// Mesh must not have started.
	Mesh   *transport.Mesh
	Roster *membership.Roster
	Maps   *topology.Keeper
	Clock  env.Clock
	// Raft returns nil if this process has no replica of the group.
	Raft func(group uint32) *multiraft.Group
	// Verdict is asked only about a group of which this process has a replica.
	Verdict func(group uint32) Verdict
	// Shard returns nil unless this process has a replica of the group, and that is a shard.
	Shard func(group uint32) Shard
	// Outgrown names a record, outside the data folder, that the site went further than this server's disk knows. Otherwise it returns "".
	// It fails if no record could show that.
	Outgrown func(ctx context.Context, isSurvivor bool) (string, error)
	// MissedLoss reports whether this server's own record has a restore or an abandonment that its data folder knows nothing of.
	MissedLoss func() bool
}

// Rescuer both leads a rescue and does one server's part in it.
type Rescuer struct {
	Config
	tasks *syncx.Group
	turn  turn

	mu      sync.Mutex
	awaited map[uint64]chan *pb.RescueReport
}

// New returns a rescuer that answers other processes from now on.
func New(cfg Config) *Rescuer {
	r := &Rescuer{Config: cfg, tasks: syncx.NewGroup(), awaited: map[uint64]chan *pb.RescueReport{}}
	cfg.Mesh.Handle(membership.RescueChannel, r.serve)
	cfg.Mesh.Handle(membership.RescueReportChannel, r.receive)
	return r
}

// Close ends this server's part in any rescue.
func (r *Rescuer) Close() { r.tasks.Stop() }

// Abandon says what each stuck group would lose without some servers, and with Yes has it go on.
func (r *Rescuer) Abandon(ctx context.Context, req *tesselv1.AbandonRequest) (*tesselv1.Abandonment, error) {
	m, servers := r.Maps.Map(), req.Servers
	without, err := r.lostIDs(m, servers)
	if err == nil && req.Yes && !req.RoomsDown {
		err = checkRooms(m, r.Roster.View(), without)
	}
	if err != nil {
		return nil, err
	}
	asks, rescue := map[string]*pb.Rescue{}, rand.Uint64()|1
	how := &pb.Rescue{Turn: rescue, Without: without, NothingLost: req.NothingLost}
	for name, member := range r.Roster.View().Heard {
		if member.Class == tesselv1.HostClass_SERVER {
			asks[name] = how.CloneVT()
		}
	}
	asked := slices.Collect(maps.Keys(asks))
	defer r.endTurns(ctx, rescue, asked)
	if err := r.takeTurns(ctx, rescue, asked); err != nil {
		return nil, err
	}
	found, readings, restarted := r.askAll(ctx, asks)
	if !req.OldDisks {
		if err := r.checkOutgrown(ctx, restarted, req.Yes); err != nil {
			return nil, err
		}
	}
	losses := r.choose(m, without, found)
	if len(servers) == 0 && len(losses) == 0 {
		return nil, refusal.New(refusal.Invalid, "name the lost servers: no shard is stuck without a leader")
	}
	result := new(tesselv1.Abandonment)
	if req.Yes {
		how.Abandonments = r.Maps.NextAbandonment(r.Clock.Now())
		r.forceInOrder(ctx, how, losses, readings)
	}
	for _, group := range slices.Sorted(maps.Keys(losses)) {
		losses[group].Control = int(group) == len(m.Groups)-1
		result.Shards = append(result.Shards, losses[group])
	}
	return result, nil
}

// checkOutgrown is for survivors that have restarted. Their disks cannot show that they are the latest, and a record
// can only show that they are not: it may have gone back with them, or missed the growth.
func (r *Rescuer) checkOutgrown(ctx context.Context, surveyed []string, yes bool) error {
	var restarted []string
	for name, member := range r.Roster.View().Heard { // One that missed the survey still says so.
		if slices.ContainsFunc(slices.Collect(maps.Values(member.Groups)), (*pb.GroupReport).GetAwaitsAbandon) {
			restarted = append(restarted, name)
		}
	}
	if r.MissedLoss() { // Its disk is from before it was a survivor.
		restarted = append(restarted, r.Roster.Name())
	}
	if restarted = slices.Compact(slices.Sorted(slices.Values(append(restarted, surveyed...)))); len(restarted) == 0 {
		return nil
	}
	switch record, err := r.Outgrown(ctx, slices.Contains(restarted, r.Roster.Name())); {
	case err != nil:
		return refusal.New(refusal.WrongState, "%s cannot tell whether the site grew back after the disk of %s was written (%v), so going on from that may lose saved steps; "+
			"start any servers that have later copies, or accept that with --old-disks", r.Roster.Name(), strings.Join(restarted, " and "), err)
	case record != "":
		return refusal.New(refusal.WrongState, "%s shows that the site grew back or went on after the disk of %s was written, so going on from that loses saved steps; "+
			"start the servers that have the later copies, or restore a backup, or accept the loss with --old-disks", record, strings.Join(restarted, " and "))
	case yes:
		return refusal.New(refusal.WrongState, "%s restarted after an abandonment, and going on from an old copy of a disk would lose saved steps; %s has no record that shows one, and none can rule it out; "+
			"start any servers that have later copies, or accept that risk with --old-disks", strings.Join(restarted, " and "), r.Roster.Name())
	}
	return nil
}

func (r *Rescuer) lostIDs(m *pb.SiteMap, servers []string) (ids []uint64, _ error) {
	if m == nil {
		return nil, refusal.New(refusal.Unavailable, "this server does not know its site yet")
	}
	if len(servers) > len(m.Servers) {
		return nil, refusal.New(refusal.Invalid, "name at most %d servers", len(m.Servers))
	}
	for _, name := range servers {
		if m.ID(name) == 0 {
			return nil, refusal.New(refusal.NotFound, "the site has no server %.100q", name)
		}
		heard := r.Roster.View().Heard
		if _, running := heard[name]; running {
			return nil, refusal.New(refusal.WrongState, "%s is running", name)
		}
		// Servers that are only cut off go on saving, and cannot be told.
		for _, other := range slices.Sorted(maps.Keys(heard)) {
			if slices.Contains(heard[other].Hears, name) {
				return nil, refusal.New(refusal.WrongState, "%s is running: %s hears it", name, other)
			}
		}
		ids = append(ids, m.ID(name))
	}
	return ids, nil
}

// choose picks one server for each stuck group. Several may hold equally good
// copies, and each would begin a history of its own.
func (r *Rescuer) choose(m *pb.SiteMap, without []uint64, found []*tesselv1.ShardLoss) map[uint32]*tesselv1.ShardLoss {
	slices.SortFunc(found, bestFirst)
	losses, view := map[uint32]*tesselv1.ShardLoss{}, r.Roster.View()
	for group := range uint32(len(m.Groups)) {
		loss := &tesselv1.ShardLoss{Shard: group, Obstacle: r.whyUnreported(m, group, without)}
		if i := slices.IndexFunc(found, func(l *tesselv1.ShardLoss) bool { return l.Shard == group }); i >= 0 {
			loss = found[i]
		}
		if loss.Obstacle == "" || view.Leaders[group].Term == 0 {
			losses[group] = heedVerdicts(loss, found)
		}
	}
	return losses
}

// bestFirst begins with those that have no obstacle. They may keep different amounts, since a replica asks only the servers in its own map.
func bestFirst(a, b *tesselv1.ShardLoss) int {
	return cmp.Or(cmp.Compare(a.Obstacle, b.Obstacle), cmp.Compare(b.Kept, a.Kept), cmp.Compare(a.From, b.From))
}

const notNamed = " may hold a later copy, does not answer, and was not named"

// whyUnreported is the obstacle of a group on which no server has reported. One that was not named may have its last copy.
func (r *Rescuer) whyUnreported(m *pb.SiteMap, group uint32, without []uint64) string {
	for _, id := range m.Groups[group].Want {
		name := m.Server(id).GetName()
		if _, heard := r.Roster.View().Heard[name]; heard {
			return name + " runs, but has yet to report on its replica; give the command again"
		}
		if !slices.Contains(without, id) {
			return name + notNamed
		}
	}
	return "none of its replicas answers; start the named servers with empty folders, and abandon again with no name"
}

// forceInOrder begins with the control group. A shard may only be waiting for a new map, and is left out of the losses once it goes on.
func (r *Rescuer) forceInOrder(ctx context.Context, how *pb.Rescue, losses map[uint32]*tesselv1.ShardLoss, readings map[string]uint64) {
	before := r.Maps.Map()
	control := uint32(len(before.Groups) - 1)
	if loss := losses[control]; loss != nil {
		first := map[uint32]*tesselv1.ShardLoss{control: loss}
		r.force(ctx, how, first, readings)
		defer maps.Copy(losses, first)
		if delete(losses, control); first[control].Forced && len(losses) > 0 {
			r.awaitMapAfter(ctx, before)
		}
	}
	patience := time.After(mapTime)
	r.force(ctx, how, losses, readings)
	for before != r.Maps.Map() {
		view, changed := r.Roster.Watch()
		maps.DeleteFunc(losses, func(group uint32, loss *tesselv1.ShardLoss) bool {
			return refused(loss) && view.Leaders[group].Term != 0
		})
		if !slices.ContainsFunc(slices.Collect(maps.Values(losses)), refused) {
			return
		}
		select {
		case <-changed:
		case <-patience:
			return
		case <-ctx.Done():
			return
		}
	}
}

func refused(loss *tesselv1.ShardLoss) bool {
	return !loss.Forced && !strings.HasSuffix(loss.Obstacle, unanswered)
}

func (r *Rescuer) awaitMapAfter(ctx context.Context, before *pb.SiteMap) {
	if m, changed := r.Maps.Watch(); m == before {
		select {
		case <-changed:
		case <-time.After(mapTime):
		case <-ctx.Done():
		}
	}
}

const unanswered = " did not say whether it went on"

func (r *Rescuer) force(ctx context.Context, how *pb.Rescue, losses map[uint32]*tesselv1.ShardLoss, readings map[string]uint64) {
	asks := map[string]*pb.Rescue{}
	for group, loss := range losses {
		if loss.Obstacle == "" {
			ask := how.CloneVT()
			ask.Force, ask.HeardMs = append(asks[loss.From].GetForce(), group), readings[loss.From]
			asks[loss.From], loss.Obstacle = ask, loss.From+unanswered
		}
	}
	forced, _, _ := r.askAll(ctx, asks)
	for _, loss := range forced {
		losses[loss.Shard] = loss
	}
}
