package replica

import (
	"cmp"
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/shard"
)

// needs is empty if the store has failed, which the store reports.
func (r *Replica) needs(id string) kind.Forms {
	return r.state.Query(pb.AskNeeds(id)).GetNeeds().GetForms()
}

func cannotRead(code *tesselv1.Code, id string, needs kind.Forms) string {
	parsed, _ := subject.Parse(id)
	return kind.CannotRead(code.Kind(parsed.Kind), needs)
}

// mayHave reports whether a tractor can read its subject. If the tractor thinks otherwise it is
// told to look again, since status repeats its word.
func (r *Replica) mayHave(link *pb.TractorLink) bool {
	if version.TooOld(link.Version) || r.needsNewer(link.Subject, link.Version) != "" {
		return false
	}
	code, needs := r.Fleet.CodeOf(link.Name), r.needs(link.Subject)
	if code == nil && len(needs) > 0 {
		return false // A later report will have it.
	}
	can, thinksSo := cannotRead(code, link.Subject, needs) == "", link.CannotRead == ""
	if can != thinksSo {
		r.Fleet.Wake(link.Subject)
	}
	return can && thinksSo
}

// offer calls a tractor to the subject that waits for it. If it cannot read that after all, any host may have it.
func (r *Replica) offer(link *pb.TractorLink, now *pb.Authority) {
	r.Fleet.Wake(link.Subject)
	if (link.CannotRead != "" || r.needsNewer(link.Subject, link.Version) != "") && r.hasReader(link.Subject) {
		unpin := &pb.Takeover{Subject: link.Subject, Epoch: now.Epoch, IfAwaiting: link.Name, Reason: link.Name + " cannot read it"}
		r.propose(&pb.Command{Command: &pb.Command_Takeover{Takeover: unpin}})
	}
}

// bringAshore takes a subject from a tractor whose code was rolled back too far. It has stopped there, and all its steps are saved.
func (r *Replica) bringAshore(link *pb.TractorLink, now *pb.Authority) {
	if r.hasReader(link.Subject) {
		reason := refusal.Clip(fmt.Sprintf("%s cannot read it: %s", link.Name, link.CannotRead))
		ashore := &pb.Takeover{Subject: link.Subject, Epoch: now.Epoch, Reason: reason, Seen: shard.WhereaboutsOf(now)}
		r.propose(&pb.Command{Command: &pb.Command_Takeover{Takeover: ashore}})
	}
}

func (r *Replica) hasReader(id string) bool {
	parsed, _ := subject.Parse(id)
	return r.Roster.View().Readers(parsed.Kind, r.needs(id)).Choose(id, parsed.Kind, "") != ""
}

// addCannotRead brings up to date what a docked tractor last said. By itself it looks only as often as it would renew a lease.
func (r *Replica) addCannotRead(d *tesselv1.Description) {
	tractor := d.Tractor
	if tractor == nil {
		return
	}
	if !d.Holder.IsTractor() {
		why := cannotRead(r.Fleet.CodeOf(tractor.Name), d.Subject, r.needs(d.Subject))
		if why != tractor.CannotRead {
			r.Fleet.Wake(d.Subject)
		}
		tractor.CannotRead = cmp.Or(why, tractor.CannotRead)
	}
	tractor.CannotRead = cmp.Or(r.needsNewer(d.Subject, tractor.Version), tractor.CannotRead)
}
