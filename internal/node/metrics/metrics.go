// Package metrics shows a server or a worker to Prometheus. Nothing is labelled by subject or by tractor.
package metrics

import (
	"context"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/host"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	scrapeTime    = 2 * time.Second
	scrapesAtOnce = 2
)

// Server is what the figures are read from.
type Server struct {
	Name     string
	Requests *Requests
	Host     *host.Host
	Skew     func() time.Duration
	// Unreadable counts the subjects that no host can read.
	Unreadable func() int64
	// ClaimsPutOff counts the reads of sealed keys that claims needed, and that failed.
	ClaimsPutOff func() uint64
	// Written counts the rows and the journal entries that the server's replicas have written.
	Written func() (rows, entries uint64)
	// Messages counts those that were refused, and the late ones that were dropped.
	Messages  func() (refused, dropped uint64)
	Questions func() (timeouts, returns uint64)
	// Expiry is the first end of a credential in the site. It has no holder without TLS.
	Expiry func() (holder string, ends time.Time)
	Status func(context.Context) *tesselv1.SiteStatus
	// Owed counts nothing for a shard that the server does not lead.
	Owed func(shard uint32) shard.Owed
	// OnBoard lists the troubles of linked tractors' actions.
	OnBoard func() []*tesselv1.Breaker
}

// Handler serves a server's metrics, with those of the Go runtime and the process.
func Handler(server Server) http.Handler {
	return handler(append(server.Requests.collectors(), server, hostCollector{server.Host})...)
}

// Describe says nothing, which makes the server an unchecked collector.
func (Server) Describe(chan<- *prometheus.Desc) {}

// Collect reads the figures.
func (s Server) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTime)
	defer cancel()
	out, status := sink(metrics), s.Status(ctx)
	rows, entries := s.Written()
	out.counter("rows_written_total", "Rows that this server's replicas have set or deleted.", rows)
	out.counter("entries_written_total", "Journal entries that this server's replicas have appended.", entries)
	out.gauge("site_problems", "The lines that tessel status lists as problems.", int64(len(status.Problems)))
	out.gauge("site_warnings", "The lines that tessel status lists as warnings.", int64(len(status.Warnings)))
	out.gauge("clock_skew_seconds", "How far this server's clock is ahead of the site's time.", int64(s.Skew().Round(time.Second).Seconds()))
	var unknown int64
	if !knowsSite(status) {
		unknown = 1
	}
	out.gauge("site_unknown", "1 while this server has no map of its site.", unknown)
	left := time.Duration(math.MaxInt64)
	if holder, ends := s.Expiry(); holder != "" {
		left = time.Until(ends) + s.Skew()
	}
	out.gauge("credential_expiry_seconds", "How long until the first credential of the site's processes and connected callers ends. Centuries without TLS.", int64(left.Seconds()))
	s.shards(out, status)
	s.hosts(out, status)
	s.breakers(out, status)
	history(out, status)
	rooms(out, status)
	out.counter("claims_put_off_total", "Times that a claim had to wait, since no copy of some sealed keys could be read.", s.ClaimsPutOff())
	refused, dropped := s.Messages()
	out.counter("messages_refused_total", "Messages that their receivers' handlers refused, in the shards that this server led.", refused)
	out.counter("messages_dropped_total", "Messages to retired subjects that were dropped as their kind asks, in the shards that this server led.", dropped)
	timeouts, returns := s.Questions()
	out.counter("questions_timed_out_total", "Questions that had no answer in time, in the shards that this server led.", timeouts)
	out.counter("replies_returned_total", "Replies that came back to their senders since no asker took them, in the shards that this server led.", returns)
	stalled(out, status.Stalled)
	archive(out, status, time.Now().Add(-s.Skew()))
	out.gauge("subjects_unreadable", "Subjects of the site that were wanted lately, and whose events no server or worker can read.", s.Unreadable())
}

func knowsSite(status *tesselv1.SiteStatus) bool { return len(status.Shards) > 0 }

// siteGauge is left out by a server with no map. Alerts take the least over a site, so its zero would silence them.
func (s sink) siteGauge(status *tesselv1.SiteStatus, name, help string, value int64) {
	if knowsSite(status) {
		s.gauge(name, help, value)
	}
}

func history(out sink, status *tesselv1.SiteStatus) {
	var missing int64
	for _, host := range status.Hosts {
		missing += host.Repair.GetBytes()
	}
	out.gauge("history_missing_bytes", "Bytes of segments that the site's replicas lack, and that are not archived.", missing)
}

// stalled gives the whole site's counts, since workers and tractors need not be scraped.
func stalled(out sink, s *tesselv1.Stalled) {
	out.gauge("parked", "Messages, timers and queued requests of the site that are parked, or wait behind one that is.", int64(s.GetParked()))
	out.gauge("commitments_contradicted", "Commitments of the site whose settlements were contradicted in the last day.", int64(s.GetContradicted()))
	out.gauge("handlers_failing", "Commitments of the site whose handlers have failed, and will run again.", int64(s.GetFailedHandlers()))
	out.gauge("handlers_hung", "Handlers on the site's servers, workers and linked tractors that have run for over 10 seconds.", int64(s.GetHungHandlers()))
	out.gauge("subjects_set_aside", "Subjects of the site that are set aside for killing their process.", int64(s.GetSetAside()))
	out.gauge("subjects_late", "Subjects of the site that are past their due times.", int64(s.GetLate()))
	out.gauge("subjects_not_running", "Subjects of the site that were wanted lately, and have no host for their kind, an event that their code fails on, or an action that their host cannot perform.",
		int64(s.GetNotRunning()+s.GetNoPerformer()))
	out.gauge("message_queues_stuck", "Queues of messages or claims in the site that have not moved for 10 seconds.", int64(s.GetStuckQueues()))
}

func (s Server) shards(out sink, status *tesselv1.SiteStatus) {
	var led, leaderless, degraded int64
	var owed shard.Owed
	for _, shard := range status.Shards {
		if shard.Leader == "" {
			leaderless++
		}
		// A server that is cut off hears no leader, and must not pass for one that knows of three copies.
		if shard.Copies < placement.Copies {
			degraded++
		}
		if shard.Leader == s.Name {
			led++
			more := s.Owed(shard.Shard)
			owed.Open, owed.InDoubt, owed.Overdue = owed.Open+more.Open, owed.InDoubt+more.InDoubt, owed.Overdue+more.Overdue
			owed.Accepted += more.Accepted
		}
	}
	out.gauge("shards_led", "Shards that this server leads.", led)
	out.siteGauge(status, "shards_leaderless", "Shards of the site with no leader that this server hears.", leaderless)
	out.siteGauge(status, "shards_degraded", "Shards of the site that are not known to have three current copies.", degraded)
	out.gauge("commitments_open", "Open commitments in the shards that this server leads.", owed.Open)
	out.gauge("commitments_accepted", "Open commitments in the shards that this server leads, whose work is accepted and awaits its report.", owed.Accepted)
	out.gauge("commitments_in_doubt", "Commitments in doubt in the shards that this server leads.", owed.InDoubt)
	out.gauge("commitments_overdue", "Unsettled commitments past their deadline in the shards that this server leads.", owed.Overdue)
}

func (s Server) hosts(out sink, status *tesselv1.SiteStatus) {
	var silentServers, unwell, slow, silentTractors, backlog int64
	for _, h := range status.Hosts {
		if !h.Heard && h.State != tesselv1.ServerState_REMOVED {
			silentServers++
		}
		if h.Name == s.Name && h.Trouble != "" {
			unwell = 1
		}
		if h.Name == s.Name && h.Slowness != "" {
			slow = 1
		}
	}
	for _, tractor := range status.Tractors {
		if backlog += int64(tractor.BacklogSteps); tractor.Server == "" {
			silentTractors++
		}
	}
	out.siteGauge(status, "servers_silent", "Servers of the site that this one does not hear.", silentServers)
	out.gauge("disk_trouble", "1 while this server's disk is stalled, full or damaged.", unwell)
	out.gauge("server_slow", "1 while this server has given up its work because it is much slower than its peers.", slow)
	out.gauge("tractors", "Tractors that the site knows.", int64(len(status.Tractors)))
	out.gauge("tractors_silent", "Tractors of the site that have no link.", silentTractors)
	out.gauge("tractor_backlog_steps", "Steps that the site's tractors last said they had yet to sync.", backlog)
}

type sink chan<- prometheus.Metric

func (s sink) counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tessel_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s sink) gauge(name, help string, value int64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tessel_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}
