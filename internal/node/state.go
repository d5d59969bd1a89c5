package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/host/load"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

const (
	// stateTime bounds the wait of another process's reader. It is less than a gateway's, so that the reader hears why.
	stateTime = 2500 * time.Millisecond
	// suspectRound marks the ticket of an ask whose last host was lost during it.
	suspectRound = 1
	// mostLostReads are remembered.
	mostLostReads = 4096
)

// stateReaders takes each read of a state to a host that has the kind's code.
type stateReaders struct {
	node *lifetime
	// open holds a chan *pb.Reply for each stateAsk.
	open   sync.Map
	pieces statePieces

	mu sync.Mutex
	// lost has the subjects of those asks. A worker has no disk on which to mark what it died in.
	lost map[string]bool
}

type stateAsk struct {
	host string
	tag  uint64
}

// listen starts to answer, once the node has its host.
func (s *stateReaders) listen(n *lifetime) {
	s.node = n
	tasks := syncx.NewGroup()
	n.parts.AddStop(tasks.Stop)
	n.mesh.Handle(membership.StateChannel, func(from string, frame []byte) {
		if ask := new(pb.Ask); ask.UnmarshalVT(frame) == nil {
			tasks.Go(func(ctx context.Context) { s.serve(ctx, from, ask) })
		}
	})
	n.mesh.Handle(membership.StateAnswerChannel, func(from string, frame []byte) {
		if reply := new(pb.Reply); reply.UnmarshalVT(frame) == nil {
			if asker, waits := s.open.LoadAndDelete(stateAsk{from, reply.Ticket.GetTag()}); waits {
				asker.(chan *pb.Reply) <- reply
			}
		}
	})
}

func (s *stateReaders) answer(ctx context.Context, from string, ask *pb.Ask) (*pb.Reply, error) {
	if ask.Piece != nil {
		piece, err := s.pieces.give(ask.Piece)
		return &pb.Reply{Piece: piece}, err
	}
	ctx, cancel := context.WithTimeout(ctx, stateTime)
	defer cancel()
	if ask.Ticket.GetRound() == suspectRound {
		ctx = load.Suspect(ctx)
	}
	n, read := s.node, s.node.host.ReadState
	if expire := ask.Query.GetExpire(); expire != nil {
		if n.roster.View().Heard[from].GetClass() != tesselv1.HostClass_SERVER {
			return new(pb.Reply), refusal.New(refusal.Forbidden, "only the site's servers ask for beginnings")
		}
		return &pb.Reply{Answer: new(pb.Answer)}, n.host.SaveBeginning(ctx, expire)
	}
	if n.cfg.isServer() && n.roster.View().Heard[from].GetGuest() {
		read = s.read
	}
	state, err := read(ctx, ask.Query.GetState())
	reply := &pb.Reply{Answer: &pb.Answer{Answer: &pb.Answer_State{State: state}}}
	if ask.TakesPieces && len(state.GetData()) > wholeStateBytes {
		reply.Piece, state.Data = s.pieces.leave(state.Data), nil
	}
	return reply, err
}

func (s *stateReaders) serve(ctx context.Context, from string, ask *pb.Ask) {
	n := s.node
	reply, err := s.answer(ctx, from, ask)
	if reply.Ticket = ask.Ticket; err != nil {
		reply.Answer = shard.Refused(refusal.From(err))
	}
	if !n.mesh.OfferAnswer(from, membership.StateAnswerChannel, pb.Encode(reply)) {
		reply.Piece, reply.Answer = nil, shard.Refused(refusal.New(refusal.Overloaded, "the link from %s had no room for the state", n.cfg.Name))
		n.mesh.Offer(from, membership.StateAnswerChannel, pb.Encode(reply))
	}
}

// read prefers this process.
func (s *stateReaders) read(ctx context.Context, req *tesselv1.GetStateRequest) (state *tesselv1.SubjectState, err error) {
	n, id := s.node, req.GetSubject()
	if view := n.roster.View(); view.Heard[n.roster.Name()].GetSiteId() == 0 {
		return nil, refusal.New(refusal.Unavailable, "%s has not reached its site yet", n.roster.Name())
	} else if req.GetReplay() && view.Format < shard.NamesMakers {
		return nil, refusal.AwaitsFinish("comparing a snapshot with a full replay", shard.NamesMakers)
	}
	if n.cfg.guest { // It hears no workers, so it leaves the choice to the shard's leader.
		return s.ask(ctx, n.roster.View().Leaders[subject.Shard(id, n.cfg.Shards)].Link.Name, req)
	}
	err = s.onSomeHost(id, func(name string) (err error) {
		if name == n.roster.Name() {
			state, err = n.host.ReadState(ctx, req)
		} else {
			state, err = s.ask(ctx, name, req)
		}
		return err
	})
	return state, err
}

// saveBeginning is as in host.Host.
func (s *stateReaders) saveBeginning(ctx context.Context, expire *pb.Expire) error {
	n, id := s.node, expire.Beginnings[0].Subject
	return s.onSomeHost(id, func(name string) error {
		ctx, cancel := context.WithTimeout(ctx, 2*stateTime)
		defer cancel()
		if name == n.roster.Name() {
			return n.host.SaveBeginning(ctx, expire)
		}
		_, lost, err := s.exchange(ctx, name, id, &pb.Ask{Query: &pb.Query{Query: &pb.Query_Expire{Expire: expire}}})
		if err == nil || lost {
			s.noteLost(id, lost)
		}
		return err
	})
}

// onSomeHost names a host that has a subject's kind, and prefers this one.
func (s *stateReaders) onSomeHost(id string, try func(name string) error) (err error) {
	n := s.node
	view, kindName := n.viewFor(id)
	if len(view.Heard) == 0 {
		return refusal.New(refusal.Unavailable, "the shard of %s did not answer", id)
	}
	err = refusal.New(refusal.NoHost, "no running server or worker has the kind %q", kindName)
	// A shard does not list a retired subject's events. So where one build fails on a journal, each other is asked.
	for {
		name := n.roster.Name()
		if !view.Heard[name].Runs(kindName) {
			name = view.Choose(id, kindName, "")
		}
		if name == "" {
			return err
		}
		if err = try(name); !refusal.Is(err, refusal.Stopped) {
			return err
		}
		view = view.Unlike(name)
	}
}

func (s *stateReaders) ask(ctx context.Context, name string, req *tesselv1.GetStateRequest) (*tesselv1.SubjectState, error) {
	id := req.GetSubject()
	reply, lost, err := s.exchange(ctx, name, id, &pb.Ask{Query: &pb.Query{Query: &pb.Query_State{State: req}}, TakesPieces: true})
	if err == nil || lost {
		s.noteLost(id, lost)
	}
	state := reply.GetAnswer().GetState()
	if state == nil || reply.Piece == nil {
		return state, err
	}
	state.Data, err = s.pieces.fetch(ctx, name, reply.Piece, func(piece *pb.StatePiece) ([]byte, error) {
		reply, _, err := s.exchange(ctx, name, id, &pb.Ask{Piece: piece})
		return reply.GetPiece().GetData(), err
	})
	return state, err
}

// exchange sends one ask about a subject. lost says that the link broke before the reply.
func (s *stateReaders) exchange(ctx context.Context, name, id string, ask *pb.Ask) (_ *pb.Reply, lost bool, _ error) {
	n, key, replied := s.node, stateAsk{name, rand.Uint64()}, make(chan *pb.Reply, 1)
	s.open.Store(key, replied)
	defer s.open.Delete(key)
	ask.Ticket = s.ticket(key.tag, id)
	view, changed := n.roster.Watch()
	link := view.Link(name)
	for sent := n.mesh.Offer(name, membership.StateChannel, pb.Encode(ask)); sent; view, changed = n.roster.Watch() {
		if lost = view.Link(name) != link; lost {
			break
		}
		select {
		case reply := <-replied:
			if refused := reply.Answer.GetRefusal(); refused != nil {
				return nil, false, refused
			}
			return reply, false, nil
		case <-changed:
		case <-ctx.Done():
			sent = false
		}
	}
	return nil, lost, refusal.New(refusal.Unavailable, "the host %q did not give the state of %s", name, id)
}

func (s *stateReaders) ticket(tag uint64, id string) *pb.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lost[id] {
		return &pb.Ticket{Tag: tag, Round: suspectRound}
	}
	return &pb.Ticket{Tag: tag}
}

func (s *stateReaders) noteLost(id string, lost bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.lost, id); !lost {
		return
	}
	if s.lost == nil || len(s.lost) >= mostLostReads {
		s.lost = map[string]bool{}
	}
	s.lost[id] = true
}
