package backup

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard/replica"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archiver"
)

// Old disks would repeat lost actions and give old answers. So when all of a shard's replicas have restarted,
// its leader does nothing until it has compared itself with the last cut, or has found the archive to be away.

const (
	// startCheckTime is how long after its start a server waits for its archive. It outlasts a call that falls silent.
	startCheckTime = 20 * time.Second
	// A disk that was in use within a cut's time of the start cannot have been put back since, so its server waits only for briefCheckTime.
	briefCheckTime = time.Second
	noteRunEvery   = time.Second
)

// RunNote is a disk's note of when its server last took part in a running site. It is only a hint.
type RunNote interface {
	LastRan() time.Time
	NoteRunning(time.Time)
}

// CheckStart comes before the server's shards start, and returns their replica.Outside.CheckStart.
func (s *Service) CheckStart(note RunNote) func(context.Context, *replica.Replica) bool {
	patience := startCheckTime
	if away := time.Since(note.LastRan()); away >= 0 && away < cutEvery {
		patience = briefCheckTime
	}
	s.tasks.Go(func(ctx context.Context) { s.noteRunning(ctx, note) })
	site := s.Map()
	if site.GetDrill() || site.Active() < version.NotesOrigins {
		return nil
	}
	var cut *pb.Cut
	asked, unmarked := make(chan struct{}), make(chan struct{})
	s.tasks.Go(func(ctx context.Context) {
		defer close(asked)
		cut = s.readLatestCut(ctx, site.SiteId, patience, sync.OnceFunc(func() { close(unmarked) }))
	})
	return func(ctx context.Context, r *replica.Replica) bool {
		// A new archive has no mark until the first shard's leader makes it, so that one must not wait for it.
		var isNew chan struct{}
		if marked, err := r.State().ArchiveMarked(site.SiteId); r.Shard() == 0 && err == nil && !marked {
			isNew = unmarked
		}
		select {
		case <-isNew:
			return true
		case <-asked:
		case <-ctx.Done():
			return false
		}
		if int(r.Shard()) >= len(cut.GetShards()) || !isBehind(standingOf(r), r.Timeline(), cut, r.Shard()) {
			return true
		}
		// A leader that has been replaced meanwhile is behind too.
		return r.Raft().Barrier(ctx) == nil && !s.haltsIfShardIsBehind(standingOf(r), r.Timeline(), cut, r.Shard())
	}
}

func standingOf(r *replica.Replica) *pb.ShardReport {
	return &pb.ShardReport{Index: r.State().Mark().Index, Entries: r.State().Count()}
}

// readLatestCut returns nil if there is none, or the archive is away.
func (s *Service) readLatestCut(ctx context.Context, siteID uint64, patience time.Duration, lacksMark func()) *pb.Cut {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer time.AfterFunc(2*briefCheckTime, func() {
		s.Log.Warn("the archive is slow, so shards whose servers have all restarted wait to be compared with the continuous backup", "at_most", patience)
	}).Stop()
	for {
		last, err := s.catalog().load(asking, latestCut(siteID))
		if err == nil || archive.IsBad(err) || ctx.Err() != nil {
			return last.GetCut()
		}
		if strings.Contains(err.Error(), archiver.Unmarked) {
			lacksMark()
		}
		if !syncx.Sleep(asking, retryPause) {
			s.Log.Warn("the archive does not answer, so the disks are compared with the continuous backup only once it does", "error", err)
			return nil
		}
	}
}

// noteRunning begins once a shard has passed the check, or a server that was stopped meanwhile would be spared it.
func (s *Service) noteRunning(ctx context.Context, note RunNote) {
	for resumed := false; syncx.Sleep(ctx, noteRunEvery); {
		for shard := range uint32(s.Shards) {
			r := s.Replicas.Get(shard)
			if r != nil {
				if resumed = r.Resumed(); !resumed {
					break
				}
			}
		}
		if resumed {
			note.NoteRunning(time.Now())
		}
	}
}
