package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
	"github.com/tessel-freight/tessel/internal/refusal"
)

// admin is the operator's API.
type admin struct {
	tesselv1.UnimplementedAdminServer
	*service
}

func (a admin) site(name string) (*Site, *tesselv1.Refusal) { return operable(a.service.site(name)) }
func (a admin) siteOf(id string) (*Site, *tesselv1.Refusal) { return operable(a.service.siteOf(id)) }

func operable(at *Site, refused *tesselv1.Refusal) (*Site, *tesselv1.Refusal) {
	if refused == nil && at.Operator == nil {
		return nil, refusal.New(refusal.Forbidden, "a tractor does not serve the operator's API; ask a server")
	}
	return at, refused
}

// GetSite says how a site is.
func (a admin) GetSite(ctx context.Context, req *tesselv1.GetSiteRequest) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	return status(ctx, at, 1), nil
}

func status(ctx context.Context, at *Site, mapVersion uint64) *tesselv1.SiteStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return at.Operator.Status(ctx, mapVersion)
}

// DrainServer has a server hand over its subjects.
func (a admin) DrainServer(ctx context.Context, req *tesselv1.ServerRequest) (*tesselv1.SiteStatus, error) {
	return a.setState(ctx, req, tesselv1.ServerState_DRAINING)
}

// UndrainServer ends a drain, or a removal that is not complete.
func (a admin) UndrainServer(ctx context.Context, req *tesselv1.ServerRequest) (*tesselv1.SiteStatus, error) {
	return a.setState(ctx, req, tesselv1.ServerState_ACTIVE)
}

// RemoveServer takes a server out of its site.
func (a admin) RemoveServer(ctx context.Context, req *tesselv1.ServerRequest) (*tesselv1.SiteStatus, error) {
	return a.setState(ctx, req, tesselv1.ServerState_LEAVING)
}

// AbandonServers has the shards that wait for lost servers go on without them.
func (a admin) AbandonServers(ctx context.Context, req *tesselv1.AbandonRequest) (*tesselv1.Abandonment, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused != nil {
		return nil, refused
	}
	return at.Operator.Abandon(ctx, req.Servers, req.Yes)
}

func (a admin) setState(ctx context.Context, req *tesselv1.ServerRequest, state tesselv1.ServerState) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused = cmp.Or(refused, checkName("server", req.Server)); refused != nil {
		return nil, refused
	}
	controlGroup := shard{at.Backend, uint32(at.Shards)}
	result, err := controlGroup.command(ctx, &pb.Command{Command: &pb.Command_ServerState{ServerState: &pb.SetServerState{Server: req.Server, State: state}}})
	if err != nil {
		return nil, err
	}
	return status(ctx, at, result.MapVersion), nil
}

// MoveSubject asks a subject's holder to hand it over.
func (a admin) MoveSubject(ctx context.Context, req *tesselv1.MoveSubjectRequest) (*tesselv1.Description, error) {
	if req.ToAnyServer && req.To != "" {
		return nil, refusal.New(refusal.Invalid, "give either to or to_any_server")
	}
	now, at, err := a.locate(ctx, req.Subject, req.By)
	if err != nil {
		return nil, err
	}
	to, holder := req.To, now.Holder.GetName()
	if req.ToAnyServer {
		if to = holder; now.Holder.GetClass() != tesselv1.HostClass_SERVER {
			to = at.Operator.Choose(req.Subject, "")
		}
	}
	pending := slices.ContainsFunc(now.Inbox, func(item *tesselv1.InboxItem) bool { return item.GetMove() != nil })
	if to == now.PinnedTo && (to == holder || to == "" && !req.ToAnyServer) && !pending {
		return now, nil
	}
	if tractor := now.Tractor; to != "" && to == tractor.GetName() {
		if tractor.Server == "" {
			return nil, refusal.New(refusal.Offline, "the tractor %s is offline", to)
		}
	} else if err := checkHost(at, to, req.Subject, req.ToAnyServer); err != nil {
		return nil, err
	}
	wish := &tesselv1.MoveWish{Epoch: now.Epoch, HandOver: &tesselv1.HandOver{To: to, Reason: "moved by " + cmp.Or(req.By, "an operator")}}
	if err := a.post(ctx, req.Subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: wish}}); err != nil {
		return nil, err
	}
	return a.Describe(ctx, &tesselv1.DescribeRequest{Subject: req.Subject})
}

// TakeOverSubject ends a subject's epoch without its holder's help.
func (a admin) TakeOverSubject(ctx context.Context, req *tesselv1.TakeOverSubjectRequest) (*tesselv1.Description, error) {
	now, at, err := a.locate(ctx, req.Subject, req.By)
	if err != nil {
		return nil, err
	}
	if req.Epoch != 0 && req.Epoch < now.Epoch {
		return now, nil
	}
	to := cmp.Or(req.To, at.Operator.Choose(req.Subject, now.Holder.GetName()))
	if err := checkHost(at, to, req.Subject, true); err != nil {
		return nil, err
	}
	takeover := &pb.Takeover{
		Subject: req.Subject, Epoch: cmp.Or(req.Epoch, now.Epoch), To: to, Stopped: req.Stopped,
		Reason: refusal.Clip("taken over by " + cmp.Or(req.By, "an operator") + ": " + cmp.Or(req.Reason, "no reason given")),
	}
	home, err := a.shardOf(req.Subject, checkReason(req.Reason))
	if err != nil {
		return nil, err
	}
	if _, err := home.command(ctx, &pb.Command{Command: &pb.Command_Takeover{Takeover: takeover}}); err != nil {
		return nil, err
	}
	return a.Describe(ctx, &tesselv1.DescribeRequest{Subject: req.Subject})
}

func (a admin) locate(ctx context.Context, id, by string) (*tesselv1.Description, *Site, error) {
	at, refused := a.siteOf(id)
	if refused = cmp.Or(refused, checkName("by", cmp.Or(by, "anyone"))); refused != nil {
		return nil, nil, refused
	}
	now, err := a.Describe(ctx, &tesselv1.DescribeRequest{Subject: id})
	return now, at, err
}

func checkHost(at *Site, host, id string, needed bool) error {
	switch {
	case host == "" && needed:
		return refusal.New(refusal.NoHost, "no other host can run %s", id)
	case host != "" && !at.Operator.CanHost(host, id):
		return refusal.New(refusal.NoHost, "%.100q is silent or draining, or cannot run %s", host, id)
	}
	return nil
}
