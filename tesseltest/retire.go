package tesseltest

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// Retired reports whether a subject has retired. [Site.Parked] gives the messages that have come for it since.
func (s *Site) Retired(subject string) bool {
	s.t.Helper()
	s.mustHost(subject)
	authority, err := s.cluster.shard.Authority(subject)
	s.must(err)
	return authority.Retired
}

// Retire retires a subject, as an operator can. It returns the refusal if the subject owes or awaits anything.
func (s *Site) Retire(subject string) error {
	s.t.Helper()
	s.mustHost(subject)
	if s.fleet.of(subject).onItsOwn() {
		return shard.CannotRetire(subject, shard.Obstacle(true, 0, 0, 0))
	}
	defer s.settle()
	retire := &pb.Retire{Subject: subject, Retirement: &tesselv1.Retirement{By: "test", Reason: "the test retired it"}}
	if refused := s.cluster.submit(&pb.Command{Command: &pb.Command_Retire{Retire: retire}}).Refusal; refused != nil {
		return refused
	}
	return nil
}

// askShard answers a request to a retired subject.
func (s *Site) askShard(r *tesselv1.SendRequest) *tesselv1.Receipt {
	request := &tesselv1.QueuedRequest{Id: &tesselv1.RequestID{Name: r.RequestId, Sequence: r.Sequence}, Command: r.Command, Data: r.Data}
	post := &pb.Post{Subject: r.Subject, Item: &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Request{Request: request}}}
	return s.cluster.submit(&pb.Command{Command: &pb.Command_Post{Post: post}}).Receipt
}
