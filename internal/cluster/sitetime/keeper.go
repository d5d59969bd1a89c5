package sitetime

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/cluster/transport"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

const (
	askEvery = time.Second
	// reportedSkew is the least that a process reports.
	reportedSkew = time.Second
	// fewestOthers can outvote a process's own clock. Silent servers make up the number, by their last answers.
	fewestOthers = 2
	// longestHoldover is how long the last agreed time runs on while the clocks disagree. After that their median is all there is.
	longestHoldover = time.Hour
)

// Keeper keeps a Clock in step with the site's servers.
type Keeper struct {
	Clock
	mesh   *transport.Mesh
	roster *membership.Roster
	// servers counts the site's, heard or not.
	servers func() int
	log     *slog.Logger
	checked chan struct{}

	mu       sync.Mutex
	readings map[string]reading
	asked    map[string]membership.Link
	// agreed is the last time that most clocks agreed on, as of began. It holds until agreedUntil.
	agreed, reached time.Time
	agreedUntil     time.Duration
	// reasked is when Confirm last asked the servers.
	reasked time.Duration
}

// reading is what is known of one server's clock.
type reading struct {
	bounds
	// asked and at are the ends of its round trip.
	asked, at time.Duration
	// site is the agreed time as that server has it, or nil.
	site *bounds
}

// New returns the keeper of a mesh that has not started.
func New(own env.Clock, m *transport.Mesh, r *membership.Roster, servers func() int, log *slog.Logger) *Keeper {
	k := &Keeper{
		Clock: Clock{Clock: own, began: time.Now()}, mesh: m, roster: r, servers: servers, log: log,
		checked: make(chan struct{}), readings: map[string]reading{}, asked: map[string]membership.Link{},
	}
	m.Handle(membership.TimeAskChannel, k.answer)
	m.Handle(membership.TimeChannel, k.hear)
	m.Watch(k.greet)
	return k
}

// Checked closes once some server has answered.
func (k *Keeper) Checked() <-chan struct{} { return k.checked }

// Bounds is for env.BoundsOf. A clock that no server has checked bounds nothing, unless there is only one.
func (k *Keeper) Bounds() env.Bounds {
	median, now := k.median.Load(), env.Bounds{Earliest: k.Reached(), Latest: k.Now()}
	if median == nil && k.servers() > 1 {
		return env.Unbounded
	}
	if median != nil {
		now.Latest = slices.MaxFunc([]time.Time{now.Latest, median.latest.Add(time.Since(k.began))}, time.Time.Compare)
	}
	return now
}

// Run asks the servers, and reports this process's skew, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	for reported := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		k.update()
		k.askAll()
		skew := k.Skew()
		// Half a step of slack keeps a skew near the threshold from being reported and withdrawn in turn.
		if skew.Abs() < reportedSkew/2 || reported == 0 && skew.Abs() < reportedSkew {
			skew = 0
		}
		if skew != reported && (skew == 0 || (skew-reported).Abs() >= reportedSkew) {
			reported = skew
			k.report(skew.Round(reportedSkew))
		}
	}
}

func (k *Keeper) report(skew time.Duration) {
	if skew == 0 {
		k.log.Info("this machine's clock agrees with the site's again")
	} else {
		k.log.Warn("this machine's clock is far from the site's, which is used in its place", "ahead", skew)
	}
	k.roster.Announce(func(p *pb.Presence) { p.ClockSkewMs = skew.Milliseconds() })
}

// greet asks a server as soon as there is a new link to it.
func (k *Keeper) greet(name string) {
	member := k.roster.View().Heard[name]
	k.mu.Lock()
	fresh := k.asked[name] != member.Link
	k.asked[name] = member.Link
	if member.Presence == nil {
		delete(k.asked, name)
	}
	k.mu.Unlock()
	if fresh {
		k.ask(name, member)
	}
}

// question goes to a server, and comes back with its wall clock.
type question struct {
	// Began tells this lifetime's questions from an earlier one's.
	Began, Asked int64
	UnixSeconds  int64
	Nanoseconds  int32
	// If Agreed, that clock is Skew ahead of an agreed time.
	Agreed bool
	Skew   time.Duration
}

func (k *Keeper) send(to string, channel transport.Channel, q question) {
	frame, _ := binary.Append(nil, binary.LittleEndian, q) // Its size is fixed.
	k.mesh.Send(to, channel, frame)
}

func (k *Keeper) askAll() {
	for name, member := range k.roster.View().Heard {
		k.ask(name, member)
	}
}

func (k *Keeper) ask(name string, member membership.Member) {
	if name != k.roster.Name() && member.GetClass() == tesselv1.HostClass_SERVER {
		k.send(name, membership.TimeAskChannel, question{Began: k.began.UnixNano(), Asked: int64(time.Since(k.began))})
	}
}

func (k *Keeper) answer(from string, frame []byte) {
	var q question
	if _, err := binary.Decode(frame, binary.LittleEndian, &q); err == nil {
		own, site := k.read()
		k.mu.Lock()
		q.Agreed, q.Skew = time.Since(k.began) < k.agreedUntil, own.Sub(site)
		k.mu.Unlock()
		q.UnixSeconds, q.Nanoseconds = own.Unix(), int32(own.Nanosecond())
		k.send(from, membership.TimeChannel, q)
	}
}

func (k *Keeper) hear(from string, frame []byte) {
	var q question
	if _, err := binary.Decode(frame, binary.LittleEndian, &q); err != nil || q.Began != k.began.UnixNano() {
		return
	}
	now, theirs := time.Since(k.began), time.Unix(q.UnixSeconds, int64(q.Nanoseconds))
	latest := reading{bounds{theirs.Add(-now), theirs.Add(-time.Duration(q.Asked))}, time.Duration(q.Asked), now, nil}
	if q.Agreed {
		latest.site = &bounds{latest.earliest.Add(-q.Skew), latest.latest.Add(-q.Skew)}
	}
	k.mu.Lock()
	earlier, known := k.readings[from]
	// A slow round trip says less than a quick one that it agrees with.
	same := known && latest.contains(earlier.bounds)
	if same {
		latest.bounds = earlier.bounds
	}
	k.readings[from] = latest
	k.mu.Unlock()
	if !same {
		k.update()
	}
}

// update takes the median over the servers that are heard.
func (k *Keeper) update() {
	k.mu.Lock()
	defer k.mu.Unlock()
	var others, relayed []bounds
	var silent []reading
	heard := k.roster.View().Heard
	for name, r := range k.readings {
		if heard[name].Presence != nil {
			others = append(others, r.bounds)
			if r.site != nil {
				relayed = append(relayed, *r.site)
			}
		} else {
			silent = append(silent, r)
		}
	}
	slices.SortFunc(silent, func(a, b reading) int { return cmp.Compare(b.at, a.at) })
	for _, r := range silent[:min(len(silent), max(fewestOthers-len(others), 0))] {
		// Its clock may have been put right since, so an agreed time that it had counts in place of that clock.
		others = append(others, *cmp.Or(r.site, &r.bounds))
	}
	if len(others) == 0 {
		return
	}
	own, now := k.Clock.Clock.Now(), time.Since(k.began)
	// A worker may share its machine, and so its clock, with a server.
	median, votes := vote(own.Add(-now), heard[k.roster.Name()].Class == tesselv1.HostClass_SERVER, others)
	// Most of those that are heard may be few of the site's. They can keep its time, but not change it.
	keeps := votes > 0 && now < k.agreedUntil && median.clamp(own.Add(-now)).Sub(k.agreed).Abs() <= agreement
	switch {
	case keeps || 2*votes > k.servers():
		k.agreed, k.reached, k.agreedUntil = median.clamp(own.Add(-now)), median.reached, now+longestHoldover
	case now < k.agreedUntil:
		median = estimate{bounds{k.agreed, k.agreed}, k.reached}
	case len(relayed) > 0:
		// A process that has just started takes the time from those that were there.
		slices.SortFunc(relayed, func(a, b bounds) int { return a.earliest.Compare(b.earliest) })
		median.bounds = relayed[(len(relayed)-1)/2]
		median.reached = median.earliest
	}
	first := k.median.Swap(&median) == nil
	if first {
		close(k.checked)
	}
}
