package edge

import (
	"context"
	"math"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// unmarkedFormat is that of a spool's steps, if it names none.
const unmarkedFormat = 4

// Format is the newest that the tractor knows its site to accept. It outlasts a reboot, and needs no lock.
func (l *ledger) Format() uint32 { return max(l.format.Load(), unmarkedFormat) }

func (l *ledger) applyFormat(format uint32) {
	l.siteFormat = format
	if l.format.Store(format); l.mirror != nil {
		l.mirror.Raise(l.Format())
	}
}

// noteFormat takes the site's word. A chain's format only rises; the next chain begins at whatever the site then has.
func (l *ledger) noteFormat(format uint32) {
	format = min(format, version.Current)
	if err := l.data.Raise(format); err != nil {
		l.Log.Warn("closing the data folder to earlier versions", "error", err)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.raiseFormat(format)
}

// raiseFormat needs the lock.
func (l *ledger) raiseFormat(format uint32) {
	format = max(format, version.Oldest)
	if l.heardFormat = format; l.claims() && format > l.siteFormat {
		l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_SiteFormat{SiteFormat: format}}, nil)
		l.applyFormat(format)
	}
}

// awaitFinishedSite returns once the session may be used, or has ended. A server of the last release
// may belong to a site that still has an earlier format, and that would reject this tractor's steps.
func (t *Tractor) awaitFinishedSite(ctx context.Context, session *uplink.Session) bool {
	ask := &pb.Query{Query: &pb.Query_Standing{Standing: &pb.GetStanding{Subject: t.cfg.Subject, InboxAfter: math.MaxUint64}}, Relaxed: true}
	for told := false; session.Version() < version.Current; {
		answer, _ := session.Query(ctx, ask)
		if standing := answer.GetStanding(); standing.GetSiteFormat() >= version.Oldest {
			break
		} else if standing != nil && !told {
			told = true
			t.cfg.Log.Error("this tractor keeps its steps until its site has finished an upgrade", "to_version", version.Oldest)
		}
		if !syncx.Sleep(ctx, retryPause) {
			return false
		}
	}
	return true
}
