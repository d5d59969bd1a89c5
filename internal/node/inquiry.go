package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// inquiryTime bounds the wait for another host's answer.
const inquiryTime = time.Second

// inquiries lets hosts ask each other whether they are still at work on a call.
type inquiries struct {
	node *lifetime
	// open holds a chan bool for each nonce.
	open sync.Map
}

// listen starts to answer, once the node has its host.
func (q *inquiries) listen() {
	n := q.node
	n.mesh.Handle(membership.InquiryChannel, func(from string, data []byte) {
		if inquiry := new(pb.Inquiry); inquiry.UnmarshalVT(data) == nil {
			n.host.AtWork(inquiry.Subject, inquiry.Commitment, func(atWork bool) {
				inquiry.AtWork = atWork
				n.mesh.Send(from, membership.InquiryAnswerChannel, pb.Encode(inquiry))
			})
		}
	})
	n.mesh.Handle(membership.InquiryAnswerChannel, func(_ string, data []byte) {
		if answer := new(pb.Inquiry); answer.UnmarshalVT(data) == nil {
			if asker, waits := q.open.LoadAndDelete(answer.Nonce); waits {
				asker.(chan bool) <- answer.AtWork
			}
		}
	})
}

// ask is host.Config.Inquire. A host that is heard and does not answer may be at work.
func (q *inquiries) ask(ctx context.Context, host, subject, commitment string) bool {
	heard := func() bool {
		_, heard := q.node.roster.View().Heard[host]
		return heard
	}
	if !heard() {
		return false
	}
	nonce, answer := rand.Uint64(), make(chan bool, 1)
	q.open.Store(nonce, answer)
	defer q.open.Delete(nonce)
	q.node.mesh.Send(host, membership.InquiryChannel, pb.Encode(&pb.Inquiry{Nonce: nonce, Subject: subject, Commitment: commitment}))
	select {
	case atWork := <-answer:
		return atWork
	case <-time.After(inquiryTime):
	case <-ctx.Done():
	}
	return heard()
}
