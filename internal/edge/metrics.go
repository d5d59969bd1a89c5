package edge

import "github.com/tessel-freight/tessel/internal/api/monitor"

// serveMetrics has no probe that can fail, since a tractor works offline, and may be stopped at any time.
func (t *Tractor) serveMetrics() error {
	stop, err := monitor.Serve(t.cfg.Env.Net, t.cfg.MetricsListen, monitor.Config{Metrics: monitor.Text(t.metrics)})
	if err == nil {
		t.parts.AddStop(stop)
	}
	return err
}

func (t *Tractor) metrics() []monitor.Metric {
	s := t.Status()
	return append(monitor.OfHost(t.host),
		monitor.Flag("onboard_linked", "1 while this tractor has a link to its site.", s.Online),
		monitor.Flag("onboard_holds", "1 while this tractor runs its subject.", s.Holds),
		monitor.Gauge("onboard_backlog_steps", "Steps that this tractor has recorded, and that await the site's verdict.", float64(s.Backlog)),
		monitor.Gauge("onboard_backlog_bytes", "All that this tractor has yet to sync.", float64(s.BacklogBytes)),
		monitor.Gauge("onboard_spool_limit_bytes", "The backlog at which this tractor refuses requests.", float64(t.cfg.SpoolBytes)),
		monitor.Gauge("onboard_actions_wait_seconds", "For how much longer this tractor starts no action, because an earlier run still may.", s.ActionsWait.Seconds()),
	)
}
