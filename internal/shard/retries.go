package shard

import (
	"math"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Nobody can send a settlement, a missed deadline or a parked item again, so if its handler fails the shard has it run
// again, by way of the inbox. The wait doubles from firstRetry to lastRetry, by the shard's own clock. It ends
// early when the subject leaves the run that failed, since the next holder may have other code.
const (
	firstRetry = time.Second
	lastRetry  = 10 * time.Minute
	// noRetry is the time of a retry that waits for another holder, or for an operator.
	noRetry = math.MaxUint64
)

// parkedAlarm is the retry of a sender's parked items, and retryAlarm that of a commitment's handler.
const parkedAlarm = 'p'

// retry names a try to come.
type retry struct {
	alarm         byte
	subject, name string
}

func (r retry) under(prefix rowKey) rowKey { return prefix.tag(r.alarm).text(r.subject).last(r.name) }
func (r retry) key() rowKey                { return r.under(retryTable.key()) }
func (r retry) dueKey(at uint64) rowKey    { return r.under(retryDueTable.key().number(at)) }

func cutRetry(key []byte) retry {
	subject, name := cutText(key[1:])
	return retry{key[0], subject, string(name)}
}

func backoff(failures uint32, last time.Duration) time.Duration {
	return min(firstRetry<<min(failures-1, 10), last)
}

func (m *Machine) retryAfter(failures uint32, last time.Duration) uint64 {
	return m.clock + uint64(backoff(failures, last).Milliseconds())
}

// setRetry replaces any earlier time. run is the one that failed.
func (m *Machine) setRetry(r retry, at, run uint64) {
	m.clearRetry(r)
	m.put(r.key(), rowKey{}.number(at).number(run))
	m.put(r.dueKey(at), nil)
	m.nextRetry = min(m.nextRetry, at)
}

func (m *Machine) clearRetry(r retry) {
	if at, found := m.get(r.key()); found {
		m.remove(r.key())
		m.remove(r.dueKey(decodeNumber(at)))
	}
}

// retryIn is 0 unless a try has a time that is still to come.
func (v *view) retryIn(r retry) (ms uint64) {
	if at, found := v.get(r.key()); found && decodeNumber(at) != noRetry {
		return max(decodeNumber(at), v.clock) - v.clock
	}
	return 0
}

// retryNow makes all of a subject's retries due.
func (m *Machine) retryNow(subject string) {
	for _, alarm := range []byte{parkedAlarm, retryAlarm} {
		m.hasten(retryTable.key().tag(alarm).text(subject), func(uint64) bool { return true })
	}
}

// retryFailuresOf makes the retries of all that failed on a run due.
func (m *Machine) retryFailuresOf(run uint64) {
	m.hasten(retryTable.key(), func(failed uint64) bool { return failed == run })
}

func (m *Machine) hasten(prefix rowKey, failedOn func(run uint64) bool) {
	var due []retry
	m.scan(prefix, prefix.end(), func(key, value []byte) bool {
		if failedOn(decodeNumber(value[numberBytes:])) {
			due = append(due, cutRetry(key[1:]))
		}
		return true
	})
	for _, r := range due {
		m.setRetry(r, m.clock, 0)
	}
}

// NextRetry returns a reading of the shard's clock before which no retry is due.
func (m *Machine) NextRetry() uint64 { return m.nextRetry }

func (m *Machine) findNextRetry() {
	from := retryDueTable.key().number(m.nextRetry)
	m.nextRetry = noRetry
	m.scan(from, retryDueTable.key().end(), func(key, _ []byte) bool {
		m.nextRetry = decodeNumber(key[1:])
		return false
	})
}

func (m *Machine) fireRetries() {
	if m.nextRetry > m.clock {
		return
	}
	var due []retry
	m.scan(retryDueTable.key().number(m.nextRetry), retryDueTable.key().number(m.clock).end(), func(key, _ []byte) bool {
		due = append(due, cutRetry(key[1+numberBytes:]))
		return len(due) < alarmsPerBatch
	})
	for _, r := range due {
		m.clearRetry(r)
		h := m.head(r.subject)
		switch {
		case r.alarm == retryAlarm:
			m.enqueue(h, handlerRetry(r.name, m.indexedCommitment(r.subject, []byte(r.name)).Commitment.HandlerFailures))
		case m.heldByFirstRelease(h):
			m.setRetry(r, noRetry, h.Run)
		default:
			m.offer(h, Sender(r.name), 0, page{items: 1, bytes: unbounded})
		}
		m.save(h)
	}
	m.findNextRetry()
}

func handlerRetry(id string, failures uint32) *tesselv1.InboxItem {
	return &tesselv1.InboxItem{Item: &tesselv1.InboxItem_HandlerRetry{HandlerRetry: &tesselv1.HandlerRetry{Commitment: id, Failures: failures}}}
}

// draftRetry keeps the time of the next try in the row only under the first rules, which went by the leader's wall clock.
func (m *Machine) draftRetry(d *draft, change *tesselv1.CommitmentChange, after *pb.CommitmentRow) {
	if change.GetHandlerRetried() {
		d.retried = change.Id
	}
	switch failures := after.Commitment.HandlerFailures; {
	case failures == 0, change.HandlerFailure != "" && !m.firstRules:
		after.RetryUnixMs = 0
	case change.HandlerFailure != "":
		after.RetryUnixMs = m.wallUnixMS + backoff(failures, lastRetry).Milliseconds()
	}
}

func (m *Machine) moveRetryAlarm(d *draft, e *edit[pb.CommitmentRow]) {
	failures := e.after.Commitment.HandlerFailures
	// A retry that succeeds may cancel, and the outcome handler then fail, which leaves the count as it was.
	if e.name != d.retried && failures == e.before.GetCommitment().GetHandlerFailures() {
		return
	}
	m.moveAlarm(retryKey(e.before), nil, 0)
	switch r := (retry{retryAlarm, d.head.subject, e.name}); {
	case m.firstRules:
		m.moveAlarm(nil, retryKey(e.after), uint64(failures))
	case failures == 0:
		m.clearRetry(r)
	case e.name == d.retried && strings.HasPrefix(e.after.Commitment.HandlerFailure, string(refusal.HandlerHung)):
		// As in nextTry. The first failure may have been that of another handler in the same step.
		m.setRetry(r, noRetry, d.entry.GetRun())
	default:
		m.setRetry(r, m.retryAfter(failures, lastRetry), d.entry.GetRun())
	}
}

// retryKey is the alarm that the first rules set.
func retryKey(row *pb.CommitmentRow) rowKey {
	c := row.GetCommitment()
	if c.GetHandlerFailures() == 0 {
		return nil
	}
	return dueKey(row.RetryUnixMs).text(c.Subject).tag(retryAlarm).last(c.Id)
}

// echoRetries marks the settled commitments whose handlers are yet to succeed, as they may have after a backup.
func (m *Machine) echoRetries(again reecho) {
	keys := map[string]bool{}
	m.scanUnder(retryTable.key().tag(retryAlarm), func(rest, _ []byte) bool {
		subject, id := cutText(rest)
		keys[string(commitmentKey(subject, string(id)))] = true
		return true
	})
	m.scanUnder(dueTable.key(), func(rest, _ []byte) bool {
		if subject, alarm := cutText(rest[numberBytes:]); alarm[0] == retryAlarm {
			keys[string(commitmentKey(subject, string(alarm[1:])))] = true
		}
		return true
	})
	m.scanUnder(inboxTable.key(), func(rest, value []byte) bool {
		if retry := decode[tesselv1.InboxItem](value).GetHandlerRetry(); retry != nil {
			subject, _ := cutText(rest)
			keys[string(commitmentKey(subject, retry.Commitment))] = true
		}
		return true
	})
	for key := range keys {
		if row := read[pb.CommitmentRow](m.view, rowKey(key)); !isUnsettled(row) {
			row.Commitment.EchoMs, row.Commitment.EchoUntilUnixMs = again.of(row.Commitment)
			m.write(rowKey(key), row)
		}
	}
}
