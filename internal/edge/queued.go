package edge

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
)

// queuedIDs holds the requests that this tractor knows to wait in its subject's inbox, or to be parked.
// Within a chain each leaves by a step on board, so the shard's limits on those bound it. A new chain starts from ledger.reserved.
// A failure on board under such an id is not recorded. For any other, the shard keeps the copy and says so.
type queuedIDs map[queuedID]bool

type queuedID struct {
	name     string
	sequence uint64
}

func (q queuedIDs) add(name string, sequence uint64) {
	q[queuedID{strings.Clone(name), sequence}] = true
}

func (q queuedIDs) list() (ids []*tesselv1.RequestID) {
	for id := range q {
		ids = append(ids, &tesselv1.RequestID{Name: id.name, Sequence: id.sequence})
	}
	return ids
}

// follow sees each step of the subject.
func (q queuedIDs) follow(entry *tesselv1.Entry) {
	if id := entry.Parked.GetRequest(); id != nil {
		q.add(id.Name, id.Sequence)
	} else if id := entry.Request.GetId(); id != nil {
		delete(q, queuedID{id.Name, id.Sequence})
	}
}

// spare denies a step that refuses a request whose copy is known to wait, and otherwise returns nil.
func (l *ledger) spare(entry *tesselv1.Entry) *pb.Result {
	id, failure := entry.Request.Id, entry.Request.Refusal
	if failure == nil || entry.Takes != 0 {
		return nil
	}
	if _, reserved := l.reserved[shard.KeyOfID(id.Name, id.Sequence)]; !reserved && !l.queued[queuedID{id.Name, id.Sequence}] && !l.mirror.Waits(id) {
		return nil
	}
	return &pb.Result{Verdict: pb.Verdict_DUPLICATE, Refusal: errQueued(failure)}
}

// noteQueued takes the site's answer to a request that was forwarded while the subject arrived.
func (l *ledger) noteQueued(req *tesselv1.SendRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.claims() && l.outcome(req.RequestId, req.Sequence) == nil {
		l.queued.add(req.RequestId, req.Sequence)
	}
}

func errQueued(failure *tesselv1.Refusal) *tesselv1.Refusal {
	return refusal.New(refusal.Unavailable, "the request is queued, and will be tried from the inbox; on board it met %v", failure)
}

// noteSpared takes the shard's word that a failure, which it has saved, is not its request's result.
// It comes before the step counts as saved, so nobody is told that the failure is final.
func (l *ledger) noteSpared(raw []byte) {
	spared := requestIn(raw)
	l.applySpared(spared)
	if l.spared == nil {
		l.spared = map[uint64]bool{}
	}
	l.spared[spared.Receipt.Position] = true
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Spared{Spared: spared}}, nil)
}

func (l *ledger) applySpared(spared *pb.Remembered) {
	l.requests.withdraw(spared.Id, spared.Receipt.Position)
	l.queued.add(spared.Id.Name, spared.Id.Sequence)
}

// noteContested takes the shard's word that a step has the id of a queued request. Like noteSpared, it comes before the step counts as saved.
func (l *ledger) noteContested(raw []byte) {
	contested := requestIn(raw)
	l.requests.contest(contested.Id, contested.Receipt.Position)
	l.write(&pb.SpoolRecord{Record: &pb.SpoolRecord_Contested{Contested: contested}}, nil)
}

// requestIn gives the id and position of an entry that the shard has decoded.
func requestIn(raw []byte) *pb.Remembered {
	var entry tesselv1.Entry
	_ = entry.UnmarshalVT(raw)
	return &pb.Remembered{Id: entry.Request.GetId(), Receipt: &tesselv1.Receipt{Position: entry.Position}}
}

// conflict refuses other content under the id of a request that waited when the tractor took its subject up, and otherwise returns nil.
func (l *ledger) conflict(req *tesselv1.SendRequest) *tesselv1.Refusal {
	if len(l.reserved) == 0 {
		return nil
	}
	digest, found := l.reserved[shard.KeyOfID(req.RequestId, req.Sequence)]
	if !found {
		return nil
	}
	return shard.Conflict(&pb.Outcome{Digest: digest}, req.RequestId, chain.Digest(req.Subject, req.Command, req.Data))
}
