package seeded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/storage/backup"
)

// restoring is the end of a day on which the first site is lost under load, and comes back from backups.
type restoring struct {
	*lifting
	// subjects are the site's own.
	subjects []string
	backups  []*taken
	// now is the history that the site has.
	now history
}

// taken is a backup, with the least that it must hold.
type taken struct {
	standing
	open func(context.Context) (*backup.Reader, error)
	// continuous says that it is the last cut of the site that runs now.
	continuous bool
}

// loseSite returns how the sites stand afterwards.
func (a *lifting) loseSite(ctx context.Context, before *ending) ([]*ending, error) {
	r := &restoring{lifting: a}
	r.dice, _ = r.day.diceOf(Restore)
	for _, d := range before.subjects {
		r.subjects = append(r.subjects, d.Subject)
	}
	for number := range lifters {
		r.subjects = append(r.subjects, r.lifter(number))
	}
	r.vary = r.varyJob
	defer func() { r.vary = nil }()
	reporting, stop := context.WithCancel(ctx)
	defer stop()
	r.callers.Go(func() { r.reportHauls(reporting) })
	for range r.between(1, 3) {
		if err := r.loseOnce(ctx); err != nil {
			return nil, err
		}
	}
	stop()
	if err := errors.Join(r.demandLiftedOnce(ctx), r.demandHistory(ctx)); err != nil {
		return nil, err
	}
	return r.inspect(ctx, r.cluster)
}

func (r *restoring) varyJob(j *job) {
	if r.oneIn(3) {
		j.Key = fmt.Sprint("box", r.IntN(4+len(r.sent)/4))
	}
	j.Long = r.oneIn(3) && !r.day.has(Upgrade)
	for i := range j.Hops {
		if j.Hops[i].To != "" {
			j.Hops[i].To = lifterAt(pick(r.dice, r.cluster.Sites...), r.IntN(lifters))
		}
	}
}

// reportHauls has the crane report on each long job, up to 2 s after it began.
func (r *restoring) reportHauls(ctx context.Context) {
	for seen := 0; syncx.Sleep(ctx, 2*time.Second); {
		for _, call := range r.lifts.made()[seen:] {
			if seen++; call.Token != "" {
				r.callers.Go(func() { _, _ = r.homeOf(call.Subject).Client.ReportDone(ctx, call.Token, nil) }) // Its release may have been lost.
			}
		}
	}
}

func (r *restoring) loseOnce(ctx context.Context) error {
	r.work(ctx, r.upTo(4*time.Second))
	r.perhapsCutCarrier()
	if len(r.backups) == 0 || !r.oneIn(3) {
		if err := r.backUp(ctx); err != nil {
			return fmt.Errorf("taking a backup: %w", err)
		}
	}
	r.lifts.setAway(false)
	r.work(ctx, r.upTo(3*time.Second))
	r.perhapsCutCarrier()
	r.work(ctx, r.upTo(2*time.Second))

	from := r.backups[len(r.backups)-1]
	if !from.continuous && r.oneIn(2) {
		from = pick(r.dice, r.backups...)
	}
	r.log.Info(string(Restore), "backup", slices.Index(r.backups, from)+1, "of", len(r.backups), "continuous", from.continuous, "receipts", len(from.receipts))
	if err := r.replaceSite(ctx, from); err != nil {
		return err
	}
	r.work(ctx, r.upTo(5*time.Second))
	r.network.HealAll()
	r.work(ctx, r.upTo(2*time.Second))
	r.lifts.setAway(false)
	if err := errors.Join(r.insist(ctx, r.demandRecovered), r.insist(ctx, r.closeLoss)); err != nil {
		return err
	}
	return r.demandHeads(ctx, from.heads)
}

func (r *restoring) perhapsCutCarrier() {
	if r.oneIn(3) {
		r.network.CutBoth(carrier, fault.Anyone)
	}
}

// backUp takes a backup of any sort that the site can, while the load goes on and a server may crash.
func (r *restoring) backUp(ctx context.Context) (err error) {
	b, ways := new(taken), []func(context.Context, *taken) error{r.toFile}
	if b.standing, err = r.stand(ctx); err != nil {
		return err
	}
	// The scrub may not have found a lost object yet.
	if r.day.has(Archive) && !r.objectLost.Load() {
		if ways = append(ways, r.toArchive); r.day.ContinuousBackup {
			ways = append(ways, r.awaitCut, r.awaitCut)
		}
	}
	take, done := pick(r.dice, ways...), make(chan error, 1)
	r.callers.Go(func() { done <- r.insist(ctx, func(ctx context.Context) error { return take(ctx, b) }) })
	if r.oneIn(3) {
		time.Sleep(r.upTo(100 * time.Millisecond))
		pick(r.dice, r.sites[0].machines...).reboot(scenario.DiskSynced)
	}
	for len(done) == 0 {
		r.work(ctx, lookEvery)
	}
	r.backups = append(r.backups, b)
	return <-done
}

func (r *restoring) toFile(ctx context.Context, b *taken) error {
	var file bytes.Buffer
	b.open = func(ctx context.Context) (*backup.Reader, error) {
		return backup.Open(ctx, bytes.NewReader(file.Bytes()))
	}
	_, err := backup.Download(ctx, r.at.Client.Admin(), time.Minute, 0, &file)
	return err
}

func (r *restoring) toArchive(ctx context.Context, b *taken) error {
	summary, err := backup.TakeToArchive(ctx, r.at.Client.Admin(), time.Minute, 0)
	b.open = func(ctx context.Context) (*backup.Reader, error) {
		return r.catalog(r.sites[0]).Open(ctx, summary.Name)
	}
	return err
}

// awaitCut waits for the continuous backup to pass this moment. A restore takes its last cut, and any later one the same.
func (r *restoring) awaitCut(ctx context.Context, b *taken) error {
	const longestCut = 5 * time.Second
	catalog, passed := r.catalog(r.sites[0]), time.Now().Add(longestCut)
	var last *pb.BackupSummary
	findLast := func(ctx context.Context) error {
		list, err := catalog.List(ctx)
		if all := list.GetBackups(); len(all) > 0 {
			last = all[len(all)-1]
		}
		if err == nil && last.GetTaken().AsTime().Before(passed) {
			return fmt.Errorf("the continuous backup is behind: %v", list)
		}
		return err
	}
	b.continuous = true
	b.open = func(ctx context.Context) (*backup.Reader, error) {
		if b.continuous {
			if err := findLast(ctx); err != nil {
				return nil, err
			}
		}
		b.continuous = false
		return catalog.Open(ctx, last.Name)
	}
	return syncx.Insist(ctx, time.Second, func() error { return findLast(ctx) })
}

// replaceSite cuts the site's power, and starts it on empty disks, to one of which a backup is restored.
func (r *restoring) replaceSite(ctx context.Context, b *taken) error {
	machines := slices.Clone(r.sites[0].machines)
	for _, m := range machines {
		m.Kill()
		_ = m.locked(func() { clear(m.disks) })
	}
	r.work(ctx, r.upTo(2*time.Second))
	from, err := b.open(ctx)
	if err != nil {
		return err
	}
	defer from.Close()
	if err := pick(r.dice, r.founders()...).fillFrom(ctx, from); err != nil {
		return err
	}
	if err := r.beginHistory(b.standing, from.Summary.EpochFloor); err != nil {
		return err
	}
	for _, founder := range r.founders() {
		founder.setInstalled(true)
	}
	r.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	for _, m := range machines {
		time.Sleep(r.upTo(pick(r.dice, time.Millisecond, 500*time.Millisecond)))
		_ = m.Start(scenario.DiskSynced) // A machine in memory always starts.
	}
	if r.oneIn(3) {
		time.Sleep(r.upTo(2 * time.Second))
		pick(r.dice, machines...).reboot(scenario.DiskSynced)
	}
	return nil
}

// fillFrom restores a backup to the disk of a machine that is off, and keeps only what was flushed.
func (m *machine) fillFrom(ctx context.Context, from *backup.Reader) error {
	cfg, disk := m.cfg, vfs.NewCrashableMem()
	cfg.Env, cfg.Log = env.Env{Machine: cfg.Name, Hardware: cfg.Name, FS: disk, Net: m.network.Boot(cfg.Name), Clock: fault.NewFakeClock()}, m.log.With("server", cfg.Name)
	if err := node.Restore(ctx, cfg, from, node.Restoring{Replaces: true, BringsBack: from.Removed}); err != nil {
		return err
	}
	_ = m.locked(func() { m.disks[scenario.DiskSynced] = m.copyOf(disk, 0) })
	return backup.CheckReplay(from.Summary)
}
