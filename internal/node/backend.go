package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/reply"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/core/trace"
	"github.com/tessel-freight/tessel/internal/routing/dispatch"
	"github.com/tessel-freight/tessel/internal/routing/route"
	"github.com/tessel-freight/tessel/internal/shard"
)

// backend is a site as the gateway needs it.
type backend struct {
	*dispatch.Dispatcher
	*route.Router
	node *lifetime
}

func (n *lifetime) backend() backend { return backend{n.dispatcher, n.router, n} }

func (b backend) Routes() *tesselv1.Routes { return b.node.roster.View().Routes }

func (b backend) OnSettled(subject, id string, tell reply.Listener) bool {
	return b.node.host.OnSettled(subject, id, tell)
}

func (b backend) Settling() int64 { return b.node.host.Settling() }

func (b backend) Rerouted() <-chan struct{} {
	_, changed := b.node.roster.Watch()
	return changed
}

func (b backend) Abandon(ctx context.Context, req *tesselv1.AbandonRequest) (*tesselv1.Abandonment, error) {
	return b.node.rescuer.Abandon(ctx, req)
}

func (b backend) Choose(id, except string) string {
	view, kind := b.node.viewFor(id)
	return view.Choose(id, kind, except)
}

func (b backend) CanHost(host, id string) bool {
	view, kind := b.node.viewFor(id)
	return view.Takes(host, kind) && !view.Suspect(host)
}

// visitSite returns nil for a site that the config does not name.
func (n *lifetime) visitSite(name string) *gateway.Site {
	guest := n.visits.to(name)
	if guest == nil {
		return nil
	}
	return &gateway.Site{Name: name, Shards: guest.cfg.Shards, Backend: guest.backend(), Operator: guest.backend()}
}

// wayTo finds the shard of a receiver or else of a key, and the process that can reach it, or says why there is none.
func (n *lifetime) wayTo(receiver, key string) (via *lifetime, shard uint32, _ *tesselv1.Refusal) {
	via = n
	if site, _, _ := strings.Cut(receiver, "/"); receiver != "" && site != n.cfg.Site {
		via = n.visits.to(site)
		if via == nil {
			return nil, 0, refusal.New(refusal.UnknownSite, "the site %q is not in the config of %s", site, n.cfg.Name)
		}
	}
	shard = subject.Shard(cmp.Or(receiver, key), via.cfg.Shards)
	if via.roster.View().Leaders[shard].Term == 0 {
		return nil, 0, refusal.New(refusal.Unavailable, "shard %d of %s has no leader that %s can reach", shard, via.cfg.Site, n.cfg.Name)
	}
	return via, shard, nil
}

// otherSites leaves out this one, since one list of sites may serve a whole cluster.
func (n *lifetime) otherSites() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.cfg.Others)), func(site string) bool { return site == n.cfg.Site })
}

// eraOf returns another site's era, or 0 if that is not known.
func (n *lifetime) eraOf(site string) uint64 {
	if guest := n.visits.to(site); guest != nil {
		return guest.roster.View().Routes.GetEra()
	}
	return 0
}

// forcingsOf is as in replica.Config.
func (n *lifetime) forcingsOf(site string, known []uint64) []uint64 {
	via := n
	if site != n.cfg.Site {
		if via = n.visits.to(site); via == nil {
			return known
		}
	}
	view := via.roster.View()
	forcings := make([]uint64, view.Shards())
	copy(forcings, known)
	for shard := range forcings {
		if view.Leaders[shard].Term != 0 {
			forcings[shard] = view.Forcings[shard]
		}
	}
	if known == nil && !slices.ContainsFunc(forcings, func(count uint64) bool { return count > 0 }) {
		return nil
	}
	return forcings
}

func (n *lifetime) reachable(q shard.Queue) *tesselv1.Refusal {
	_, _, why := n.wayTo(q.To, q.Key)
	return why
}

// deliver takes outbox items to the shard of their receiver or key. While that shard
// is out of reach they stay in their outbox, and leave room for others.
func (n *lifetime) deliver(outboxItems *pb.OutboxItems, done func(*pb.Result)) {
	via, to, why := n.wayTo(outboxItems.GetTo(), outboxItems.GetKey())
	if why != nil {
		done(nil)
		return
	}
	if via != n && via.roster.Format() < shard.HasQuestions {
		if outboxItems, why = shard.BeforeQuestions(outboxItems); why != nil {
			done(&pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: why})
			return
		}
	}
	if via != n {
		done = via.untilClosed(n.labelMoments(outboxItems, via, to, done))
		outboxItems = trace.FitMessages(outboxItems, via.roster.Format())
	}
	via.router.Submit(to, &pb.Command{Command: &pb.Command_Deliver{Deliver: outboxItems}}, done)
}

// Send and Command refuse at once what a shard has no room for.
func (b backend) Send(requests []*tesselv1.SendRequest, replyTo reply.Receiver) {
	if b.node.room.refusals.Load() == nil {
		b.Dispatcher.Send(requests, replyTo)
		return
	}
	for i, req := range requests {
		done := reply.To(replyTo, i)
		if refused := b.node.room.refusal(subject.Shard(req.Subject, b.node.cfg.Shards)); refused != nil {
			done(refusal.Receipt(refused))
		} else {
			b.Dispatcher.Send(requests[i:i+1], reply.Func(done))
		}
	}
}

func (b backend) Command(ctx context.Context, shard uint32, c *pb.Command) (*pb.Result, error) {
	refused := b.node.room.refusal(shard)
	if refused == nil {
		return b.Router.Command(ctx, shard, c)
	}
	return &pb.Result{Verdict: pb.Verdict_REFUSED, Refusal: refused}, nil
}
