package uplink

import (
	"context"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// The calls that a session's callers may have open. They leave room at the
// server for uploads, and for the calls of an earlier session.
const (
	sessionCalls = MaxCalls / 2
	sessionBytes = MaxCallBytes / 2
)

// Session is one unbroken spell online. When it ends, its open calls get
// no answer, and may or may not take effect.
type Session struct {
	client *Client
	ctx    context.Context
	end    context.CancelFunc

	// Guarded by the client's lock.
	link        *link
	attachment  uint64
	calls       map[uint64]openCall
	bytes       int
	wantsCredit bool
	credit      uint32
	// lastLarge is the tag of the newest call that has several pieces, until it is answered.
	lastLarge uint64

	// largeSend holds a token while a large request, of largeBytes, is crossing.
	largeSend  chan struct{}
	largeBytes atomic.Int64
}

type openCall struct {
	done  func(*pb.Down)
	bytes int
}

func newSession(l *link, attachment uint64) *Session {
	s := &Session{client: l.client, link: l, attachment: attachment, calls: map[uint64]openCall{}, largeSend: make(chan struct{}, 1)}
	s.ctx, s.end = context.WithCancel(l.client.tasks.Context())
	return s
}

// Context ends with the session.
func (s *Session) Context() context.Context { return s.ctx }

// Version is the one that the session's link speaks.
func (s *Session) Version() uint32 {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	return s.link.version
}

func (s *Session) receive(down *pb.Down) (done func(*pb.Down)) {
	if s.wantsCredit {
		s.credit += down.Credit
	}
	call := s.calls[down.Tag]
	delete(s.calls, down.Tag)
	if s.bytes -= call.bytes; down.Tag == s.lastLarge {
		s.lastLarge = 0
	}
	return call.done
}

// Announce tells the server how the tractor stands, without waiting for the next heartbeat.
func (s *Session) Announce() {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.ctx.Err() == nil {
		s.link.heartbeat()
	}
}

// WantCredit joins the line for credit, or leaves it.
func (s *Session) WantCredit(wanted bool) {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.wantsCredit != wanted && s.ctx.Err() == nil {
		s.wantsCredit, s.credit = wanted, 0
		s.link.heartbeat()
	}
}

// TakeCredit takes one credit, if there is any.
func (s *Session) TakeCredit() bool {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.credit == 0 {
		return false
	}
	s.credit--
	return true
}

// Upload sends an upload behind the earlier ones. The caller bounds how many are open. done must not block.
func (s *Session) Upload(upload *pb.Upload, onCredit bool, done func(*pb.Result)) {
	call := &pb.Call{Call: &pb.Call_Command{Command: &pb.Command{Command: &pb.Command_Upload{Upload: upload}}}}
	s.start(split(call, onCredit), 0, func(down *pb.Down) { done(down.Result) })
}

// start reports false if the call counts for bytes, and there is no room.
func (s *Session) start(pieces []*pb.Up, bytes int, done func(*pb.Down)) bool {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ctx.Err() != nil || bytes > 0 && (len(s.calls) >= sessionCalls || s.bytes+bytes > sessionBytes) {
		return false
	}
	c.lastTag++
	s.calls[c.lastTag], s.bytes = openCall{done, bytes}, s.bytes+bytes
	if len(pieces) > 1 {
		s.lastLarge = c.lastTag
	}
	for _, up := range pieces {
		// On a slow network, any other heartbeat would wait behind all the pieces.
		if up.Tag = c.lastTag; up.More || s.link.sinceBeat >= rideTicks {
			s.link.stamp(up)
		}
		s.link.send(up)
	}
	return true
}

// call waits for an answer. unanswered is the code for a call that was sent in vain.
func (s *Session) call(ctx context.Context, call *pb.Call, unanswered refusal.Code) (*pb.Down, *tesselv1.Refusal) {
	return s.callThen(ctx, call, unanswered, func() {})
}

// callThen runs sent before it waits, even if the call was not made.
func (s *Session) callThen(ctx context.Context, call *pb.Call, unanswered refusal.Code, sent func()) (*pb.Down, *tesselv1.Refusal) {
	answers := make(chan *pb.Down, 1)
	started := s.start(split(call, false), call.SizeVT(), func(down *pb.Down) { answers <- down })
	if sent(); !started {
		if s.ctx.Err() != nil {
			return nil, Offline()
		}
		return nil, refusal.New(refusal.Overloaded, "the tractor's link has too many calls open")
	}
	select {
	case down := <-answers:
		return down, nil
	case <-ctx.Done():
		return nil, refusal.New(unanswered, "the site did not answer in time")
	case <-s.ctx.Done():
		return nil, refusal.New(unanswered, "the tractor's link broke before the site answered")
	}
}

// Offline is the refusal for what needs a link.
func Offline() *tesselv1.Refusal { return refusal.New(refusal.Offline, "this tractor is offline") }

// Command returns an error if it has no result.
func (s *Session) Command(ctx context.Context, c *pb.Command) (*pb.Result, error) {
	down, refused := s.call(ctx, &pb.Call{Call: &pb.Call_Command{Command: c}}, refusal.Unknown)
	if refused != nil {
		return nil, refused
	}
	if down.Result == nil {
		return nil, refusal.New(refusal.Unknown, "the server's answer has no result")
	}
	return down.Result, nil
}

// Query reads the shard of the query's subject. A refusal in the answer comes back as the error.
func (s *Session) Query(ctx context.Context, q *pb.Query) (*pb.Answer, error) {
	if standing := q.GetStanding(); standing != nil {
		standing.Version = version.Current
	}
	down, refused := s.call(ctx, &pb.Call{Call: &pb.Call_Query{Query: q}}, refusal.Offline)
	if refused == nil {
		refused = down.Answer.GetRefusal()
	}
	if refused != nil {
		return nil, refused
	}
	return down.Answer, nil
}

// turnWait is how much of its hop's time a large request may spend behind others.
const turnWait = limits.CommandAge / 2

// awaitTurn lets one large request cross at a time. A server allows each only the time for its own data,
// so one that went behind others would fill a slow link, and then be refused.
func (s *Session) awaitTurn(ctx context.Context, bytes int) *tesselv1.Refusal {
	ctx, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	select {
	case s.largeSend <- struct{}{}:
		s.largeBytes.Store(int64(bytes))
		return nil
	case <-s.ctx.Done():
		return Offline()
	case <-ctx.Done():
		refused := refusal.New(refusal.Overloaded, "the tractor's link is busy with other large requests")
		refused.RetryAfterMs = max(refused.RetryAfterMs, uint32(max(limits.Crossing(int(s.largeBytes.Load()))-turnWait, 0).Milliseconds()))
		return refused
	}
}

// endTurn frees the turn once all that was sent has crossed. A server refuses an empty command as soon as it has read that far.
func (s *Session) endTurn() {
	probe := &pb.Call{Call: &pb.Call_Command{Command: new(pb.Command)}}
	s.start(split(probe, false), 0, func(*pb.Down) { <-s.largeSend })
}

// Send forwards a valid request that has an id.
func (s *Session) Send(ctx context.Context, req *tesselv1.SendRequest) *tesselv1.Receipt {
	s.client.mu.Lock()
	heard := s.link.uptimeMS
	s.client.mu.Unlock()
	sent := func() {}
	if len(req.Data) > pieceBytes {
		if refused := s.awaitTurn(ctx, len(req.Data)); refused != nil {
			return refusal.Receipt(refused)
		}
		sent = s.endTurn
	}
	down, refused := s.callThen(ctx, &pb.Call{Call: &pb.Call_Send{Send: req}, HeardMs: heard}, refusal.Unknown, sent)
	if refused == nil && down.Receipt == nil {
		refused = refusal.New(refusal.Unknown, "the server's answer has no receipt")
	}
	if refused != nil {
		return refusal.Receipt(refused)
	}
	return down.Receipt
}
