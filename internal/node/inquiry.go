package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/host"
)

// inquiryTime bounds the wait for another host's answer.
const inquiryTime = time.Second

// inquiries lets hosts ask each other whether they are still at work on a call or a request.
type inquiries struct {
	node *lifetime
	// open holds a chan bool for each nonce.
	open sync.Map
}

// listen starts to answer, once the node has its host. Workers and guests have links only to servers, which pass their inquiries on.
func (q *inquiries) listen() {
	n := q.node
	n.mesh.Handle(membership.InquiryChannel, func(from string, data []byte) {
		inquiry := new(pb.Inquiry)
		switch {
		case inquiry.UnmarshalVT(data) != nil:
		case inquiry.Asked == n.roster.Name():
			q.answer(inquiry, func(atWork bool) {
				inquiry.AtWork = atWork
				n.mesh.Send(from, membership.InquiryAnswerChannel, pb.Encode(inquiry))
			})
		case inquiry.Asker == from:
			n.mesh.Send(inquiry.Asked, membership.InquiryChannel, pb.Encode(inquiry))
		}
	})
	n.mesh.Handle(membership.InquiryAnswerChannel, func(from string, data []byte) {
		answer := new(pb.Inquiry)
		switch {
		case answer.UnmarshalVT(data) != nil:
		case answer.Asker == n.roster.Name():
			if asker, waits := q.open.LoadAndDelete(answer.Nonce); waits {
				asker.(chan bool) <- answer.AtWork
			}
		case answer.Asked == from:
			n.mesh.Send(answer.Asker, membership.InquiryAnswerChannel, pb.Encode(answer))
		}
	})
}

func (q *inquiries) answer(inquiry *pb.Inquiry, done func(atWork bool)) {
	switch {
	case inquiry.TractorBoot != 0:
		q.node.fleet.Inquire(inquiry, done)
	case inquiry.RequestId != "":
		q.node.host.HasRequest(inquiry.Subject, inquiry.RequestId, inquiry.Sequence, done)
	default:
		q.node.host.AtWork(inquiry.Subject, inquiry.Commitment, done)
	}
}

// wayTo returns the host itself if it is heard, or else any server that hears it, or "".
func (q *inquiries) wayTo(host string) string {
	heard := q.node.roster.View().Heard
	if _, direct := heard[host]; direct {
		return host
	}
	for name, member := range heard {
		if member.Class == tesselv1.HostClass_SERVER && slices.Contains(member.Hears, host) {
			return name
		}
	}
	return ""
}

// ask is host.Config.Inquire.
func (q *inquiries) ask(ctx context.Context, name, subject, commitment string) bool {
	names := []string{name}
	if name == host.AnyHost {
		names = q.others()
	}
	answers := make(chan bool, len(names))
	for _, name := range names {
		go func() {
			atWork, _ := q.put(ctx, &pb.Inquiry{Asked: name, Subject: subject, Commitment: commitment})
			answers <- atWork
		}()
	}
	atWork := false
	for range names {
		atWork = <-answers || atWork
	}
	return atWork
}

// others lists the hosts that are heard, here or by a server.
func (q *inquiries) others() (names []string) {
	for name, member := range q.node.roster.View().Heard {
		if names = append(names, name); member.Class == tesselv1.HostClass_SERVER {
			names = append(names, member.Hears...)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == q.node.roster.Name() })
}

// mayBeAtWork judges a host that did not answer. One that is heard, here or by a server, may be.
// So may a tractor that is not heard, since it goes on offline.
func (q *inquiries) mayBeAtWork(inquiry *pb.Inquiry) bool {
	return inquiry.TractorBoot != 0 || q.wayTo(inquiry.Asked) != ""
}

// put puts a question to a host.
func (q *inquiries) put(ctx context.Context, inquiry *pb.Inquiry) (atWork, answered bool) {
	host := inquiry.Asked
	way := q.wayTo(host)
	if way == "" {
		return q.mayBeAtWork(inquiry), false
	}
	nonce, answer := rand.Uint64(), make(chan bool, 1)
	q.open.Store(nonce, answer)
	defer q.open.Delete(nonce)
	if inquiry.Nonce, inquiry.Asker = nonce, q.node.roster.Name(); host == inquiry.Asker {
		q.answer(inquiry, func(atWork bool) { answer <- atWork })
	} else {
		q.node.mesh.Send(way, membership.InquiryChannel, pb.Encode(inquiry))
	}
	select {
	case atWork := <-answer:
		return atWork, true
	case <-time.After(inquiryTime):
	case <-ctx.Done():
	}
	return q.mayBeAtWork(inquiry), false
}
