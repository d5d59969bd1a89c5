package node

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Disks that all go back look like a power cut. Copies of their files need not: those count as emptied until they have caught up, but keep their data.

const originRecheck = 100 * time.Millisecond

func (g *groups) logOrigin() string {
	if origin := g.node.cfg.Env.Origin; origin != nil {
		return origin(multiraft.BusiestFile(g.files, g.data.Path(logFolder)))
	}
	return ""
}

// isCopy comes before the log is opened.
func (g *groups) isCopy() (bool, error) {
	copied, err := g.data.TakeOrigin(g.logOrigin())
	if copied {
		g.node.cfg.Log.Warn("the data folder is a copy, and may be old, so its replicas need the word of others; "+
			"if it was copied after this server last ran, you may stop the server, delete this file and start it again", "file", g.data.Path(datadir.OriginFile))
	}
	return copied, err
}

// noteOrigin waits until the folder is closed to version 6, which would open the log and leave the note behind.
func (g *groups) noteOrigin(ctx context.Context) {
	n := g.node
	var copied bool
	select {
	case copied = <-g.logOpened:
	case <-ctx.Done():
		return
	}
	for g.data.Format() < version.NotesOrigins || copied && !n.roster.View().Heard[n.cfg.Name].GetRecovered() {
		if !syncx.Sleep(ctx, originRecheck) {
			return
		}
	}
	if err := g.data.NoteOrigin(g.logOrigin()); err != nil && ctx.Err() == nil {
		n.failed.Report(err)
	}
}
