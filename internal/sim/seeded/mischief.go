package seeded

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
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
	// Ambush waits until some process logs a line, as in an election or a change
	// of members, and then cuts that process off, or restarts it or others on any disk.
	Ambush MischiefKind = "ambush"
	// FullDisk leaves a server little room, or none.
	FullDisk MischiefKind = "full disk"
	// Damage restarts a server with one of its files or folders garbled or gone.
	Damage MischiefKind = "damage"
	// Overrule cancels what a subject owes, or rules on what is in doubt.
	Overrule MischiefKind = "overrule"
	// Join installs a joiner.
	Join MischiefKind = "join"
	// Remove takes a server out of its site, and stops it for good.
	Remove MischiefKind = "remove"
	// Dither begins a removal, and calls it off.
	Dither MischiefKind = "dither"
	// LongCut parts a server from all others, while callers give it requests that have a short time to live.
	LongCut MischiefKind = "long cut"
	// LateCall gives an operator's decision to a server that is cut off, and then the opposite to another.
	LateCall MischiefKind = "late call"
	// ArchiveTrouble makes the archive slow or unreachable, or has it fail calls or spoil writes.
	ArchiveTrouble MischiefKind = "archive trouble"
	// ArchiveLoss deletes or damages one of its objects.
	ArchiveLoss MischiefKind = "archive loss"
	// Finish keeps asking to finish each site's upgrade.
	Finish MischiefKind = "finish"
	// BadSector restarts a server with a file that cannot be read in one place.
	BadSector MischiefKind = "bad sector"
)

const operator = record.Canceller

// meddler makes a day's mischief.
type meddler struct {
	*fleet
	cluster *reach.Cluster
	joined  atomic.Int32
	// objectLost says that the archive has lost something.
	objectLost atomic.Bool
	// decisions has every call by which an operator changed a server's state or a subject's pin.
	decisions ledger
	// errands is what went wrong with those.
	errands error
	// unmended is the same for the mishaps.
	unmended error
	// misplaced is how the rule for rooms was broken, once the day is over.
	misplaced error

	mu sync.Mutex
	// stale has the requests that must never run.
	stale []staleRequest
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
		busy.Go(func() { s.watchClocks(ctx) })
	}
	if m.day.retires() {
		busy.Go(func() { m.errands = m.runErrands(ctx) })
	}
	if m.day.has(Rooms) {
		busy.Go(func() { m.misplaced = watchRooms(ctx, cluster.Sites[0]) })
	}
	if m.day.has(Stops) {
		busy.Go(func() { m.cancelHauls(ctx) })
	}
	if m.day.mends() {
		busy.Go(func() { m.unmended = m.mendMishaps(ctx) })
	}
	if m.day.has(Expiry) {
		busy.Go(func() { _ = m.confirmPeriod(ctx, m.day.setting()) }) // It is asked again after the day.
	}
	if m.day.has(OldKeys) {
		busy.Go(func() { m.bookBerths(ctx) })
	}
	for _, mischief := range m.day.Mischief {
		if cluster.SleepUntil(ctx, start.Add(mischief.At)) {
			busy.Go(func() { m.strike(ctx, mischief) })
		}
	}
}

func (m *meddler) strike(day context.Context, mischief Mischief) {
	ctx, cancel := context.WithTimeout(day, mischief.For)
	defer cancel()
	d := newDice(mischief.Dice, 0)
	one, other := pick(d, m.machines...), pick(d, m.machines...)
	from := one.cfg.Name
	say := func(args ...any) { m.log.Info(string(mischief.Kind), append(args, "for", mischief.For)...) }
	switch mischief.Kind {
	case OneWayCut:
		m.cutOneWay(day, d, one, other, mischief.For)
	case SlowLink:
		other, delay := pick(d, one.site.machines...), d.upTo(400*time.Millisecond)
		say("from", from, "to", other.cfg.Name, "by", delay)
		m.network.SetDelay(from, other.cfg.Name, delay)
		<-ctx.Done()
		m.network.SetDelay(from, other.cfg.Name, 0)
	case Move:
		m.pin(day, d, m.callersOf(one), other, mischief.For)
	case Restart:
		say("server", from)
		one.restart(ctx)
	case Ambush:
		m.ambush(day, d, mischief.For)
	case FullDisk:
		free := pick[uint64](d, 0, 1<<20)
		say("server", from, "free", free)
		defer one.fill(free)()
		<-ctx.Done()
	case Damage:
		say("server", from)
		one.reboot(diskDamaged)
	case Overrule:
		m.overrule(day, d)
	case Join:
		say()
		m.join()
	case Remove:
		say("server", from)
		one.remove(day, m.adminOf(one))
	case Dither:
		say("server", from)
		one.remove(ctx, m.adminOf(one))
		_, _ = m.adminOf(one).UndrainServer(day, one.request()) // If not, the removal goes ahead.
	case LongCut:
		m.cutLong(day, d, one, mischief.For)
	case LateCall:
		m.callLate(day, d, one, mischief.For)
	case ArchiveTrouble:
		m.troubleArchive(ctx, d)
	case ArchiveLoss:
		m.loseObject(day, d, one.site)
	case Finish:
		say()
		m.finish(ctx)
	case BadSector:
		say("server", from)
		one.reboot(diskUnreadable)
	}
}

func (m *meddler) finish(ctx context.Context) {
	for _, site := range m.cluster.Sites {
		for decided := false; !decided && syncx.Sleep(ctx, 200*time.Millisecond); {
			_, err := site.Client.Admin().FinishUpgrade(ctx, new(tesselv1.FinishUpgradeRequest))
			decided = err == nil
		}
	}
}

// pin moves some subject to a host, and may unpin it later.
func (m *meddler) pin(day context.Context, d dice, via *reach.Site, host *machine, lasts time.Duration) {
	ctx, cancel := context.WithTimeout(day, lasts)
	defer cancel()
	subject, to := pick(d, m.plan.Groups[pick(d, "hot", "subjects")].Subjects...), host.cfg.Name
	if host.site.name != m.cluster.Home(subject).Name {
		to = host.site.name + "." + to
	}
	m.log.Info(string(Move), "subject", m.cluster.IDs[subject], "to", to, "for", lasts)
	m.move(ctx, via, subject, to)
	syncx.Sleep(day, lasts)
	if d.oneIn(2) {
		m.move(day, via, subject, "")
	}
}

func (m *meddler) cutOneWay(ctx context.Context, d dice, victim, other *machine, lasts time.Duration) {
	from, to := victim.cfg.Name, pick(d, other.cfg.Name, fault.Anyone, fault.Anyone)
	if d.oneIn(2) {
		from, to = to, from
	}
	m.log.Info(string(OneWayCut), "from", from, "to", to, "for", lasts)
	m.network.Cut(from, to)
	syncx.Sleep(ctx, lasts)
	m.network.Heal(from, to)
}

func (m *meddler) callersOf(server *machine) *reach.Site {
	return m.cluster.Sites[slices.Index(m.sites, server.site)]
}

func (m *meddler) adminOf(server *machine) tesselv1.AdminClient {
	return m.decisions.watch(m.callersOf(server).Client)
}

func (m *meddler) join() {
	if next := int(m.joined.Add(1)) - 1; next < len(m.plan.Groups[joiners].Servers) {
		m.machines[m.plan.Groups[joiners].Servers[next]].setInstalled(true)
	}
}

func (m *meddler) ambush(ctx context.Context, d dice, lasts time.Duration) {
	var speaker *machine
	topic := m.spoke[d.IntN(topics)]
	for range d.between(1, 3) {
		select {
		case <-ctx.Done():
			return
		case speaker = <-topic:
		}
	}
	time.Sleep(pick(d, 0, m.day.Flush, m.day.Flush+m.day.Latency, 4*m.day.Flush))
	all := speaker.site.machines
	victims := pick(d, []*machine{speaker}, []*machine{speaker}, []*machine{pick(d, all...)}, []*machine{speaker, pick(d, all...)}, all)
	m.log.Info(string(Ambush), "speaker", speaker.cfg.Name)
	if d.oneIn(3) {
		m.cutOneWay(ctx, d, speaker, pick(d, all...), lasts)
		return
	}
	for _, victim := range victims {
		victim.reboot(pick(d, disks...))
	}
}

// overrule takes any answer, as move does.
func (m *meddler) overrule(ctx context.Context, d dice) {
	subject := pick(d, m.plan.Groups["hot"].Subjects...)
	api, id := m.cluster.Home(subject).Client.API(), m.cluster.IDs[subject]
	described, _ := api.Describe(ctx, &tesselv1.DescribeRequest{Subject: id})
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, owed := range described.GetOwes() {
		ruling := pick(d, tesselv1.CommitmentState_FULFILLED, tesselv1.CommitmentState_CANCELLED)
		asking.Go(func() {
			if owed.State == tesselv1.CommitmentState_IN_DOUBT {
				_, _ = api.ResolveCommitment(ctx, &tesselv1.ResolveCommitmentRequest{
					Subject: id, Id: owed.Id, State: ruling, By: operator, Reason: "a guess", IdempotencyKey: owed.IdempotencyKey, ReleasedAt: owed.Release.GetPosition(),
				})
			} else {
				_, _ = api.CancelCommitment(ctx, &tesselv1.CancelCommitmentRequest{Subject: id, Id: owed.Id, By: operator, Reason: "a whim"})
			}
		})
	}
}

// move asks once. Amid faults a refusal is a right answer.
func (m *meddler) move(ctx context.Context, via *reach.Site, subject uint32, to string) {
	_, _ = m.decisions.watch(via.Client).MoveSubject(ctx, &tesselv1.MoveSubjectRequest{Subject: m.cluster.IDs[subject], To: to, By: operator})
}
