package seeded

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/placement"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// probes is how many subjects are probed, which is enough to reach every shard on most days.
const probes = 8

// upsetFounding strikes the first site's founders in its first moments.
func (m *meddler) upsetFounding() {
	d, _ := m.day.diceOf(RoughFounding)
	for range d.between(1, 3) {
		time.Sleep(d.upTo(pick(d, 10*time.Millisecond, 100*time.Millisecond, 500*time.Millisecond)))
		victim := pick(d, m.founders()...)
		m.log.Info(string(RoughFounding), "server", victim.cfg.Name)
		if d.oneIn(3) {
			m.cutOneWay(context.Background(), d, victim, pick(d, m.founders()...), d.upTo(time.Second))
		} else {
			victim.reboot(pick(d, disks...))
		}
	}
}

func (m *meddler) founders() (founders []*machine) {
	for _, member := range m.machines[0].cfg.Servers {
		founders = append(founders, m.named(member.Name))
	}
	return founders
}

func (m *meddler) named(name string) *machine {
	return m.machines[slices.IndexFunc(m.machines, func(one *machine) bool { return one.cfg.Name == name })]
}

// forget takes more disks from the first site than a day may, once it has recovered and been
// audited. In that calm every replica has every step, so a copy of each is known to survive.
// It returns how the sites stand afterwards.
func (m *meddler) forget(ctx context.Context, endings []*ending) ([]*ending, error) {
	e := endings[0]
	f := &forgetting{meddler: m, at: m.cluster.Sites[0], saved: map[*tesselv1.SendRequest]*tesselv1.Receipt{}}
	if slices.ContainsFunc(e.machines, func(one *machine) bool { return one.scarred.Load() }) {
		return endings, nil
	}
	e.forgetful.Store(true)
	if m.day.has(LostDisks) {
		f.loseDisks(ctx, e.status)
		later, err := m.inspect(ctx, m.cluster)
		if err != nil {
			return nil, fmt.Errorf("after the loss of two disks: %w", err)
		}
		if err := errors.Join(f.demandSaved(ctx), f.demandHeads(ctx, e.subjects)); err != nil {
			return nil, fmt.Errorf("after the loss of two disks: %w", err)
		}
		endings = later
	}
	joined := func(host *tesselv1.HostStatus) bool {
		return host.Replicas > 0 && !slices.Contains(m.founders(), m.named(host.Name))
	}
	if m.day.has(LostFounders) && slices.ContainsFunc(endings[0].status.Hosts, joined) {
		return endings[1:], f.loseFounders(ctx)
	}
	if m.day.losesHistory() {
		return f.loseHistory(ctx, endings)
	}
	return endings, nil
}

// forgetting is the end of a day on which disks are lost.
type forgetting struct {
	*meddler
	at     *reach.Site
	rounds int
	// saved has the probes that were acknowledged. The meddler's mutex guards it.
	saved map[*tesselv1.SendRequest]*tesselv1.Receipt
}

// probe sends a step to each probed subject through one server, or all, and notes those that are saved within a time.
func (f *forgetting) probe(ctx context.Context, patience time.Duration, addresses ...string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c := connect(f.at, addresses)
	defer c.Close()
	f.rounds++
	var callers sync.WaitGroup
	defer callers.Wait()
	for i := range probes {
		request := probe(f.at.Name, i, fmt.Sprint("round", f.rounds))
		callers.Go(func() {
			if receipt, err := c.Send(ctx, request); err == nil {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.saved[request] = receipt
			}
		})
	}
}

// loseDisks has a shard repaired while one of its servers is down. That one comes back with its stale
// disk and the two others with forgetful ones, while the only current copy is away.
func (f *forgetting) loseDisks(ctx context.Context, status *tesselv1.SiteStatus) {
	d, _ := f.day.diceOf(LostDisks)
	shard := pick(d, status.Shards...)
	replicas := slices.Clone(shard.Replicas)
	d.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	stale, forgetful := f.named(replicas[0]), []*machine{f.named(replicas[1]), f.named(replicas[2])}
	current := stale
	spare := func(host *tesselv1.HostStatus) bool {
		return host.Class == tesselv1.HostClass_SERVER && host.State == tesselv1.ServerState_ACTIVE && !slices.Contains(replicas, host.Name)
	}
	if slices.ContainsFunc(status.Hosts, spare) {
		stale.Kill()
		repaired := f.awaitRepair(ctx, stale.cfg.Name)
		if repaired == nil {
			_ = stale.Start(scenario.DiskSame) // A machine in memory always starts.
			return
		}
		now := repaired.Shards[shard.Shard].Replicas
		current = f.named(now[slices.IndexFunc(now, func(name string) bool { return !slices.Contains(replicas, name) })])
	}
	f.probe(ctx, scenario.GiveUpAfter, f.at.Addresses...)
	time.Sleep(2 * catchUp)
	f.log.Info(string(LostDisks), "shard", shard.Shard, "stale", stale.cfg.Name, "forgetful", replicas[1:], "away", current.cfg.Name)
	for _, one := range append(forgetful, current) {
		one.Kill()
	}
	if stale != current {
		_ = stale.Start(scenario.DiskSame)
	}
	for _, one := range forgetful {
		time.Sleep(d.upTo(pick(d, time.Millisecond, 500*time.Millisecond)))
		_ = one.Start(pick(d, scenario.DiskEmpty, scenario.DiskEmpty, scenario.DiskOld))
	}
	f.probe(ctx, 3*time.Second+d.upTo(5*time.Second), f.at.Addresses...)
	_ = current.Start(scenario.DiskSame)
	f.acceptLoss(ctx)
}

// acceptLoss gives an operator's word to the groups that still wait once every server has had time to be heard.
func (f *forgetting) acceptLoss(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	for heard := time.Now().Add(5 * time.Second); syncx.Sleep(ctx, time.Second); {
		if _, err := healthOf(ctx, f.at); err == nil {
			return
		}
		if time.Now().After(heard) {
			answer, err := f.at.Client.Admin().AbandonServers(ctx, &tesselv1.AbandonRequest{Yes: true, OldDisks: !f.day.has(NoOverride)})
			f.log.Info("accepting the loss", "answer", answer, "error", err)
		}
	}
}

// awaitRepair returns nil unless every group comes to have three copies without a server.
func (f *forgetting) awaitRepair(ctx context.Context, gone string) *tesselv1.SiteStatus {
	ctx, cancel := context.WithTimeout(ctx, placement.RepairAfter+15*time.Second)
	defer cancel()
	unrepaired := func(group *tesselv1.ShardStatus) bool {
		return group.GetMoving() || group.GetCopies() < placement.Copies || slices.Contains(group.Replicas, gone)
	}
	// The history that waits is on the disk of the server that is gone.
	fetching := func(host *tesselv1.HostStatus) bool { return host.Repair.GetBytes() > host.Repair.GetWaitingBytes() }
	for syncx.Sleep(ctx, time.Second) {
		status, err := f.at.Client.Admin().GetSite(ctx, new(tesselv1.GetSiteRequest))
		if err == nil && !slices.ContainsFunc(append(status.Shards, status.Control), unrepaired) && !slices.ContainsFunc(status.Hosts, fetching) {
			return status
		}
	}
	return nil
}

func (m *meddler) entryAt(ctx context.Context, subject string, position uint64) (*tesselv1.JournalEntry, error) {
	page, err := m.cluster.Sites[0].API().ReadJournal(ctx, &tesselv1.ReadJournalRequest{Subject: subject, After: position - 1, Limit: 1, AnyHistory: true})
	if len(page.GetEntries()) == 0 {
		return nil, err
	}
	return page.Entries[0], nil
}

func (f *forgetting) demandSaved(ctx context.Context) error {
	for request, receipt := range f.saved {
		if found, err := f.entryAt(ctx, request.Subject, receipt.Position); found.GetEntry().GetRequest().GetId().GetName() != request.RequestId {
			return errors.Join(fmt.Errorf("position %d of %s is not the step %q that was saved there", receipt.Position, request.Subject, request.RequestId), err)
		}
	}
	return nil
}

func (f *forgetting) demandHeads(ctx context.Context, before []*tesselv1.Description) error {
	for _, subject := range before {
		if subject.Position == 0 {
			continue
		}
		if found, err := f.entryAt(ctx, subject.Subject, subject.Position); !slices.Equal(found.GetHash(), subject.Hash) {
			return errors.Join(fmt.Errorf("%s lacks the entry that it had at position %d", subject.Subject, subject.Position), err)
		}
	}
	return nil
}

// loseFounders may well lose shards for good, so it demands only that none of them starts afresh.
func (f *forgetting) loseFounders(ctx context.Context) error {
	d, _ := f.day.diceOf(LostFounders)
	f.probe(ctx, scenario.GiveUpAfter, f.at.Addresses...)
	time.Sleep(2 * catchUp)
	f.log.Info(string(LostFounders))
	var addresses []string
	for _, founder := range f.founders() {
		founder.Kill()
		addresses = append(addresses, founder.cfg.APIListen)
	}
	time.Sleep(d.upTo(pick(d, 100*time.Millisecond, 3*time.Second)))
	for _, founder := range f.founders() {
		_ = founder.Start(scenario.DiskEmpty) // A machine in memory always starts.
	}
	earlier := f.saved
	f.saved = map[*tesselv1.SendRequest]*tesselv1.Receipt{}
	f.probe(ctx, 5*time.Second, addresses...)
	for request, receipt := range f.saved {
		for before, had := range earlier {
			if before.Subject == request.Subject && had.Position >= receipt.Position {
				return fmt.Errorf("founders with empty disks saved a step at position %d of %s, whose journal had reached %d", receipt.Position, request.Subject, had.Position)
			}
		}
	}
	return nil
}
