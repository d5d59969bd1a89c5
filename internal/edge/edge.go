// Package edge runs a tractor: a host for one subject, which records on its own
// disk first and so works on without a network.
//
// The host library sees a cluster that accepts a step once it has passed the
// shard's own checks and is flushed to the spool. An uploader then has the real
// shard save or reject it, and a steward sees to the lease, the inbox and
// taking the subject up.
package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/lane"
	"github.com/tessel-freight/tessel/internal/api/settle"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/host/child"
	"github.com/tessel-freight/tessel/internal/pki"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/env/fdlimit"
	"github.com/tessel-freight/tessel/internal/platform/logqueue"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Stop waits this long for actions, and then for its last steps to be saved.
const (
	stopTime     = time.Minute
	lastSyncTime = 2 * time.Second
)

// Config describes a tractor.
type Config struct {
	// App runs some of the Kinds, and may be nil. A tractor that has started fails with it, and closes it.
	App *child.App
	// Name is the host's, and Subject the id of the one subject that it carries.
	Name, Subject string
	// Servers are the API addresses of the site's servers.
	Servers []string
	DataDir string
	// APIListen is where on-board software finds the API. Empty serves none.
	APIListen string
	// MetricsListen is where probes and metrics are served. Empty serves none.
	MetricsListen string
	// APIHosts are further names under which that API is reached over HTTP.
	APIHosts []string
	Kinds    []kind.Hosted
	// Build names the program, so that an input which kept killing one is tried on the next. Empty names the executable.
	Build string
	// Lease is for how long the tractor may start released actions, and keeps its
	// subject, without reaching the site. Zero means limits.TractorLease.
	Lease time.Duration
	// SpoolBytes bounds what is recorded and not yet synced. Zero means limits.SpoolBytes.
	SpoolBytes int64
	// TLS names the credential for the links to the site, if there is one.
	TLS pki.Files
	Env env.Env
	Log *slog.Logger
}

// complete fills in the defaults, checks the result and parses the subject.
func (c *Config) complete() (subject.ID, error) {
	c.Lease, c.SpoolBytes = cmp.Or(c.Lease, limits.TractorLease), cmp.Or(c.SpoolBytes, limits.SpoolBytes)
	c.Log = cmp.Or(c.Log, slog.Default())
	id, err := subject.Parse(c.Subject)
	switch err = errors.Join(err, subject.CheckLabel("name", c.Name)); {
	case err != nil:
	case len(c.Servers) == 0 || c.DataDir == "":
		err = errors.New("a tractor needs a data folder and the address of at least one server")
	case !slices.ContainsFunc(c.Kinds, func(k kind.Hosted) bool { return k.Kind.Name() == id.Kind }):
		err = fmt.Errorf("this tractor has no code for the kind %q of its subject", id.Kind)
	case c.Lease < limits.MinTractorLease || c.Lease > limits.MaxTractorLease:
		err = fmt.Errorf("a lease lasts from %v to %v, not %v", limits.MinTractorLease, limits.MaxTractorLease, c.Lease)
	case c.SpoolBytes < limits.MinSpoolBytes:
		err = fmt.Errorf("a spool holds at least %d bytes, not %d", limits.MinSpoolBytes, c.SpoolBytes)
	}
	return id, err
}

// Tractor is a running tractor host. It is safe for concurrent use.
type Tractor struct {
	cfg      Config
	self     *tesselv1.Host
	routes   siteRoutes
	data     *datadir.Folder
	ledger   *ledger
	host     *host.Host
	code     *ownCode
	deaths   *deaths
	uplink   *uplink.Client
	lanes    lane.Pool
	tasks    *syncx.Group
	awaiting *settle.Waits
	pages    pages
	// forwards holds a token for each request that is on its way to the site.
	forwards chan struct{}
	// unanswered is the set of trips from Send and Track that have had no answer.
	unanswered sync.Map
	// api is nil unless the tractor listens.
	api *gateway.Gateway

	failed syncx.Failure
	parts  syncx.Closers
}

// Start starts a tractor from its disk. It does not wait for the network.
func Start(cfg Config) (*Tractor, error) {
	id, err := cfg.complete()
	if err != nil {
		return nil, err
	}
	t := &Tractor{
		cfg: cfg, tasks: syncx.NewGroup(), failed: syncx.NewFailure(), forwards: make(chan struct{}, maxForwards),
		self: &tesselv1.Host{Name: cfg.Name, Class: tesselv1.HostClass_TRACTOR, Boot: rand.Uint64() | 1, LeaseMs: uint32(cfg.Lease.Milliseconds()), Version: version.Current},
	}
	t.parts.AddStop(func() { logqueue.Flush(cfg.Log) })
	t.parts.AddStop(cfg.App.Close)
	t.parts.AddStop(t.giveUpUnanswered)
	t.routes.Store(&tesselv1.Routes{Site: id.Site, Self: -1, Leaders: []int32{-1}})
	t.pages = pages{tasks: t.tasks, abandoned: map[pageKey]*pageFetch{}}
	t.awaiting = settle.NewWaits(t.tasks)
	if err := t.start(id.Site); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Tractor) start(site string) (err error) {
	cfg := &t.cfg
	shares, err := fdlimit.Divide(cfg.Env.OpenFiles, fdlimit.Tractor)
	if err != nil {
		return err
	}
	cfg.Kinds = kind.ShareCalls(cfg.Kinds, shares.Actions)
	keys, err := pki.LoadAs(cfg.Env, cfg.TLS, pki.Identity{Role: pki.Tractor, Name: cfg.Name, Subject: cfg.Subject})
	if err != nil {
		return err
	}
	owner := datadir.Owner{Site: site, Name: cfg.Name, Layout: "the tractor of " + cfg.Subject}
	if t.data, err = datadir.OpenOn(cfg.Env, cfg.DataDir, owner, t.self.Boot); err != nil {
		return err
	}
	t.parts.Add(t.data.Close)
	keys.Recall(t.data)
	if t.ledger, err = openLedger(cfg, t.self, t.data, t.keepTime(), t.failed.Report); err != nil {
		return err
	}
	t.parts.Add(t.ledger.close)
	t.code = newOwnCode(cfg)
	cfg.Build = cmp.Or(cfg.Build, t.code.described.Build)
	t.deaths = openDeaths(cfg, t.data, cfg.Build)
	t.parts.Add(t.deaths.close)
	waits := openWaits(t.data, t.ledger.clock, cfg.Log)
	t.parts.Add(waits.close)
	t.uplink = uplink.Start(uplink.Config{
		Servers: cfg.Servers, Net: cfg.Env.Net, Keys: keys, Log: cfg.Log, Code: t.code.described,
		Standing: t.standing, Woken: t.ledger.stewardDue.Ring, Credited: t.ledger.uploadDue.Ring, Has: t.ledger.hasUnsaved,
		Uptime: cfg.Env.Clock.Uptime, HeardTime: func(word *pb.TimeWord) { t.ledger.clock.hear(word, time.Duration(word.AskedMs)*time.Millisecond) },
	})
	t.host = host.New(host.Config{
		Self: t.self, Shards: 1, Kinds: withinReach(cfg.Kinds, keys), Cluster: watchedShard{localShard{t.ledger, t.uplink}, t.deaths, waits}, Clock: t.ledger.clock, Log: cfg.Log,
		Format: t.ledger.Format, KeyRules: t.ledger.keyRules.Load,
	})
	t.code.watch(t.host)
	t.parts.AddStop(func() {
		t.tasks.Stop()
		t.uplink.Close()
		t.host.Close()
	})
	t.wakeForWork()
	t.tasks.Go(t.followLeaps)
	t.tasks.Go(t.sync)
	t.tasks.Go(t.followApp)
	t.tasks.Go(t.keepSilentWhileStranded)
	t.tasks.Go(func(ctx context.Context) { keys.Follow(ctx, cfg.Log) })
	t.tasks.Go(func(ctx context.Context) { keys.Keep(ctx, t.data, cfg.Log) })
	if err := t.serveMetrics(); err != nil || cfg.APIListen == "" {
		return err
	}
	return t.serve(site, shares.Callers)
}

func (t *Tractor) serve(site string, connections int) error {
	access, err := openAccess(t.data, t.cfg.Name, t.cfg.Log)
	if err != nil {
		return err
	}
	listener, err := t.cfg.Env.Net.Listen(t.cfg.APIListen)
	if err != nil {
		return fmt.Errorf("listening for the API: %w", err)
	}
	api, err := gateway.Start(gateway.Config{
		Site: site, Shards: 1, Backend: backend{t}, Listener: listener, Env: t.cfg.Env, Log: t.cfg.Log,
		Addresses: []string{t.cfg.APIListen, pki.TractorName}, Hosts: t.cfg.APIHosts, Connections: connections, OnBoard: t.cfg.Subject, Access: access,
	})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	t.api = api
	t.parts.Add(api.Close)
	return nil
}

// sync runs an uploader, a steward and a learner of ids for as long as each session lasts.
func (t *Tractor) sync(life context.Context) {
	st := &steward{Tractor: t, tidyDue: true}
	for session := t.uplink.Await(life); session != nil && life.Err() == nil; {
		ctx, cancel := context.WithCancel(life)
		stop := context.AfterFunc(session.Context(), cancel)
		if t.awaitFinishedSite(ctx, session) {
			t.syncOver(ctx, session, st)
		}
		stop()
		// A change of links is no reason to give up on the steps that wait to be saved.
		if session = t.uplink.Current(); session == nil || life.Err() != nil {
			t.ledger.setOnline(false)
			t.wakeForWork()
			session = t.uplink.Await(life)
		}
	}
}

func (t *Tractor) syncOver(ctx context.Context, session *uplink.Session, st *steward) {
	t.ledger.setOnline(true)
	t.ledger.learnDue.Ring()
	var others sync.WaitGroup
	others.Go(func() { st.run(ctx, session) })
	others.Go(func() { t.learn(ctx, session) })
	if err := (&uploader{Tractor: t, session: session}).run(ctx); err != nil {
		t.failed.Report(err)
		<-ctx.Done()
	}
	others.Wait()
}

// endRun gives up the run of a chain that was lost.
func (t *Tractor) endRun() { t.ledger.setRun(t.host.EndRun(t.cfg.Subject)) }

// Failed delivers the error after which the tractor cannot go on, such as a lost disk.
func (t *Tractor) Failed() <-chan error { return t.failed }

// Stop gives back the releases that have not started, waits up to a minute for the calls under way, and then closes the tractor.
// So it puts nothing in doubt. The tractor keeps its subject.
func (t *Tractor) Stop() error {
	l := t.ledger
	l.mu.Lock()
	l.stopping = true
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(t.tasks.Context(), stopTime)
	defer cancel()
	t.host.EndActions(ctx, t.cfg.Subject)
	if t.api != nil {
		t.api.Finish(t.tasks.Context())
	}
	// A takeover while it is off would doubt what the site has not heard of.
	ctx, cancel = context.WithTimeout(ctx, lastSyncTime)
	defer cancel()
	l.await(ctx, func() bool { return !l.online || l.backlog() == 0 })
	return t.Close()
}

// Close stops the tractor as a crash would. It keeps its subject.
func (t *Tractor) Close() error { return t.parts.Close() }

// Status is how a tractor stands, as far as it knows.
type Status struct {
	// Holds says that it runs its subject, and Online that it has a link.
	Holds, Online bool
	// Position is that of its newest entry, and Saved that of the newest one that is saved.
	Position, Saved uint64
	// Backlog counts the entries that await a verdict, and BacklogBytes all that is left to sync.
	Backlog      uint64
	BacklogBytes int64
	// ActionsWait is for how much longer it starts no action, because an earlier run still may.
	ActionsWait time.Duration
}

// Status says how the tractor stands.
func (t *Tractor) Status() Status {
	l := t.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	return Status{
		Holds: l.holds(), Online: l.online, Position: l.flushed, Saved: l.saved,
		Backlog: l.backlogSteps(), BacklogBytes: int64(l.backlog()), ActionsWait: l.quiet(),
	}
}

func (t *Tractor) standing() *pb.TractorLink {
	l := t.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	return &pb.TractorLink{
		Name: t.self.Name, Subject: t.cfg.Subject, Boot: t.self.Boot, LeaseMs: t.self.LeaseMs, CannotRead: t.code.cannotRead(),
		Holds: l.claims(), BacklogSteps: l.backlogSteps(), BacklogBytes: l.backlog(), QuietMs: uint64(l.quiet().Milliseconds()),
		HungHandlers: uint32(t.code.stalled().HungHandlers) + t.deaths.barredEncoders(), LostEpoch: l.lostEpoch, DiskFull: l.diskFull,
		Failing: t.code.failing(), Stopped: t.code.stalled().NotRunningExample, FailingApp: t.code.stalled().FailingAppExample,
	}
}
