package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Disks that all go back look like a power cut. Copies of their files need not: those count as emptied until they have caught up, but keep their data.

const originRecheck = 100 * time.Millisecond

// originNote is how far a folder is from having its own origin noted.
type originNote struct {
	// copied lasts until that is on the disk, which must follow caughtUp.
	copied, caughtUp atomic.Bool
}

// ConfirmRecovery keeps a copy "catching up" until a restart would not find it a copy, so that an operator may then move the next.
func (g *groups) ConfirmRecovery() bool {
	if !g.origin.copied.Load() {
		return true
	}
	g.origin.caughtUp.Store(true)
	return false
}

func (g *groups) logOrigin() string {
	if origin := g.node.cfg.Env.Origin; origin != nil {
		return origin(multiraft.BusiestFile(g.files, g.data.Path(logFolder)))
	}
	return ""
}

// isCopy comes before the log is opened.
func (g *groups) isCopy() (bool, error) {
	copied, err := g.data.TakeOrigin(g.logOrigin())
	if g.origin.copied.Store(copied); copied {
		g.node.cfg.Log.Warn("the data folder is a copy, and may be old, so its replicas need the word of others; "+
			"if it was copied after this server last ran, you may stop the server, delete this file and start it again", "file", g.data.Path(datadir.OriginFile))
	}
	return copied, err
}

// noteOrigin waits until the folder is closed to version 6, which would open the log and leave the note behind.
func (g *groups) noteOrigin(ctx context.Context) {
	select {
	case <-g.logOpened:
	case <-ctx.Done():
		return
	}
	isDue := g.origin.caughtUp.Load
	if !g.origin.copied.Load() { // A copy has had a note, so it is closed.
		isDue = func() bool { return g.data.Format() >= version.NotesOrigins }
	}
	for !isDue() {
		if !syncx.Sleep(ctx, originRecheck) {
			return
		}
	}
	if err := g.data.NoteOrigin(g.logOrigin()); err == nil {
		g.origin.copied.Store(false)
	} else if ctx.Err() == nil {
		g.node.failed.Report(err)
	}
}
