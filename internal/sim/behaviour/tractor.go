package behaviour

import (
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/edge"
	"github.com/tessel-freight/tessel/internal/sim/outside"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// Tractor is a tractor host with the product's default settings, which hosts the kind.
type Tractor struct {
	*edge.Tractor
	system *outside.Client
}

// TractorConfig says who one of a plan's tractors is, given the API addresses
// of all servers. The caller adds its data folder, machine and log.
func TractorConfig(plan *scenario.Plan, number uint32, apis []string) edge.Config {
	cfg := edge.Config{Name: plan.TractorName(number), Subject: plan.SubjectID(number)}
	for _, server := range plan.Sites[plan.SiteOf(number)].Servers {
		cfg.Servers = append(cfg.Servers, apis[server])
	}
	return cfg
}

// StartTractor adds the kind to cfg, and starts a tractor.
func StartTractor(cfg edge.Config, plan *scenario.Plan, outsideAddress string) (*Tractor, error) {
	system := outside.NewClient(cfg.Env.Net, outsideAddress)
	link := firstLink{siteTime: serverTime(plan)}
	kind, err := hosted(plan, system, link.now)
	if err != nil {
		return nil, err
	}
	cfg.Kinds = append(cfg.Kinds, kind)
	t, err := edge.Start(cfg)
	if err != nil {
		return nil, err
	}
	link.tractor.Store(t)
	return &Tractor{t, system}, nil
}

// firstLink knows whether a tractor has been online since it started.
type firstLink struct {
	tractor atomic.Pointer[edge.Tractor]
	made    atomic.Bool
	// siteTime is as on a server, since a linked tractor follows its site's time wherever that goes.
	siteTime func(*tessel.Decision) time.Time
}

// now is the handler's time once there has been a link. Until then nothing on board can tell a wrong clock from a long stop,
// so it is the true time: a lift that is owed for two days on would rightly outlast the run.
func (l *firstLink) now(d *tessel.Decision) time.Time {
	if t := l.tractor.Load(); !l.made.Load() && (t == nil || !t.Status().Online) {
		return time.Now()
	}
	l.made.Store(true)
	return l.siteTime(d)
}

// Close stops the tractor as a crash would.
func (t *Tractor) Close() error {
	defer t.system.Close()
	return t.Tractor.Close()
}
