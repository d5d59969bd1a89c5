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
	"github.com/tessel-freight/tessel/internal/core/version"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// stateTime bounds the work for another process's reader.
const stateTime = 5 * time.Second

// stateReaders takes each read of a state to a host that has the kind's code.
type stateReaders struct {
	node *lifetime
	// open holds a chan *pb.Answer for each stateAsk.
	open sync.Map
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
	n, read := s.node, s.node.host.ReadState
	if n.cfg.isServer() && n.roster.View().Heard[from].GetGuest() {
		read = s.read
	}
	state, err := read(ctx, ask.Query.GetState().GetSubject())
	reply := &pb.Reply{Ticket: ask.Ticket, Answer: &pb.Answer{Answer: &pb.Answer_State{State: state}}}
	if err != nil {
		reply.Answer = shard.Refused(refusal.From(err))
	}
	if !n.mesh.OfferAnswer(from, membership.StateAnswerChannel, pb.Encode(reply)) {
		reply.Answer = shard.Refused(refusal.New(refusal.Overloaded, "the link from %s had no room for the state", n.cfg.Name))
		n.mesh.Offer(from, membership.StateAnswerChannel, pb.Encode(reply))
	}
}

func (s *stateReaders) read(ctx context.Context, id string) (*tesselv1.SubjectState, error) {
	if s.node.roster.Format() < version.ReadsStates {
		return nil, refusal.AwaitsFinish("reading a state", version.ReadsStates)
	}
	host, err := s.choose(id)
	switch {
	case err != nil:
		return nil, err
	case host == s.node.roster.Name():
		return s.node.host.ReadState(ctx, id)
	}
	return s.ask(ctx, host, id)
}

// choose prefers this process. A guest hears no workers, so it leaves the choice to the shard's leader.
func (s *stateReaders) choose(id string) (string, error) {
	n := s.node
	if n.cfg.guest {
		return n.roster.View().Leaders[subject.Shard(id, n.cfg.Shards)].Link.Name, nil
	}
	view, kindName := n.viewFor(id)
	if len(view.Heard) == 0 {
		return "", refusal.New(refusal.Unavailable, "the shard of %s did not answer", id)
	}
	if view.Heard[n.roster.Name()].Runs(kindName) {
		return n.roster.Name(), nil
	}
	if host := view.Since(version.ReadsStates).Choose(id, kindName, ""); host != "" {
		return host, nil
	}
	return "", refusal.New(refusal.NoHost, "no running server or worker of version %d or later has the kind %q", version.ReadsStates, kindName)
}

func (s *stateReaders) ask(ctx context.Context, host, id string) (*tesselv1.SubjectState, error) {
	n, key, answered := s.node, stateAsk{host, rand.Uint64()}, make(chan *pb.Answer, 1)
	s.open.Store(key, answered)
	defer s.open.Delete(key)
	ask := &pb.Ask{Ticket: &pb.Ticket{Tag: key.tag}, Query: &pb.Query{Query: &pb.Query_State{State: &tesselv1.GetStateRequest{Subject: id}}}}
	view, changed := n.roster.Watch()
	link := view.Link(host)
	for sent := n.mesh.Offer(host, membership.StateChannel, pb.Encode(ask)); sent && view.Link(host) == link; view, changed = n.roster.Watch() {
		select {
		case answer := <-answered:
			if refused := answer.GetRefusal(); refused != nil {
				return nil, refused
			}
			return answer.GetState(), nil
		case <-changed:
		case <-ctx.Done():
			sent = false
		}
	}
	return nil, refusal.New(refusal.Unavailable, "the host %q did not give the state of %s", host, id)
}
