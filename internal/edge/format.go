package edge

import (
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// Format is the newest that the tractor knows its site to accept. It outlasts a reboot, and needs no lock.
func (l *ledger) Format() uint32 { return max(l.format.Load(), version.Oldest) }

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
	if l.heardFormat, l.hasHeardFormat = format, true; l.claims() && format > l.siteFormat {
		l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_SiteFormat{SiteFormat: format}}, nil)
		l.applyFormat(format)
	}
}
