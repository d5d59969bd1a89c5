package seeded

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
	"github.com/tessel-freight/tessel/internal/storage/backup"
	"github.com/tessel-freight/tessel/internal/storage/store"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// drawArchive has the archive misbehave. Objects are lost only on days when the servers keep their copies.
func (a *author) drawArchive() {
	a.times(Archive, 1, func() {
		a.day.LocalHistory, a.day.ContinuousBackup = pick[int64](a.dice, 0, 1, 1, 64<<10), a.oneIn(2)
		for range a.between(1, 4) {
			a.meddle(ArchiveTrouble, a.upTo(a.duration), a.lasting())
		}
		for n := a.between(1, 3); n > 0 && a.day.LocalHistory == 0; n-- {
			a.meddle(ArchiveLoss, a.upTo(a.duration), 0)
		}
	})
}

func (f *fleet) giveArchive(cfg *node.Config) {
	if f.day.has(Archive) {
		cfg.Archive, cfg.LocalHistoryBytes, cfg.ContinuousBackup = f.archive, f.day.LocalHistory, f.day.ContinuousBackup
	}
}

func (m *meddler) troubleArchive(ctx context.Context, d dice) {
	faults := pick(d, fault.ArchiveFaults{Fail: 1}, fault.ArchiveFaults{Delay: d.upTo(2 * time.Second)}, fault.ArchiveFaults{Fail: 0.3}, fault.ArchiveFaults{Spoil: 0.5})
	m.log.Info(string(ArchiveTrouble), "faults", faults)
	m.archive.Set(faults)
	<-ctx.Done()
	m.archive.Set(fault.ArchiveFaults{})
}

// loseObject deletes or damages a segment's object while every replica has a copy, so the site can bear it.
func (m *meddler) loseObject(ctx context.Context, d dice, s *site) {
	folder := archiver.Segments{Site: s.name}.Folder(uint32(d.IntN(m.day.Shards)))
	var objects []archive.Object
	for object, err := range m.archive.List(ctx, folder) {
		if err == nil {
			objects = append(objects, object)
		}
	}
	if len(objects) == 0 {
		return
	}
	object := pick(d, objects...)
	name := folder + "/" + object.Name
	m.log.Info(string(ArchiveLoss), "object", name)
	m.objectLost.Store(true)
	if d.oneIn(2) {
		_ = m.archive.Delete(ctx, name) // It may be in other trouble.
	} else {
		_ = m.archive.Put(ctx, name, archive.Bytes(make([]byte, object.Size)))
	}
}

// readsArchive lets a stopped server's store read what it had dropped.
func (m *machine) readsArchive(stored *store.Store) {
	if m.cfg.Archive != nil {
		stored.SetSources(func(segment.Info) []segment.Source {
			return []segment.Source{archiver.Segments{Store: m.cfg.Archive, Site: m.site.name}}
		})
	}
}

// demandBackups waits until each site's continuous backup holds all that was described, with every hash chain whole.
func (m *meddler) demandBackups(ctx context.Context, endings []*ending) error {
	// The scrub may take longer than that to find a lost object.
	if !m.day.has(Archive) || !m.day.ContinuousBackup || m.objectLost.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, backup.MostLoss)
	defer cancel()
	for i, e := range endings {
		if err := syncx.Insist(ctx, 3*time.Second, func() error { return m.checkBackup(ctx, e, m.cluster.Sites[i]) }); err != nil {
			return fmt.Errorf("the continuous backup of %s: %w", e.name, err)
		}
	}
	return nil
}

func (f *fleet) catalog(s *site) backup.Catalog {
	return backup.Catalog{Store: f.archive, Cluster: s.machines[0].cfg.Cluster, Site: s.name}
}

func (m *meddler) checkBackup(ctx context.Context, e *ending, at *reach.Site) error {
	found, err := verifyBackup(ctx, m.catalog(e.site), "")
	if err != nil {
		return err
	}
	var described uint64
	for _, subject := range e.subjects {
		described += subject.Position
		if m.day.has(Expiry) { // The backup may lack what has expired by now, and nothing else.
			now, err := at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: subject.Subject})
			if err != nil {
				return err
			}
			described -= min(now.HistoryBegins.GetAfter(), subject.Position)
		}
	}
	if found.Entries < described {
		return fmt.Errorf("it has %d of %d entries", found.Entries, described)
	}
	return nil
}

// verifyBackup fails unless it is whole. No name means the newest.
func verifyBackup(ctx context.Context, catalog backup.Catalog, name string) (*pb.BackupSummary, error) {
	from, err := catalog.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer from.Close()
	scratch, err := store.Open(store.Config{FS: vfs.NewMem(), Dir: storeDir, Site: catalog.Site})
	if err != nil {
		return nil, err
	}
	if err = errors.Join(from.Verify(ctx, scratch), scratch.Close()); err == nil && from.Summary.MissingSegments > 0 {
		err = fmt.Errorf("the backup lacks %v", from.Summary.MissingObjects)
	}
	return from.Summary, err
}
