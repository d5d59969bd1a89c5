package replica

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/pace"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A shard's backlog is the work that its leader starts and no caller waits for: timers that
// are due, and subjects that lost their holder. It goes in slices; see journal/callers-first.md.
const (
	firstSlice, largestSlice = 32, 512
	// shortestSlice is the least time from the start of one to the next.
	shortestSlice = 5 * time.Millisecond
	// A pause of backlogGap ends a backlog, and the next begins afresh.
	backlogGap = time.Second
	// hostPatience, or else a few saves' time, is how long hosts have to take up a slice.
	hostPatience = 20 * time.Millisecond

	// These are subjects a second. The first two are the site's. Its shards share the first, and those that have a backlog the second.
	firstRate, leastRate = 6000, 1200
	mostRate             = float64(largestSlice * time.Second / shortestSlice)
	speedUp, slowDown    = 1.04, 0.8
	// The least rate grows by as much again for each ageing that the work has waited.
	ageing = 4 * time.Second
	// A backlog is announced once it has waited for announceAfter. After twice that, others that began with it have been heard of.
	announceAfter = 250 * time.Millisecond
)

// saves times the batches of all the shards that a server leads, since they share its cores and disk.
type saves struct {
	mu           sync.Mutex
	gauge        pace.Gauge
	backlogUntil time.Duration
	// A repair may last for days, so it has a gauge of its own.
	besideRepair        pace.Gauge
	repairUntil, lastAt time.Duration
}

func (s *saves) add(began, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gauge.Add(now-began, now < s.backlogUntil)
	s.besideRepair.Add(now-began, now < s.repairUntil)
	s.lastAt = now
}

// besideBacklog reads the gauge, and notes that saves are not usual for now.
func (s *saves) besideBacklog(now time.Duration) pace.Gauge {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlogUntil = now + backlogGap
	return s.gauge
}

// backlog paces one tenure's slices.
type backlog struct {
	// shards is how many the site has.
	shards int
	// turn is full during a slice, and guards the next four fields.
	turn chan struct{}
	rate float64
	// lastAt is the start of the last slice, and fullAt of the last that left work over.
	fullAt, lastAt time.Duration
	// announced runs for as long as the site is told of this backlog.
	announced *time.Timer

	// awaited has the slice's subjects that have taken no step yet. takenUp rings when only the slowest few are left.
	mu       sync.Mutex
	awaited  map[string]bool
	slowest  int
	awaiting atomic.Bool
	takenUp  syncx.Bell
}

// slice calls start when it is time to start up to most pieces of work, of which the oldest has waited for some time.
// start must wake subjects with expect. It reports whether work is left over, and slice then waits for the hosts.
func (r *Replica) slice(ctx context.Context, t *tenure, waited time.Duration, start func(most int) (more bool)) {
	b := &t.backlog
	select {
	case b.turn <- struct{}{}:
		defer func() { <-b.turn }()
	case <-ctx.Done():
		return
	}
	began, most := r.Clock.Uptime(), firstSlice
	shards := float64(b.shards)
	if b.fullAt == 0 || began-b.fullAt > backlogGap {
		b.rate = firstRate / shards
	} else {
		b.rate = min(max(b.rate, leastRate/float64(r.sharers(b, waited))*(1+waited.Seconds()/ageing.Seconds())), mostRate)
		most = min(int(b.rate*(began-b.lastAt).Seconds())+1, largestSlice)
	}
	b.lastAt = began
	defer b.expect(nil)
	if more := start(most); !more {
		return
	}
	if b.fullAt = began; waited >= announceAfter {
		r.announceBacklog(b)
	}
	gauge := r.saves.besideBacklog(r.Clock.Uptime())
	if prompt := b.awaitHosts(ctx, max(hostPatience, 4*gauge.Recent())); prompt && !gauge.Slow() {
		b.rate *= speedUp
	} else {
		b.rate *= slowDown
	}
	syncx.Sleep(ctx, began+shortestSlice-r.Clock.Uptime())
}

// sharers counts the shards that share the site's least rate, this one among them. Without a roster, all do.
func (r *Replica) sharers(b *backlog, waited time.Duration) int {
	if r.Roster == nil || waited < 2*announceAfter {
		return b.shards
	}
	count := 1
	for _, member := range r.Roster.View().Heard {
		for _, shard := range member.Backlogs {
			if shard != r.shard && member.Leads[shard] != 0 && !member.Guest {
				count++
			}
		}
	}
	return min(count, b.shards)
}

// announceBacklog lasts until the backlog has paused for backlogGap.
func (r *Replica) announceBacklog(b *backlog) {
	if r.Roster == nil {
		return
	}
	if b.announced == nil {
		b.announced = time.AfterFunc(backlogGap, func() { r.Roster.Announce(func(p *pb.Presence) { p.Backlogs = r.withoutOwn(p.Backlogs) }) })
	}
	if b.announced.Reset(backlogGap); !slices.Contains(r.Roster.View().Heard[r.Roster.Name()].Backlogs, r.shard) {
		r.Roster.Announce(func(p *pb.Presence) { p.Backlogs = append(r.withoutOwn(p.Backlogs), r.shard) })
	}
}

func (r *Replica) withoutOwn(shards []uint32) []uint32 {
	return slices.DeleteFunc(shards, func(shard uint32) bool { return shard == r.shard })
}

// expect must come before the subjects are woken.
func (b *backlog) expect(subjects []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.awaited = make(map[string]bool, len(subjects))
	for _, subject := range subjects {
		b.awaited[subject] = true
	}
	b.slowest = len(b.awaited) / 4
	b.awaiting.Store(len(subjects) > 0)
}

// stepped notes whose journals grew.
func (b *backlog) stepped(subjects []string) {
	if !b.awaiting.Load() {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, subject := range subjects {
		delete(b.awaited, subject)
	}
	if len(b.awaited) <= b.slowest {
		b.awaiting.Store(false)
		b.takenUp.Ring()
	}
}

// awaitHosts reports whether most of the slice's subjects took a step in time.
func (b *backlog) awaitHosts(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for b.awaiting.Load() {
		select {
		case <-b.takenUp:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
