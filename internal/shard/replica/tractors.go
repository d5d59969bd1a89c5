package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const tractorRecheck = 500 * time.Millisecond

func (r *Replica) owns(id string) bool { return subject.Shard(id, r.Roster.View().Shards()) == r.shard }

// watchTractors ends the runs of tractors that have been away for a whole
// lease, gives subjects back to those that have returned, and fires the timers that wait for either.
func (r *Replica) watchTractors(ctx context.Context, t *tenure) {
	for syncx.Sleep(ctx, tractorRecheck) {
		now := t.clock(r.Clock.Uptime())
		awaited, _ := r.state.AwaitedTractors() // A failure of the store is reported by the store.
		r.Fleet.ReportSilent(withAwaited(r.silentTractors(), awaited))
		r.fireByPresence()
		for _, run := range slices.AppendSeq(slices.Clone(r.state.Runs()), maps.Values(awaited)) {
			if run.Host.IsTractor() && r.Fleet.Abandoned(run.Host) && now >= shard.LeaseEnd(run.Host, run.RenewedMs) {
				r.Log.Warn("a tractor's lease has lapsed", "tractor", run.Host.Name)
				r.propose(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run.Id, Reason: "the lease of " + run.Host.Name + " lapsed"}}})
			}
		}
		for _, link := range r.Fleet.Links(r.owns) {
			// The restore has ended that run, so a fence only strikes it from the awaited.
			if run := awaited[link.Subject]; run != nil && run.Host.Name == link.Name {
				r.propose(&pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run.Id, Reason: link.Name + " has reached the restored site"}}})
			}
			if authority, err := r.state.Authority(link.Subject); err == nil {
				r.tend(link, authority)
			}
		}
	}
}

func (r *Replica) fireByPresence() {
	// A failure of the store is reported by the store.
	due, _ := r.state.DueByPresence(r.Clock.Reached().UnixMilli(), r.Fleet.Is)
	for _, fire := range due {
		r.propose(fire)
	}
}

// silentTractors lists the shard's tractors that are not heard, and says which of them hold their subjects.
// What a tractor last said of that is out of date after a takeover, and is forgotten when the servers restart.
func (r *Replica) silentTractors() (silent []*pb.TractorLink) {
	for _, last := range r.Fleet.Unheard(r.owns) {
		if now, err := r.state.Authority(last.Subject); err == nil {
			link := &pb.TractorLink{Name: last.Name, Boot: last.Boot, LeaseMs: last.LeaseMs, Subject: last.Subject}
			if holder := now.Holder.GetHost(); holder.IsTractor() && holder.Name == last.Name {
				link.Holds, link.Version = true, version.Of(holder.Version)
			}
			silent = append(silent, link)
		}
	}
	for _, run := range r.state.Runs() {
		if !run.Host.IsTractor() || r.Fleet.Knows(run.Host) {
			continue
		}
		link := &pb.TractorLink{Name: run.Host.Name, Boot: run.Host.Boot, LeaseMs: run.Host.LeaseMs, Version: version.Of(run.Host.Version)}
		held := r.state.Query(&pb.Query{Query: &pb.Query_Held{Held: &pb.ListHeld{Run: run.Id}}}).GetHeld()
		if held == nil {
			continue
		}
		link.Holds = len(held.Subjects) > 0
		if link.Holds {
			link.Subject = held.Subjects[0]
		}
		silent = append(silent, link)
	}
	return silent
}

// withAwaited adds the tractors that have yet to reach a restored site. They go on as holders, though the restore ended their runs.
func withAwaited(silent []*pb.TractorLink, awaited map[string]*pb.Run) []*pb.TractorLink {
	for id, run := range awaited {
		link := &pb.TractorLink{Name: run.Host.Name, Boot: run.Host.Boot, LeaseMs: run.Host.LeaseMs, Subject: id, Holds: true}
		silent = append(slices.DeleteFunc(silent, func(other *pb.TractorLink) bool { return other.Name == link.Name && other.Boot == link.Boot }), link)
	}
	return silent
}

func (r *Replica) propose(c *pb.Command) { r.submit(pb.Encode(c), func(*pb.Result) {}) }

func (r *Replica) tend(link *pb.TractorLink, now *pb.Authority) {
	holder := now.Holder.GetHost()
	switch {
	case link.Holds && (holder.GetBoot() != link.Boot || now.Stale):
		r.Fleet.Wake(link.Subject)
	case !link.Holds && holder == nil && now.PinnedTo == link.Name:
		r.offer(link, now)
	case link.Holds && link.CannotRead != "" && link.BacklogBytes == 0:
		r.bringAshore(link, now)
	case link.Holds, link.BacklogBytes > 0, holder.IsTractor(), now.Epoch == 0, now.PinnedTo != "", now.Retired:
	case now.LastPin == "" || now.LastPin == link.Name || link.LostEpoch > now.PinEpoch:
		// No operator has put the subject on a server since the tractor last had it.
		r.giveBack(link, now)
	}
}

func (r *Replica) giveBack(link *pb.TractorLink, now *pb.Authority) {
	if !r.mayHave(link) {
		return
	}
	id, _ := subject.Parse(link.Subject)
	if now.Holder == nil && r.Roster.View().Choose(link.Subject, id.Kind, "") == "" {
		// No host could hand it over. The reason tells this takeover from a repeat of an earlier one.
		reason := fmt.Sprintf("%s is back, on link %x-%d", link.Name, link.Boot, link.Attachment)
		back := &pb.Takeover{Subject: link.Subject, Epoch: now.Epoch, To: link.Name, Reason: reason, Seen: shard.WhereaboutsOf(now)}
		r.propose(&pb.Command{Command: &pb.Command_Takeover{Takeover: back}})
		return
	}
	wish := &tesselv1.MoveWish{Epoch: now.Epoch, HandOver: &tesselv1.HandOver{To: link.Name, Reason: link.Name + " is linked"}}
	item := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: wish}}
	r.propose(&pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: link.Subject, Item: item, Seen: shard.WhereaboutsOf(now)}}})
}

// withHearsay adds to an answer what only the fleet and the leader's clocks know.
func (r *Replica) withHearsay(t *tenure, q *pb.Query, answer *pb.Answer) *pb.Answer {
	if outcome := answer.GetOutcome(); q.AsksHost && outcome.GetTractorBoot() != 0 {
		outcome.LinkedTo = r.Fleet.LinkedTo(outcome.Host, outcome.TractorBoot)
	}
	if d := answer.GetDescription(); d != nil {
		d.Tractor = r.Fleet.Of(d.Subject, d.Holder)
		r.addCannotRead(d)
	}
	if wait := answer.GetDescription().GetActionWait(); wait != nil {
		// The state's clock is that of the last batch.
		applied := r.state.Clock()
		wait.RemainingMs -= min(wait.RemainingMs, max(t.clock(r.Clock.Uptime()), applied)-applied)
		wait.Until = timestamppb.New(r.Clock.Now().Add(time.Duration(wait.RemainingMs) * time.Millisecond))
	}
	if holder := answer.GetStanding().GetAuthority().GetHolder().GetHost(); holder.IsTractor() {
		answer.GetStanding().HolderSilent = r.Fleet.Silent(holder)
	}
	if s := answer.GetStanding(); s != nil {
		s.SilentDocked = slices.DeleteFunc(s.SilentDocked, func(run *pb.Run) bool { return !r.Fleet.Silent(run.Host) })
		s.HeardEarlier = slices.DeleteFunc(s.HeardEarlier, func(run *pb.Run) bool { return !r.Fleet.Hears(run.Host) })
	}
	return r.fitToTractor(q, answer)
}

// awaitOutcome waits for a queued request to be answered, and then says how it stands.
func (r *Replica) awaitOutcome(ctx context.Context, t *tenure, q *pb.Query) *pb.Answer {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(q.WaitMs)*time.Millisecond)
	defer cancel()
	for {
		grown, leave := r.followers.join(q.GetOutcome().Subject)
		answer := r.state.Ask(ctx, q)
		again := answer.GetOutcome().GetReceipt().GetStatus() == tesselv1.Status_QUEUED && answer.GetOutcome().GetFailure() == nil
		if again {
			select {
			case <-grown:
			case <-t.ended:
				again = false
			case <-ctx.Done():
				again = false
			}
		}
		if leave(); !again {
			return answer
		}
	}
}
