package shard

import (
	"cmp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// countedOutboxItems bounds the work of describing one queue.
const countedOutboxItems = 1000

// undelivered describes a subject's outgoing queues.
func (v *view) undelivered(h *head, room page) (list []*tesselv1.Undelivered) {
	if h.OutboxItems == 0 {
		return nil
	}
	prefix := queueTable.of(h.subject)
	v.scan(prefix, prefix.end(), func(key, first []byte) bool {
		q := queueAt(key)
		u := &tesselv1.Undelivered{Destination: &tesselv1.Undelivered_To{To: q.to}}
		if q.kind == toKey {
			u.Destination = &tesselv1.Undelivered_Key{Key: q.to}
		}
		v.scan(q.outboxItemKey(span(first).first()), q.key(outboxItemTable).end(), func(_, value []byte) bool {
			if u.Count == 0 {
				outboxItem := decode[pb.OutboxItem](value)
				u.Command, u.Position = cmp.Or(outboxItem.GetMessage().GetCommand(), outboxItem.GetMessage().GetAnswer().GetCommand()), outboxItem.Position
			}
			u.Count++
			return u.Count < countedOutboxItems
		})
		return gather(&room, &list, u)
	})
	return list
}

// Queue names one of a subject's outgoing queues. It has either a receiver or a key.
type Queue struct{ From, To, Key string }

// exported copies the names, which may point into a batch.
func (q queue) exported() Queue {
	if q.kind == toKey {
		return Queue{From: strings.Clone(q.from), Key: strings.Clone(q.to)}
	}
	from, to := cloneBoth(q.from, q.to)
	return Queue{From: from, To: to}
}

// cloneBoth allocates once. Neither may be empty.
func cloneBoth(a, b string) (_, _ string) {
	both := a + b
	return both[:len(a)], both[len(a):]
}

// Queues lists all the queues that are not empty, and reads none of their outbox items.
func Queues(tables Reader) (queues []Queue, err error) {
	err = guard(func() {
		v := viewOf(tables)
		v.scan(queueTable.key(), queueTable.key().end(), func(key, _ []byte) bool {
			queues = append(queues, queueAt(key).exported())
			return true
		})
	})
	return queues, err
}

// Front returns the first outbox items of a queue, or nil if it is empty.
func Front(tables Reader, of Queue) (front *pb.OutboxItems, err error) {
	err = guard(func() {
		v, q := viewOf(tables), queue{of.From, toSubject, of.To}
		if of.Key != "" {
			q = queue{of.From, toKey, of.Key}
		}
		if first, found := v.get(q.key(queueTable)); found {
			front = v.front(q, first)
		}
	})
	return front, err
}
