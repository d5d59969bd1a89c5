package seeded

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/wait"
)

// MischiefKind names a fault that a scenario file cannot express.
type MischiefKind string

// The kinds.
const (
	// OneWayCut loses what a process sends, or what it is sent, or one direction of one link.
	OneWayCut MischiefKind = "one-way cut"
	// SlowLink delays one direction of one link, so that other traffic overtakes it.
	SlowLink MischiefKind = "slow link"
	// Move pins a subject to any host, even of another site, and later unpins it.
	Move MischiefKind = "move"
	// Restart has a process hand its work over, and then restarts it, ready or not.
	Restart MischiefKind = "restart"
	// Join installs the joiners.
	Join MischiefKind = "join"
	// Remove takes a founder out of the first site.
	Remove MischiefKind = "remove"
)

// meddler makes a day's mischief.
type meddler struct {
	*fleet
	cluster *reach.Cluster
	// leaving is the server whose removal was asked for, if any.
	leaving *machine
}

// meddle starts at time 0, and returns when the day is over.
func (m *meddler) meddle(ctx context.Context, cluster *reach.Cluster) {
	m.cluster = cluster
	start := cluster.Now()
	ctx, cancel := context.WithTimeout(ctx, m.plan.Duration)
	defer cancel()
	var busy sync.WaitGroup
	defer busy.Wait()
	for i, s := range m.sites {
		busy.Go(func() { s.watchRepairs(ctx, cluster.Sites[i]) })
	}
	for _, mischief := range m.day.Mischief {
		if cluster.SleepUntil(ctx, start.Add(mischief.At)) {
			busy.Go(func() { m.make(ctx, mischief) })
		}
	}
}

func (m *meddler) make(day context.Context, mischief Mischief) {
	ctx, cancel := context.WithTimeout(day, mischief.For)
	defer cancel()
	d := newDice(mischief.Dice, 0)
	one, other := pick(d, m.machines...), pick(d, m.machines...)
	from, to := one.cfg.Name, other.cfg.Name
	say := func(args ...any) { m.log.Info(string(mischief.Kind), append(args, "for", mischief.For)...) }
	switch mischief.Kind {
	case OneWayCut:
		link := pick(d, [2]string{from, to}, [2]string{from, fault.Anyone}, [2]string{fault.Anyone, to})
		say("from", link[0], "to", link[1])
		m.network.Cut(link[0], link[1])
		<-ctx.Done()
		m.network.Heal(link[0], link[1])
	case SlowLink:
		other, delay := pick(d, one.site.machines...), d.upTo(400*time.Millisecond)
		say("from", from, "to", other.cfg.Name, "by", delay)
		m.network.SetDelay(from, other.cfg.Name, delay)
		<-ctx.Done()
		m.network.SetDelay(from, other.cfg.Name, 0)
	case Move:
		subject := pick(d, m.plan.Groups[pick(d, "hot", "subjects")].Subjects...)
		if other.site.name != m.cluster.Home(subject).Name {
			to = other.site.name + "." + to
		}
		say("subject", m.cluster.IDs[subject], "to", to)
		m.move(ctx, subject, to)
		wait.Sleep(day, mischief.For)
		if d.oneIn(2) {
			m.move(day, subject, "")
		}
	case Restart:
		say("server", from)
		one.restart(ctx)
	case Join:
		say()
		for _, number := range m.plan.Groups[joiners].Servers {
			m.machines[number].setInstalled(true)
		}
	case Remove:
		founder := pick(d, m.machines[0].cfg.Servers...).Name
		say("server", founder)
		m.leaving = m.machines[slices.IndexFunc(m.machines, func(it *machine) bool { return it.cfg.Name == founder })]
		_ = remove(day, m.cluster.Sites[0], m.leaving) // The inspection sees it through.
	}
}

// move asks once. Amid faults a refusal is a right answer.
func (m *meddler) move(ctx context.Context, subject uint32, to string) {
	_, _ = m.cluster.Home(subject).Client.Admin().MoveSubject(ctx, &tesselv1.MoveSubjectRequest{Subject: m.cluster.IDs[subject], To: to, By: "mischief"})
}
