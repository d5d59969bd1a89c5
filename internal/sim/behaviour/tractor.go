package behaviour

import (
	"sync/atomic"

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
func StartTractor(cfg edge.Config, plan *scenario.Plan, outsideAddress string, liftTime LiftTime) (*Tractor, error) {
	system := outside.NewClient(cfg.Env.Net, outsideAddress)
	var started atomic.Pointer[edge.Tractor]
	kind, err := hosted(plan, system, liftTime, func() bool { return started.Load() != nil && started.Load().Status().Online })
	if err != nil {
		return nil, err
	}
	cfg.Kinds = append(cfg.Kinds, kind)
	t, err := edge.Start(cfg)
	if err != nil {
		return nil, err
	}
	started.Store(t)
	return &Tractor{t, system}, nil
}

// Close stops the tractor as a crash would.
func (t *Tractor) Close() error {
	defer t.system.Close()
	return t.Tractor.Close()
}
