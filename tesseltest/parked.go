package tesseltest

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Parked returns the work that a subject's handlers have failed on, with what waits
// behind it. [Site.Advance] brings the next tries, and [Site.Crash] brings them at once.
func (s *Site) Parked(subject string) (parked []*tesselv1.Parked) {
	s.t.Helper()
	s.mustHost(subject)
	for request := (&tesselv1.ListParkedRequest{Subject: subject}); ; {
		answer, err := s.cluster.query(&pb.Query{Query: &pb.Query_Parked{Parked: request}})
		s.must(err)
		parked, request.PageToken = append(parked, answer.GetParked().Parked...), answer.GetParked().NextPageToken
		if request.PageToken == "" {
			return parked
		}
	}
}

// RetryParked tries all of a subject's parked work now, as an operator can.
func (s *Site) RetryParked(subject string) {
	s.t.Helper()
	s.unpark(&pb.Unpark{Subject: subject})
}

// DiscardParked gives up a parked message or timer, as an operator can.
func (s *Site) DiscardParked(parked *tesselv1.Parked) {
	s.t.Helper()
	s.unpark(&pb.Unpark{Subject: parked.Subject, Id: parked.Id, Discard: refusal.New(refusal.Discarded, "by the test")})
}

func (s *Site) unpark(u *pb.Unpark) {
	s.t.Helper()
	s.mustHost(u.Subject)
	s.must(s.cluster.command(&pb.Command{Command: &pb.Command_Unpark{Unpark: u}}))
	s.settle()
}
