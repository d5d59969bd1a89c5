package seeded

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// What a decision asks for. It does not matter to which host a subject is pinned, since a drain moves a pin.
const (
	pinned   = "a pin"
	unpinned = "no pin"
	active   = "ACTIVE"
	draining = "DRAINING"
	leaving  = "LEAVING"
)

var statesAsked = map[string]string{
	tesselv1.Admin_UndrainServer_FullMethodName: active, tesselv1.Admin_DrainServer_FullMethodName: draining, tesselv1.Admin_RemoveServer_FullMethodName: leaving,
}

// decision is one call by an operator.
type decision struct {
	wants string
	at    time.Time
	// began and ended count the ledger's events, since many happen at one moment of fake time.
	began, ended int
	err          error
}

func (d *decision) refused() bool {
	return refusal.Is(d.err, refusal.WrongState) || refusal.Is(d.err, refusal.NotFound)
}

// overrules reports whether the decision was accepted, and made after the caller of another had stopped waiting.
// A drain does not call a removal off.
func (d *decision) overrules(other *decision) bool {
	return d.err == nil && d.began > other.ended && d.wants != other.wants && (d.wants != draining || other.wants != leaving)
}

// ledger has the operators' decisions, by the name of the server or the id of the subject.
type ledger struct {
	mu     sync.Mutex
	events int
	about  map[string][]*decision
}

func decided(method string, request any) (target, wants string) {
	switch request := request.(type) {
	case *tesselv1.ServerRequest:
		return request.Server, statesAsked[method]
	case *tesselv1.TakeOverSubjectRequest:
		return request.Subject, pinned
	case *tesselv1.MoveSubjectRequest:
		if request.ToAnyServer || request.To != "" {
			return request.Subject, pinned
		}
		return request.Subject, unpinned
	}
	return "", ""
}

// begin notes a call, and returns the function that notes its end.
func (l *ledger) begin(method string, request any) (end func(error)) {
	target, wants := decided(method, request)
	if target == "" {
		return func(error) {}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events++
	if l.about == nil {
		l.about = map[string][]*decision{}
	}
	d := &decision{wants: wants, at: time.Now(), began: l.events, ended: math.MaxInt, err: errors.New("no answer yet")}
	l.about[target] = append(l.about[target], d)
	return func(err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.events++
		d.ended, d.err = l.events, err
	}
}

func (l *ledger) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	end := l.begin(method, request)
	err := invoke(ctx, method, request, reply, conn, options...)
	if err == nil {
		end(nil)
	} else {
		refused, _ := apiwire.FromStatus(err)
		end(refused)
	}
	return err
}

// demandLastWords fails if a server's state or a subject's pin comes only from calls that were refused or overruled.
// The runtime unpins subjects by itself, and pins those of tractors, so those prove nothing.
func (l *ledger) demandLastWords(endings []*ending) (err error) {
	for _, e := range endings {
		for _, host := range e.status.Hosts {
			state := min(host.State, tesselv1.ServerState_LEAVING).String()
			if host.Class == tesselv1.HostClass_SERVER {
				err = errors.Join(err, l.explain(host.Name, active, state))
			}
		}
		for _, subject := range e.subjects {
			if subject.PinnedTo != "" && subject.Tractor == nil {
				err = errors.Join(err, l.explain(subject.Subject, unpinned, pinned))
			}
		}
	}
	return err
}

// explain demands a standing decision that wants what the target ended up with.
func (l *ledger) explain(target, atFirst, atLast string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.about[target]
	for _, d := range append([]*decision{{wants: atFirst}}, calls...) {
		if d.wants == atLast && !d.refused() && !slices.ContainsFunc(calls, func(later *decision) bool { return later.overrules(d) }) {
			return nil
		}
	}
	text := fmt.Sprintf("%s ended up with %q, which only calls that were refused or overruled asked for", target, atLast)
	for _, d := range calls {
		text += fmt.Sprintf("\n  %s: asked for %q, and got the error %v", d.at.Format("15:04:05.000"), d.wants, d.err)
	}
	return errors.New(text)
}

// watched is an operator's client whose decisions go into a ledger.
type watched struct {
	tesselv1.AdminClient
	*ledger
}

func (l *ledger) watch(c *client.Client) tesselv1.AdminClient { return watched{c.Admin(), l} }

func noted[Request, Reply any](ctx context.Context, l *ledger, method string, call func(context.Context, Request, ...grpc.CallOption) (Reply, error), request Request) (Reply, error) {
	end := l.begin(method, request)
	reply, err := call(ctx, request)
	end(err)
	return reply, err
}

func (w watched) DrainServer(ctx context.Context, request *tesselv1.ServerRequest, _ ...grpc.CallOption) (*tesselv1.SiteStatus, error) {
	return noted(ctx, w.ledger, tesselv1.Admin_DrainServer_FullMethodName, w.AdminClient.DrainServer, request)
}

func (w watched) UndrainServer(ctx context.Context, request *tesselv1.ServerRequest, _ ...grpc.CallOption) (*tesselv1.SiteStatus, error) {
	return noted(ctx, w.ledger, tesselv1.Admin_UndrainServer_FullMethodName, w.AdminClient.UndrainServer, request)
}

func (w watched) RemoveServer(ctx context.Context, request *tesselv1.ServerRequest, _ ...grpc.CallOption) (*tesselv1.SiteStatus, error) {
	return noted(ctx, w.ledger, tesselv1.Admin_RemoveServer_FullMethodName, w.AdminClient.RemoveServer, request)
}

func (w watched) MoveSubject(ctx context.Context, request *tesselv1.MoveSubjectRequest, _ ...grpc.CallOption) (*tesselv1.Description, error) {
	return noted(ctx, w.ledger, tesselv1.Admin_MoveSubject_FullMethodName, w.AdminClient.MoveSubject, request)
}

func (w watched) TakeOverSubject(ctx context.Context, request *tesselv1.TakeOverSubjectRequest, _ ...grpc.CallOption) (*tesselv1.Description, error) {
	return noted(ctx, w.ledger, tesselv1.Admin_TakeOverSubject_FullMethodName, w.AdminClient.TakeOverSubject, request)
}
