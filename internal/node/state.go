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
	"github.com/tessel-freight/tessel/internal/host"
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
	// open holds a chan *pb.Answer for each stateAsk.
	open sync.Map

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
				asker.(chan *pb.Answer) <- reply.Answer
			}
		}
	})
}

func (s *stateReaders) serve(ctx context.Context, from string, ask *pb.Ask) {
	ctx, cancel := context.WithTimeout(ctx, stateTime)
	defer cancel()
	if ask.Ticket.GetRound() == suspectRound {
		ctx = host.Suspect(ctx)
	}
	n, read := s.node, s.node.host.ReadState
	if n.cfg.isServer() && n.roster.View().Heard[from].GetGuest() {
		read = s.read
	}
	state, err := read(ctx, ask.Query.GetState())
	reply := &pb.Reply{Ticket: ask.Ticket, Answer: &pb.Answer{Answer: &pb.Answer_State{State: state}}}
	if err != nil {
		reply.Answer = shard.Refused(refusal.From(err))
	}
	if !n.mesh.OfferAnswer(from, membership.StateAnswerChannel, pb.Encode(reply)) {
		reply.Answer = shard.Refused(refusal.New(refusal.Overloaded, "the link from %s had no room for the state", n.cfg.Name))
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
	view, kindName := n.viewFor(id)
	if len(view.Heard) == 0 {
		return nil, refusal.New(refusal.Unavailable, "the shard of %s did not answer", id)
	}
	err = refusal.New(refusal.NoHost, "no running server or worker has the kind %q", kindName)
	// A shard does not list a retired subject's events. So where one build fails on a journal, each other is asked.
	for {
		name := n.roster.Name()
		if view.Heard[name].Runs(kindName) {
			state, err = n.host.ReadState(ctx, req)
		} else if name = view.Choose(id, kindName, ""); name != "" {
			state, err = s.ask(ctx, name, req)
		}
		if name == "" || !refusal.Is(err, refusal.Stopped) {
			return state, err
		}
		view = view.Unlike(name)
	}
}

func (s *stateReaders) ask(ctx context.Context, name string, req *tesselv1.GetStateRequest) (*tesselv1.SubjectState, error) {
	id := req.GetSubject()
	n, key, answered := s.node, stateAsk{name, rand.Uint64()}, make(chan *pb.Answer, 1)
	s.open.Store(key, answered)
	defer s.open.Delete(key)
	ask := &pb.Ask{Ticket: s.ticket(key.tag, id), Query: &pb.Query{Query: &pb.Query_State{State: req}}}
	view, changed := n.roster.Watch()
	link := view.Link(name)
	for sent := n.mesh.Offer(name, membership.StateChannel, pb.Encode(ask)); sent; view, changed = n.roster.Watch() {
		if view.Link(name) != link {
			s.noteLost(id, true)
			break
		}
		select {
		case answer := <-answered:
			if refused := answer.GetRefusal(); refused != nil {
				return nil, refused
			}
			s.noteLost(id, false)
			return answer.GetState(), nil
		case <-changed:
		case <-ctx.Done():
			sent = false
		}
	}
	return nil, refusal.New(refusal.Unavailable, "the host %q did not give the state of %s", name, id)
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
