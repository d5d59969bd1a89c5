package edge

import (
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// queuedIDs holds the requests that this tractor knows to wait in its subject's inbox, or to be parked.
// A failure on board would be their first result, and so use up a request that was accepted.
type queuedIDs map[queuedID]bool

type queuedID struct {
	name     string
	sequence uint64
}

func (q queuedIDs) add(name string, sequence uint64) {
	if len(q) >= 2*limits.InboxItems {
		clear(q) // Most of them have left the inbox on another host.
	}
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

// spare denies a step that refuses a request whose copy waits, and otherwise returns nil.
func (q queuedIDs) spare(entry *tesselv1.Entry) *pb.Result {
	id, failure := entry.Request.GetId(), entry.Request.GetRefusal()
	if failure == nil || entry.Takes != 0 || !q[queuedID{id.GetName(), id.GetSequence()}] {
		return nil
	}
	return deny(pb.Verdict_DUPLICATE, refusal.Unavailable, "the request is queued, and will be tried from the inbox; on board it met %v", failure)
}
