package gateway

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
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
	at, refused := operable(a.anySite(cmp.Or(req.Site, a.home.Name)))
	if refused != nil {
		return nil, refused
	}
	now := status(ctx, at, max(req.MapVersion, 1))
	// The first way into another site may have guessed its shards wrong, and so been replaced before it heard anything.
	if next, refused := operable(a.anySite(at.Name)); refused == nil && next.Shards != at.Shards {
		now = status(ctx, next, max(req.MapVersion, 1))
	}
	if now.MapVersion < req.MapVersion {
		return nil, refusal.New(refusal.Unavailable, "this server has version %d of the site map, and has not heard of version %d", now.MapVersion, req.MapVersion)
	}
	return now, nil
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
	at, refused := operable(a.anySite(cmp.Or(req.Site, a.home.Name)))
	if refused != nil {
		return nil, refused
	}
	return at.Operator.Abandon(ctx, req)
}

func (a admin) setState(ctx context.Context, req *tesselv1.ServerRequest, state tesselv1.ServerState) (*tesselv1.SiteStatus, error) {
	at, refused := a.site(cmp.Or(req.Site, a.home.Name))
	if refused = cmp.Or(refused, checkName("server", req.Server)); refused != nil {
		return nil, refused
	}
	token, err := a.token(ctx, req.Token, &tesselv1.BeginDecisionRequest{Site: req.Site, Server: req.Server})
	if err != nil {
		return nil, err
	}
	set := &pb.SetServerState{Server: req.Server, State: state, Token: token}
	result, err := controlGroup(at).command(ctx, &pb.Command{Command: &pb.Command_ServerState{ServerState: set}})
	if err != nil {
		return nil, err
	}
	after := status(ctx, at, result.MapVersion)
	after.DecidedIn = result.MapVersion
	return after, nil
}

// MoveSubject asks a subject's holder to hand it over.
func (a admin) MoveSubject(ctx context.Context, req *tesselv1.MoveSubjectRequest) (*tesselv1.Description, error) {
	if req.ToAnyServer && req.To != "" {
		return nil, refusal.New(refusal.Invalid, "give either to or to_any_server")
	}
	now, at, token, err := a.begin(ctx, req.Subject, req.By, req.Token)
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
	reason := "moved by " + cmp.Or(req.By, "an operator")
	if tractor := now.Tractor; to != "" && to == tractor.GetName() {
		if tractor.Server == "" {
			return nil, refusal.New(refusal.Offline, "the tractor %s is offline", to)
		}
		if tractor.CannotRead != "" {
			return nil, refusal.New(refusal.WrongState, "the tractor %s cannot run %s: %s", to, req.Subject, tractor.CannotRead)
		}
		// No host can take it up to hand it over, or none has since the move was first asked for.
		if now.Holder == nil && (pending || now.PinnedTo != to && at.Operator.Choose(req.Subject, "") == "") {
			takeover := &pb.Takeover{Subject: req.Subject, Epoch: now.Epoch, Current: true, To: to, Token: token, Reason: refusal.Clip(reason)}
			return a.carryOut(ctx, req.Subject, &pb.Command{Command: &pb.Command_Takeover{Takeover: takeover}})
		}
	} else if err := checkHost(at, to, req.Subject, req.ToAnyServer); err != nil {
		return nil, err
	}
	wish := &tesselv1.MoveWish{Epoch: now.Epoch, HandOver: &tesselv1.HandOver{To: to, Reason: reason}}
	post := &pb.Post{Subject: req.Subject, Token: token, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Move{Move: wish}}}
	return a.carryOut(ctx, req.Subject, &pb.Command{Command: &pb.Command_Post{Post: post}})
}

// TakeOverSubject ends a subject's epoch without its holder's help.
func (a admin) TakeOverSubject(ctx context.Context, req *tesselv1.TakeOverSubjectRequest) (*tesselv1.Description, error) {
	if refused := checkReason(req.Reason); refused != nil {
		return nil, refused
	}
	now, at, token, err := a.begin(ctx, req.Subject, req.By, req.Token)
	if err != nil {
		return nil, err
	}
	if req.Stopped {
		if now, err = a.awaitSilence(ctx, at, now); err != nil {
			return nil, err
		}
	}
	takeover := &pb.Takeover{
		Subject: req.Subject, Epoch: cmp.Or(req.Epoch, now.Epoch), Current: req.Epoch == 0, To: req.To, Stopped: req.Stopped, Token: token,
		Reason: refusal.Clip("taken over by " + cmp.Or(req.By, "an operator") + ": " + cmp.Or(req.Reason, "no reason given")),
	}
	if req.Epoch == 0 && req.Token == 0 {
		takeover.Unnamed = chain.Digest(req.To, strconv.FormatBool(req.Stopped), []byte(takeover.Reason))
	}
	if takeover.Epoch >= now.Epoch { // An epoch that is over needs no successor.
		takeover.To = cmp.Or(req.To, at.Operator.Choose(req.Subject, now.Holder.GetName()))
		if err := checkHost(at, takeover.To, req.Subject, true); err != nil {
			return nil, err
		}
	}
	if takeover.SilentRuns, err = a.silentDockedRuns(ctx, req.Subject); err != nil {
		return nil, err
	}
	return a.carryOut(ctx, req.Subject, &pb.Command{Command: &pb.Command_Takeover{Takeover: takeover}})
}

// silentDockedRuns lists the tractors' runs that handed a subject over with an action under way, and are not heard.
func (a admin) silentDockedRuns(ctx context.Context, id string) (runs []uint64, err error) {
	standing, err := a.earlierRuns(ctx, id)
	for _, run := range standing.GetSilentDocked() {
		runs = append(runs, run.Id)
	}
	return runs, err
}

// begin describes a subject once the decision has its token, so that no earlier decision can land unseen.
func (a admin) begin(ctx context.Context, id, by string, given uint64) (now *tesselv1.Description, at *Site, token uint64, err error) {
	at, refused := a.siteOf(id)
	if refused = cmp.Or(refused, checkName("by", cmp.Or(by, "anyone"))); refused != nil {
		return nil, nil, 0, refused
	}
	if token, err = a.token(ctx, given, &tesselv1.BeginDecisionRequest{Subject: id}); err != nil {
		return nil, nil, 0, err
	}
	now, err = a.Describe(ctx, &tesselv1.DescribeRequest{Subject: id})
	return now, at, token, err
}

// carryOut sends a decision to its subject's shard, and describes the subject afterwards.
func (a admin) carryOut(ctx context.Context, id string, c *pb.Command) (*tesselv1.Description, error) {
	if err := a.command(ctx, id, c); err != nil {
		return nil, err
	}
	now, err := a.Describe(ctx, &tesselv1.DescribeRequest{Subject: id})
	if err != nil { // A retryable refusal would say that nothing was done.
		return nil, refusal.New(refusal.Unknown, "the decision is saved, but its subject could not be described: %v", err)
	}
	return now, nil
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
