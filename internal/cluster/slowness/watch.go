package slowness

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// probeEvery holds only while the log is being flushed, so an idle site sends nothing.
	probeEvery = 25 * time.Millisecond
	// maxUnanswered bounds the probes that are remembered for one neighbour.
	maxUnanswered = 64
	// warmUp is how long a server that leads nothing takes to learn whether it is behind.
	warmUp = 10 * time.Second
)

// Config is a watcher's surroundings. Its functions must not block.
type Config struct {
	// Mesh must not have started.
	Mesh   *transport.Mesh
	Roster *membership.Roster
	// Flushes counts the log's flushes, and adds up their times.
	Flushes func() (uint64, time.Duration)
	// CPUTime and Cores are as in env.Env, and may be nil.
	CPUTime func() time.Duration
	Cores   env.Cores
	// Changed is told each new verdict.
	Changed func(Verdict)
	Log     *slog.Logger
}

// Verdict is how this server compares with its peers.
type Verdict struct {
	// Reason says why it should give up its work, or is empty.
	Reason string
	// Limping says that it is slow now, whether or not the site can spare it.
	Limping bool
	// OnProbation says that it is, or was lately.
	OnProbation bool
}

// Watcher times this server's neighbours, and judges it by what they report.
type Watcher struct {
	Config
	began time.Time

	mu           sync.Mutex
	judge        judge
	neighbours   map[string]*neighbour
	flushes, cpu history
	cpuTime      time.Duration
	// working says that the server has warmed up since it started.
	working bool
}

// neighbour has the round trips to one server.
type neighbour struct {
	// unanswered has the times at which those probes were sent, in order.
	unanswered []time.Duration
	spread
	// shortests and longests are those of the last periods.
	shortests, longests history
	score               score
	losses              losses
}

// message is a probe, its echo or a report.
type message struct {
	Kind   uint8
	Sent   time.Duration
	Report report
}

const (
	kindProbe = iota
	kindEcho
	kindReport
)

// New returns a watcher that answers probes, and does the rest in Run.
func New(cfg Config) *Watcher {
	w := &Watcher{Config: cfg, began: time.Now()}
	cfg.Mesh.Handle(membership.ProbeChannel, w.receive)
	return w
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var (
		probed, counted    uint64
		countedTime, pause time.Duration
		periodEnd          = time.Now().Add(period)
		announced          Verdict
	)
	timer := time.NewTimer(probeEvery)
	defer timer.Stop()
	for {
		wait := syncx.ToBeat(probeEvery)
		due := time.Now().Add(wait)
		timer.Reset(wait)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		pause = max(pause, time.Since(due))
		flushes, flushTime := w.Flushes()
		if !time.Now().Before(periodEnd) {
			var mean time.Duration
			if flushes > counted {
				mean = max((flushTime-countedTime)/time.Duration(flushes-counted), 1)
			}
			if verdict := w.endPeriod(mean, max(pause, 1)); verdict != announced {
				w.announce(announced, verdict)
				announced = verdict
			}
			counted, countedTime, pause, periodEnd = flushes, flushTime, 0, time.Now().Add(period-probeEvery/2)
		}
		if flushes != probed {
			probed = flushes
			w.probe()
		}
	}
}

func (w *Watcher) announce(before, now Verdict) {
	switch {
	case now.Reason == before.Reason:
	case now.Reason != "":
		w.Log.Warn("this server is slow, and gives up its shards and subjects for now", "reason", now.Reason)
	default:
		w.Log.Info("this server takes work again")
	}
	w.Changed(now)
}

func (w *Watcher) probe() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Since(w.began)
	for name, n := range w.neighbours {
		if len(n.unanswered) < maxUnanswered {
			n.unanswered = append(n.unanswered, now)
		}
		w.send(name, message{Kind: kindProbe, Sent: now})
	}
}

func (w *Watcher) send(to string, m message) {
	frame, _ := binary.Append(nil, binary.LittleEndian, m) // Its size is fixed.
	w.Mesh.Offer(to, membership.ProbeChannel, frame)
}

func (w *Watcher) receive(from string, frame []byte) {
	var m message
	if missing := binary.Size(m) - len(frame); missing == binary.Size(usage{}) {
		frame = append(slices.Clip(frame), make([]byte, missing)...)
	}
	if _, err := binary.Decode(frame, binary.LittleEndian, &m); err != nil {
		return
	}
	if m.Kind == kindProbe {
		w.send(from, message{Kind: kindEcho, Sent: m.Sent})
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if m.Kind == kindReport {
		w.judge.hear(from, m.Report)
	} else if n := w.neighbours[from]; n != nil && m.Kind == kindEcho {
		n.answered(m.Sent, time.Since(w.began))
	}
}

// answered also ends the earlier probes, which were lost and so count until now.
func (n *neighbour) answered(sent, now time.Duration) {
	if len(n.unanswered) > 0 && n.unanswered[0] <= sent {
		n.longest = max(n.longest, now-n.unanswered[0], 1)
		n.shortest = min(cmp.Or(n.shortest, n.longest), max(now-sent, 1))
		n.unanswered = slices.DeleteFunc(n.unanswered, func(at time.Duration) bool { return at <= sent })
	}
}

// endPeriod counts a probe that is still under way, if it is the longest.
func (n *neighbour) endPeriod(now time.Duration) {
	if len(n.unanswered) > 0 {
		n.longest = max(n.longest, now-n.unanswered[0])
	}
	n.shortests.add(n.shortest)
	n.longests.add(n.longest)
	n.spread = spread{}
}

// endPeriod reports to the neighbours, and judges this server.
func (w *Watcher) endPeriod(flush, pause time.Duration) Verdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	view, self, earlier := w.Roster.View(), w.Roster.Name(), w.neighbours
	w.neighbours = map[string]*neighbour{}
	for _, name := range neighboursOf(self, view) {
		if w.neighbours[name] = earlier[name]; earlier[name] == nil {
			w.neighbours[name] = new(neighbour)
		}
		n := w.neighbours[name]
		n.endPeriod(time.Since(w.began))
		n.losses.add(w.Mesh.Packets(name))
		w.judge.noteLoss(name, n.losses.ifLossy())
	}
	w.flushes.add(flush)
	if w.CPUTime != nil {
		now := w.CPUTime()
		w.cpu.add(max(now-w.cpuTime, 1))
		w.cpuTime, w.judge.usage.CPU = now, w.cpu.recent()
	}
	if w.Cores != nil {
		cores, _ := w.Cores()
		w.judge.usage.Cores = uint32(cores)
	}
	w.working = w.working || len(view.Heard[self].Leads) > 0 || time.Since(w.began) >= warmUp && view.Heard[self].Recovered && !view.Heard[self].Behind
	w.judge.endPeriod(flush, pause, !w.working)
	for name, n := range w.neighbours {
		if took := (spread{n.shortests.latest(), n.longests.latest()}); took.longest > 0 {
			usual := w.usualRoundTrips(name)
			n.score.addRoundTrips(took, usual)
			w.send(name, message{Kind: kindReport, Report: report{
				RoundTrips: n.score, UsualFlush: w.flushes.usual(), Loss: n.losses.ifLossy(), UsualLoss: w.usualLoss(name),
				Load: loadOf(w.cpu.usual(), w.judge.pauses.usual(), usual.longest), Usage: usage{w.cpu.usual(), w.judge.usage.Cores},
			}})
		}
	}
	verdict := Verdict{Limping: w.judge.probation.Fresh(), OnProbation: w.judge.probation.Holds()}
	if w.judge.shed = w.judge.reason != "" && canSpare(self, view); w.judge.shed {
		verdict.Reason = w.judge.reason
	}
	return verdict
}

func (w *Watcher) usualLoss(except string) (most float32) {
	for name, n := range w.neighbours {
		if share, _ := n.losses.share(); name != except {
			most = max(most, share)
		}
	}
	return most
}

// usualRoundTrips has the medians over all neighbours but one, or zeros if there is no other.
func (w *Watcher) usualRoundTrips(except string) spread {
	var shortests, longests []time.Duration
	for name, n := range w.neighbours {
		if name != except {
			shortests, longests = append(shortests, n.shortests.usual()), append(longests, n.longests.usual())
		}
	}
	if len(longests) == 0 {
		return spread{}
	}
	slices.Sort(shortests)
	slices.Sort(longests)
	return spread{shortests[len(shortests)/2], longests[len(longests)/2]}
}
