// Package node wires the parts of one process together: a server, or a worker
// that hosts subjects and stores nothing.
package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/reconciler"
	"github.com/tessel-freight/tessel/internal/cluster/recovery"
	"github.com/tessel-freight/tessel/internal/cluster/sitetime"
	"github.com/tessel-freight/tessel/internal/cluster/topology"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/edge/liveness"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/host/warmfile"
	"github.com/tessel-freight/tessel/internal/node/metrics"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/routing/route"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// lease is how long after asking its shard a server or worker may start an
// action, and so how long a successor holds its own actions back.
const lease = 100 * time.Millisecond

// lifetime is a node's parts, from one start to the next crash or restart.
type lifetime struct {
	cfg  Config
	boot uint64
	// data is nil on a worker.
	data *datadir.Folder

	mesh       *transport.Mesh
	roster     *membership.Roster
	clock      *sitetime.Keeper
	fleet      *liveness.Fleet
	maps       *topology.Keeper
	groups     *groups
	upkeep     *reconciler.Keeper
	router     *route.Router
	host       *host.Host
	inquiries  *inquiries
	states     stateReaders
	dispatcher *dispatch.Dispatcher
	gateway    *gateway.Gateway
	visits     visits
	keyUses    keyUses
	rescuer    *recovery.Rescuer
	room       room
	readiness  readiness
	scrapes    scrapes

	// warmFiles is nil where no standbys are stored.
	warmFiles *warmfile.Folder
	// suspects is nil on a worker. forgetfulUntil is an uptime.
	suspects       *datadir.Suspects
	forgetfulUntil atomic.Int64

	failed syncx.Failure
	// closed ends when the lifetime has.
	closed context.Context
	parts  syncx.Closers
}

// begin starts a lifetime's parts, from a complete config.
func begin(cfg Config) (*lifetime, error) {
	cfg.recallShards()
	n := &lifetime{cfg: cfg, boot: rand.Uint64() | 1, failed: syncx.NewFailure()}
	var end context.CancelFunc
	n.closed, end = context.WithCancel(context.Background())
	n.parts.AddStop(end)
	start := n.startWorker
	if cfg.isServer() {
		start = n.startServer
	}
	if err := start(); err != nil {
		adopted := n.adoptShards(err)
		if err = errors.Join(err, n.Close()); adopted {
			return begin(cfg)
		}
		return nil, err
	}
	return n, nil
}

// Leave hands the process's subjects and shards to others, so that a Close
// afterwards disturbs nothing. It gives up when ctx ends.
func (n *lifetime) Leave(ctx context.Context) error {
	// All at once, or one site's slow action would keep the others' subjects working here.
	guests := n.visits.all()
	errs := make([]error, len(guests)+1)
	var leaving sync.WaitGroup
	for i, member := range append(guests, n) {
		leaving.Go(func() { errs[i] = member.upkeep.Leave(ctx) })
	}
	leaving.Wait()
	if n.gateway != nil {
		// The log has all that a checkpoint would, which can take seconds on a busy disk.
		n.groups.state.SkipLastFlush()
		n.gateway.Finish(ctx)
	}
	return errors.Join(errs...)
}

// Close stops the process's parts at once. To the rest of the site it is a crash.
func (n *lifetime) Close() error { return n.parts.Close() }

// spawn runs a task until the lifetime ends.
func (n *lifetime) spawn(task func(context.Context)) {
	tasks := syncx.NewGroup()
	tasks.Go(task)
	n.parts.AddStop(tasks.Stop)
}

func (n *lifetime) startWorker() error {
	if err := n.assemble(nil, nil, &pb.Presence{Class: tesselv1.HostClass_WORKER, Guest: n.cfg.guest}); err != nil {
		return err
	}
	n.run(nil)
	if n.cfg.MetricsListen != "" && !n.cfg.guest {
		n.offerMetrics(metrics.WorkerHandler(n.host))
	}
	return nil
}

// run sets the assembled parts going.
func (n *lifetime) run(replicas reconciler.Replicas) {
	n.upkeep = reconciler.Start(reconciler.Config{
		Maps: n.maps, Roster: n.roster, Replicas: replicas, Host: n.host, Shards: n.router,
		Clock: n.cfg.Env.Clock, Log: n.cfg.Log, Fatal: n.failed.Report,
		HomeDrains: n.cfg.homeDrains, Visiting: n.visits.working,
	})
	n.parts.AddStop(n.upkeep.Close)
	n.spawn(n.followRoom)
	n.spawn(n.announceUnreadable)
	n.spawn(n.announceExpiry)
	if len(actionNames(n.cfg.Kinds)) > 0 {
		n.spawn(n.sharePaces)
	}
	n.shareRevocations()
	if n.cfg.isServer() {
		n.spawn(n.roster.RelayCommands)
	}
	n.spawn(n.clock.Run)
	n.mesh.Start()
}

// assemble makes the parts that servers and workers share.
func (n *lifetime) assemble(peers net.Listener, data *datadir.Folder, presence *pb.Presence) (err error) {
	cfg := &n.cfg
	n.data = data
	for _, hosted := range cfg.Kinds {
		presence.Kinds = append(presence.Kinds, hosted.Kind.Name())
	}
	presence.Targets, presence.KeyHomes = membership.Places(cfg.Kinds), membership.KeyHomes(cfg.Kinds)
	presence.KeyRules = cmp.Or(presence.KeyRules, n.keyRules(keyMemory{}, nil))
	presence.Actions = actionNames(cfg.Kinds)
	presence.Code = kind.Describe(cfg.Kinds)
	presence.Code.Version = cmp.Or(cfg.SaysVersion, presence.Code.Version)
	var markTrial func(boot, trial uint64) (func() error, error)
	var markSuspect func(digest uint32) func()
	var replicas host.Replicas
	if data != nil && kind.Identified(presence.Code) {
		// A cache must neither wait for room nor use up the ballast, as writes through the folder's own disk do.
		n.warmFiles = warmfile.New(cfg.Env.FS, data.Path("standbys"), cfg.Shards, pb.Encode(presence.Code))
	}
	if data != nil {
		following, err := data.OpenFollowing()
		if err != nil {
			return err
		}
		n.parts.Add(following.Close)
		markTrial, replicas = data.MarkTrial, ownReplicas{following, n}
		if n.suspects, err = data.OpenSuspects(); err != nil {
			return err
		}
		n.parts.Add(n.suspects.Close)
		markSuspect, presence.DiedIn = n.markSuspect, n.suspects.Left
		presence.DiedOnTrial, err = data.DiedOnTrial()
		if err != nil {
			return err
		}
	}
	n.mesh = transport.New(transport.Config{
		Cluster: cfg.meshName(), OtherCluster: n.meetOtherSite, Backlogged: func() bool { return n.host.Backlogged() }, WentBack: n.failed.Report, Unvouched: func() { n.groups.rejoin() }, Survivor: func() bool { return n.groups.isSoleVoter() }, CheckOlder: membership.CheckFinished,
		Name: cfg.Name, Boot: n.boot, Worker: !cfg.isServer(), Listener: peers, MaxInbound: cfg.shares.Accepted, Env: cfg.Env, Log: cfg.Log,
		Keys: cfg.keys, Site: cfg.Site, OpenTo: membership.OpenChannels(),
	})
	n.parts.Add(n.mesh.Close)
	n.roster = membership.New(membership.Config{
		Cluster: cfg.Cluster, Site: cfg.Site, Name: cfg.Name, Boot: n.boot, Shards: cfg.Shards, Presence: presence, Clock: cfg.Env.Clock, Mesh: n.mesh,
	})
	n.clock = sitetime.New(cfg.Env.Clock, n.mesh, n.roster, n.countServers, cfg.Log)
	n.maps, err = topology.Start(topology.Config{
		Founders: cfg.founders(), Addresses: cfg.addresses(), Shards: cfg.Shards,
		Folder: data, Mesh: n.mesh, Roster: n.roster, Log: cfg.Log, Fatal: n.failed.Report,
		Remains:  func() (*pb.SiteMap, bool, error) { return n.remains(data) },
		FoundsAt: cmp.Or(cfg.FoundsAt, version.Peers.Newest), NeedsWord: cfg.FoundsOnWord, Archived: cfg.archived, HoldsNothing: n.holdsNothing, Clock: cfg.Env.Clock,
	})
	if err != nil {
		return err
	}
	n.parts.AddStop(n.maps.Close)
	n.fleet = liveness.New(n.mesh, n.roster, n.clock)
	n.groups = &groups{node: n, shards: replica.NewSet(cfg.Shards, n.otherSites())}
	n.rescuer = recovery.New(recovery.Config{
		Mesh: n.mesh, Roster: n.roster, Maps: n.maps, Clock: n.clock, Raft: n.groups.Raft, Verdict: n.groups.verdict, Shard: n.groups.rescued,
		Outgrown: n.outgrown, MissedLoss: n.missedLoss,
	})
	n.parts.AddStop(n.rescuer.Close)
	n.router = route.New(n.mesh, n.roster, n.groups)
	awake, _ := cfg.cacheShares()
	n.inquiries = &inquiries{node: n}
	n.host = host.New(host.Config{
		Inquire: n.inquiries.ask, Build: kind.Describe(cfg.Kinds).Build, MarkTrial: markTrial, MarkSuspect: markSuspect, DiedIn: n.aServerDiedIn, Replicas: replicas, WarmFiles: n.warmFiles, Cores: cfg.Env.Cores,
		KeyRules: func() *pb.KeyRules { return n.roster.View().KeyRules() },
		Format:   n.roster.Format, HostOfCommand: func(kind, command string) string { return n.roster.View().HostOfCommand(kind, command) },
		Self:   &tesselv1.Host{Name: cfg.Name, Class: presence.Class, Boot: n.boot, LeaseMs: uint32(lease.Milliseconds()), Version: version.Current},
		Shards: cfg.Shards, Kinds: cfg.Kinds, Cluster: n.router, Clock: n.clock, Log: cfg.Log, Memory: host.Memory{Bytes: awake}, MayCall: n.mayReachOut,
	})
	n.inquiries.listen()
	n.states.listen(n)
	n.dispatcher = dispatch.New(dispatch.Config{
		Mesh: n.mesh, Roster: n.roster, Host: n.host, Leader: n.groups.shards, Fleet: n.fleet, Shards: n.router,
		Clock: n.clock, ConfirmTime: n.clock.Confirm,
	})
	n.parts.AddStop(n.router.Close)
	n.parts.AddStop(n.host.Close)
	n.parts.AddStop(n.dispatcher.Close)
	return nil
}

// countServers goes by the config until there is a map.
func (n *lifetime) countServers() int {
	if n.maps.Map() == nil {
		return len(n.cfg.Servers)
	}
	return len(n.groups.servers())
}
