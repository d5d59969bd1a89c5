package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// A command that bears a tractor's name came from that tractor's credential, and
// may speak only for its runs. A command that bears none is not checked here.

func isTractor(host *tesselv1.Host, name string) bool { return host.IsTractor() && host.Name == name }

// confineRun refuses a run that some other host began.
func (v *view) confineRun(tractor string, id uint64) *tesselv1.Refusal {
	if tractor == "" {
		return nil
	}
	if host := v.run(id).GetHost(); host != nil && !isTractor(host, tractor) {
		return notItsRun(tractor, id)
	}
	return nil
}

// confineFence also refuses a run that is not known, since another host may be about to begin it.
func (v *view) confineFence(f *pb.Fence) *tesselv1.Refusal {
	if f.Tractor != "" && !isTractor(v.run(f.Run).GetHost(), f.Tractor) {
		return notItsRun(f.Tractor, f.Run)
	}
	return nil
}

func notItsRun(tractor string, id uint64) *tesselv1.Refusal {
	return refusal.New(refusal.Forbidden, "run %x is not one of the tractor %s", id, tractor)
}

func (m *Machine) confineUpload(u *pb.Upload) *tesselv1.Refusal {
	if u.Tractor == "" {
		return nil
	}
	for _, raw := range u.Entries {
		// An entry that cannot be decoded is neither saved nor kept.
		if entry, err := m.spare.entry.Decode(raw); err == nil {
			if refused := m.confineEntry(u.Tractor, entry); refused != nil {
				return refused
			}
		}
	}
	for _, report := range u.Reports {
		if refused := m.confineRun(u.Tractor, report.GetRelease().GetRun()); refused != nil {
			return refused
		}
	}
	return nil
}

func (v *view) confineEntry(tractor string, entry *tesselv1.Entry) *tesselv1.Refusal {
	if begin := entry.Begin; begin != nil && (!isTractor(begin.Host, tractor) || int64(begin.Host.LeaseMs) > limits.MaxTractorLease.Milliseconds()) {
		return refusal.New(refusal.Forbidden, "the tractor %s may begin an epoch only as itself, with a lease of at most %v", tractor, limits.MaxTractorLease)
	}
	return v.confineRun(tractor, entry.Run)
}

// maySnapshot keeps a tractor from replacing the state that another host left.
func (m *Machine) maySnapshot(h *head, u *pb.Upload) bool {
	at := u.Snapshot.Position
	if u.Tractor == "" || at == 0 || at > h.position {
		return u.Tractor == ""
	}
	link, found := m.linkAt(h, at, true)
	return found && m.confineRun(u.Tractor, decode[tesselv1.Entry](link.Entry).Run) == nil
}
