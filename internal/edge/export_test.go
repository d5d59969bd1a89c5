package edge

import (
	"slices"
	"testing/synctest"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/edge/dedup"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
)

// HostFinds returns what the host would answer a retry with, if it looked the id up now.
func (t *Tractor) HostFinds(id string) *tesselv1.Receipt {
	answer, _ := t.ledger.answerHost(&pb.Query{Query: &pb.Query_Outcome{Outcome: &tesselv1.GetOutcomeRequest{RequestId: id}}}, nil)
	return answer.GetOutcome().GetReceipt()
}

// UploadTo uploads the spool of an offline tractor to a stand-in for its shard, which has four credits and answers in order.
func (t *Tractor) UploadTo(shard func(upload *pb.Upload, behindAnother bool) *pb.Result) {
	link := &standInLink{shard: shard}
	for u := (&uploader{Tractor: t, session: link}); t.Status().BacklogBytes > 0; u.land() {
		synctest.Wait() // Only flushed steps are sent, and a replayed schedule never preempts this loop.
		if err := u.send(); err != nil {
			panic(err)
		}
		for _, answer := range link.answers {
			answer()
		}
		link.answers = nil
	}
}

type standInLink struct {
	shard   func(*pb.Upload, bool) *pb.Result
	answers []func()
}

func (l *standInLink) TakeCredit() bool { return len(l.answers) < 4 }
func (l *standInLink) WantCredit(bool)  {}

func (l *standInLink) Upload(upload *pb.Upload, _ bool, done func(*pb.Result)) {
	result := l.shard(upload, len(l.answers) > 0)
	l.answers = append(l.answers, func() { done(result) })
}

// Uplink returns its links to the site.
func (t *Tractor) Uplink() *uplink.Client { return t.uplink }

// HearOfQueued stands in for so many requests being parked, and returns how many ids the tractor then keeps.
func (t *Tractor) HearOfQueued(count uint64) int {
	t.ledger.mu.Lock()
	defer t.ledger.mu.Unlock()
	for i := range count {
		t.ledger.queued.add("lane", i+1)
	}
	return len(t.ledger.queued)
}

// DoubtID leaves the mark of an id that has not run, as a rejected request does. The tractor must be idle.
func (t *Tractor) DoubtID(name string) {
	if err := t.ledger.seen.Add([]dedup.Mark{markOf(name, 0)}, t.cfg.Env.Clock.Uptime()); err != nil {
		panic(err)
	}
}

// EncodeTailOtherwise gives the kept entries other bytes with the same meaning, as an older release does to fields that it lacks.
func (t *Tractor) EncodeTailOtherwise() {
	t.ledger.mu.Lock()
	defer t.ledger.mu.Unlock()
	for i, raw := range t.ledger.tail {
		_, _, size := protowire.ConsumeField(raw)
		t.ledger.tail[i] = slices.Concat(raw[size:], raw[:size])
	}
}
