package dispatch

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

// spot is where a subject runs.
type spot struct {
	host string
	// A tractor is not in the mesh, and may be known to be silent.
	tractor, silent bool
	// A retired subject has no host.
	retired bool
}

func (d *Dispatcher) spotOf(holder *tesselv1.Host) (spot, *tesselv1.Refusal) {
	if holder.IsTractor() {
		return spot{host: holder.Name, tractor: true, silent: d.Fleet.Silent(holder)}, nil
	}
	if !d.Roster.View().Hears(holder) {
		return spot{}, refusal.New(refusal.Moving, "its host %s is silent, and is being replaced", holder.Name)
	}
	return spot{host: holder.Name}, nil
}

// cachedHolder returns nil unless this process leads the subject's shard, and knows its holder without reading the disk.
func (d *Dispatcher) cachedHolder(id string) *tesselv1.Host {
	return d.Leader.CachedAuthority(subject.Shard(id, len(d.desks)), id).GetHolder().GetHost()
}

// place may read the disk. It is the leader's answer to where a subject runs.
// A wrong answer costs an attempt: the shard lets only one host write. A wake has no command.
func (d *Dispatcher) place(id, command string) (spot, *tesselv1.Refusal) {
	shard := subject.Shard(id, len(d.desks))
	authority, err := d.Leader.Authority(shard, id)
	if err != nil {
		return spot{}, refusal.New(refusal.Unavailable, "%v", err)
	}
	if authority == nil {
		return spot{}, refusal.New(refusal.Moving, "shard %d is changing its leader", shard)
	}
	return d.placeBy(authority, id, command, func(q *pb.Query) *pb.Answer { return d.Leader.Query(d.tasks.Context(), shard, q) })
}

// placeBy is place for a subject whose authority is known. It calls ask only if the hosts of its kind have unlike code.
func (d *Dispatcher) placeBy(authority *pb.Authority, id, command string, ask func(*pb.Query) *pb.Answer) (at spot, refused *tesselv1.Refusal) {
	at, refused = d.choosePlace(authority, id, command, ask)
	// A caller's mistake in the name of a kind is only the caller's business.
	if !refusal.Is(refused, refusal.NoHost) {
		d.unhosted.Forget(id)
	} else if command == "" || d.wasInUse(id, authority) {
		d.unhosted.Note(id, refused.Reason, d.Clock.Uptime())
	}
	return at, refused
}

func (d *Dispatcher) choosePlace(authority *pb.Authority, id, command string, ask func(*pb.Query) *pb.Answer) (spot, *tesselv1.Refusal) {
	shard := subject.Shard(id, len(d.desks))
	if authority.Retired {
		return spot{retired: true}, nil
	}
	if holder := authority.Holder.GetHost(); holder != nil {
		return d.spotOf(holder)
	}
	parsed, err := subject.Parse(id)
	if err != nil {
		return spot{}, refusal.New(refusal.Invalid, "%v", err)
	}
	view, answered := d.Roster.View().For(id, parsed.Kind, ask)
	if !answered {
		return spot{}, refusal.New(refusal.Moving, "shard %d is changing its leader", shard)
	}
	if pin := authority.PinnedTo; pin != "" {
		if view.Takes(pin, parsed.Kind) {
			return spot{host: pin}, nil
		}
		if d.Fleet.Linked(id, pin) {
			return spot{host: pin, tractor: true}, nil
		}
		// The receiving end of a move is gone, so any host may have the subject.
		unpin := &pb.Takeover{Subject: id, Epoch: authority.Epoch, IfAwaiting: pin, Reason: pin + " cannot take it"}
		if heir := view.Choose(id, parsed.Kind, pin); view.Heard[pin].GetDraining() && view.Takes(heir, parsed.Kind) {
			unpin.To = heir // A drain passes pins on.
		}
		d.Leader.Propose(shard, [][]byte{pb.Encode(&pb.Command{Command: &pb.Command_Takeover{Takeover: unpin}})}, func([]*pb.Result) {})
		return spot{}, refusal.New(refusal.Moving, "%s", unpin.Reason)
	}
	view = view.Handlers(id, parsed.Kind, command)
	// Running on the leader saves each step a hop.
	if view.Takes(d.Roster.Name(), parsed.Kind) && !view.Heard[d.Roster.Name()].Far {
		return spot{host: d.Roster.Name()}, nil
	}
	host := view.Choose(id, parsed.Kind, "")
	if host == "" {
		return spot{}, refusal.New(refusal.NoHost, "no running host has the kind %q", parsed.Kind)
	}
	return spot{host: host}, nil
}
