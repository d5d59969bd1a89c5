package seeded

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

func (a *author) drawExpiry() {
	a.times(Expiry, 1, func() { a.day.KeepHistory = pick(a.dice, 4*time.Second, 8*time.Second) })
}

// frozenFor is the most by which a leader's clocks may have stood still when it dated a seal.
// They are right again after a thaw, so that is the longest time throughout which some server is paused.
func frozenFor(plan *scenario.Plan) (longest time.Duration) {
	var from, until time.Duration
	for _, hit := range slices.SortedFunc(slices.Values(plan.Hits), func(a, b scenario.Hit) int { return cmp.Compare(a.At, b.At) }) {
		if hit.Fault.Verb != scenario.Pause || len(hit.Members.Servers)+len(hit.Members.Subjects) == 0 { // A subject stands for its host.
			continue
		}
		if hit.At > until {
			from = hit.At
		}
		until = max(until, hit.Until)
		longest = max(longest, until-from)
	}
	return longest
}

// recall is nil on a day without expiry.
func (f *fleet) recall() reach.Recall {
	if f.scribe == nil {
		return nil
	}
	return f.scribe.recall
}

// confirmPeriod has an operator ask each site until it has taken that. 0 stops expiry.
func (m *meddler) confirmPeriod(ctx context.Context, period time.Duration) error {
	return reach.Each(ctx, len(m.sites), m.cluster.Sites, func(ctx context.Context, _ int, at *reach.Site) error {
		return syncx.Insist(ctx, lookEvery, func() error {
			_, err := at.Client.Admin().ConfirmExpiry(ctx, &tesselv1.ConfirmExpiryRequest{PeriodMs: uint64(period.Milliseconds())})
			return err
		})
	})
}

// demandAllExpired waits until nothing is left of the entries that were described, and compares each state with a replay of them all.
// It then stops expiry, since whatever ends the day sends its requests again after longer than the period.
func (m *meddler) demandAllExpired(ctx context.Context, endings []*ending) error {
	if !m.day.has(Expiry) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	if m.day.has(Upgrade) {
		m.finish(ctx)
	}
	if err := m.confirmPeriod(ctx, m.day.setting()); err != nil {
		return fmt.Errorf("confirming the period: %w", err)
	}
	for i, e := range endings {
		at := m.cluster.Sites[i]
		standing, err := at.Client.Admin().GetExpiry(ctx, new(tesselv1.GetExpiryRequest))
		if err == nil {
			err = syncx.Insist(ctx, time.Second, func() error {
				if now, err := at.Client.Admin().GetExpiry(ctx, new(tesselv1.GetExpiryRequest)); err == nil {
					standing = now
				}
				return errors.Join(e.checkExpired(ctx, at), m.checkNoFiles(ctx, e, standing))
			})
		}
		if err != nil {
			return fmt.Errorf("the history of %s has not expired: %w; %v", e.name, err, standing)
		}
		if err := m.checkOldestBackup(ctx, e); err != nil {
			return fmt.Errorf("the oldest backup of %s: %w", e.name, err)
		}
		for _, subject := range e.subjects {
			if err := checkBeginning(ctx, at, subject); err != nil {
				return fmt.Errorf("once the entries of %s have expired: %w", subject.Subject, err)
			}
		}
	}
	return m.confirmPeriod(ctx, 0)
}

func (e *ending) checkExpired(ctx context.Context, at *reach.Site) error {
	for _, subject := range e.subjects {
		now, err := at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: subject.Subject})
		if err != nil {
			return err
		}
		if after := now.HistoryBegins.GetAfter(); after < subject.Position {
			return fmt.Errorf("%s still has the entries after %d of %d", subject.Subject, after, subject.Position)
		}
	}
	return nil
}

// checkNoFiles looks for segments below a floor, on the disks and in an archive that no backup needs.
func (m *meddler) checkNoFiles(ctx context.Context, e *ending, standing *tesselv1.Expiry) (err error) {
	check := func(where, name string) {
		if info, ok := segment.ParseName(name); ok && !info.OfKeys() && info.Through <= standing.Shards[info.Shard].ExpiredEntries {
			err = fmt.Errorf("%s still has %v", where, info)
		}
	}
	for _, one := range e.machines {
		var names []string
		_ = one.locked(func() {
			if one.life != nil {
				names, _ = one.life.memory.List(segmentDir) // A worker has none.
			}
		})
		for _, name := range names {
			check(one.cfg.Name, name)
		}
	}
	for shard := 0; shard < m.day.Shards && !m.day.ContinuousBackup; shard++ {
		for object, unlisted := range m.archive.List(ctx, archiver.Segments{Site: e.name}.Folder(uint32(shard))) {
			err = cmp.Or(err, unlisted)
			check("the archive", object.Name)
		}
	}
	return err
}

// checkOldestBackup waits for a sweep of the archive, which must leave that whole for as long as it is listed.
func (m *meddler) checkOldestBackup(ctx context.Context, e *ending) error {
	if !m.day.ContinuousBackup || m.objectLost.Load() {
		return nil
	}
	syncx.Sleep(ctx, 2*time.Second)
	catalog := m.catalog(e.site)
	before, err := catalog.List(ctx)
	if err != nil {
		return err
	}
	oldest := before.Backups[0].Name
	_, unsound := verifyBackup(ctx, catalog, oldest)
	after, err := catalog.List(ctx)
	if err == nil && after.Backups[0].Name == oldest {
		return unsound
	}
	return err
}

func checkBeginning(ctx context.Context, at *reach.Site, subject *tesselv1.Description) error {
	request := &tesselv1.ReadJournalRequest{Subject: subject.Subject, FromSnapshot: true}
	page, err := at.Client.API().ReadJournal(ctx, request)
	switch {
	case subject.Position == 0 || subject.Retired && refusal.Is(err, refusal.Expired):
		return nil
	case err != nil:
		return err
	case subject.Retired || page.Snapshot == nil:
		return fmt.Errorf("it is %v that it has retired, and its state is %v", subject.Retired, page.Snapshot)
	}
	var tally record.Tally
	for request.FromSnapshot = false; request.After < page.Snapshot.Position; {
		some, err := at.API().ReadJournal(ctx, request)
		if err != nil {
			return err
		}
		for _, linked := range some.Entries[:min(uint64(len(some.Entries)), page.Snapshot.Position-request.After)] {
			for _, event := range linked.Entry.Events {
				tally.Add(event.Data)
			}
			request.After, request.AfterHash = linked.Entry.Position, linked.Hash
		}
	}
	if !bytes.Contains(page.Snapshot.Data, tally.Reply()) {
		return fmt.Errorf("its state at %d is %.40x, and a replay gives %x", page.Snapshot.Position, page.Snapshot.Data, tally.Reply())
	}
	return nil
}

// setting is the servers' keep_history.
func (d *Day) setting() time.Duration { return d.KeepHistory - d.ExpiresEarlyBy }
