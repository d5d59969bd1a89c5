package shard

import (
	"math"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Nobody can send a settlement, a missed deadline or a parked item again, so if its handler fails the shard has it run
// again, by way of the inbox. The wait doubles from firstRetry to lastRetry, by the shard's own clock. It ends
// early when the subject leaves the run that failed, since the next holder may have other code.
const (
	firstRetry = time.Second
	lastRetry  = 10 * time.Minute
	// noRetry is the time of a retry that waits for another holder, or for an operator.
	noRetry = math.MaxUint64
	// offered is the time of one that is in the inbox.
	offered = noRetry - 1
	// hungRetry is the wait for the one more try of a handler that hung, which may have met a passing stall.
	hungRetry = 2 * time.Minute
)

// parkedAlarm is the retry of a sender's parked items, and retryAlarm that of a commitment's handler. A silenceAlarm is timed here too, and is never hastened.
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

// retryIndex has the tries to come, by name and by time.
type retryIndex struct {
	rowStore
	// clock is the shard's, and next a reading of it before which no retry is due.
	clock *uint64
	next  uint64
}

func (x *retryIndex) after(failures uint32, last time.Duration) uint64 {
	return *x.clock + uint64(backoff(failures, last).Milliseconds())
}

func (x *retryIndex) afterHang(hungBefore bool) uint64 {
	if hungBefore {
		return noRetry // Each try would cost its host a goroutine, and perhaps a core.
	}
	return *x.clock + uint64(hungRetry.Milliseconds())
}

// keepOffered keeps a try that was cleared in the lists, since it may wait for its holder for long.
func (x *retryIndex) keepOffered(r retry) { x.put(r.key(), rowKey{}.number(offered).number(0)) }

// set replaces any earlier time. run is the one that failed.
func (x *retryIndex) set(r retry, at, run uint64) {
	x.clear(r)
	x.insert(r.key(), keyRoom().number(at).number(run))
	x.insert(r.dueKey(at), nil)
	x.next = min(x.next, at)
}

func (x *retryIndex) clear(r retry) {
	if at, found := x.get(r.key()); found {
		x.remove(r.key())
		if decodeNumber(at) != offered {
			x.remove(r.dueKey(decodeNumber(at)))
		}
	}
}

// hastenAllOf makes all of a subject's retries due.
func (x *retryIndex) hastenAllOf(subject string) {
	for _, alarm := range []byte{parkedAlarm, retryAlarm} {
		x.hasten(retryTable.key().tag(alarm).text(subject), func(uint64) bool { return true })
	}
}

// hastenFailuresOf makes the retries of all that failed on a run due.
func (x *retryIndex) hastenFailuresOf(run uint64) {
	for _, alarm := range []byte{parkedAlarm, retryAlarm} {
		x.hasten(retryTable.key().tag(alarm), func(failed uint64) bool { return failed == run })
	}
}

func (x *retryIndex) hasten(prefix rowKey, failedOn func(run uint64) bool) {
	var due []retry
	x.scan(prefix, prefix.end(), func(key, value []byte) bool {
		if decodeNumber(value) != offered && failedOn(decodeNumber(value[numberBytes:])) {
			due = append(due, cutRetry(key[1:]))
		}
		return true
	})
	for _, r := range due {
		x.set(r, *x.clock, 0)
	}
}

func (x *retryIndex) findNext() {
	from := retryDueTable.key().number(x.next)
	x.next = noRetry
	x.scan(from, retryDueTable.key().end(), func(key, _ []byte) bool {
		x.next = decodeNumber(key[1:])
		return false
	})
}

// due returns the first few that are. findNext must follow once they are cleared.
func (x *retryIndex) due() (due []retry) {
	x.scan(retryDueTable.key().number(x.next), retryDueTable.key().number(*x.clock).end(), func(key, _ []byte) bool {
		due = append(due, cutRetry(key[1+numberBytes:]))
		return len(due) < alarmsPerBatch
	})
	return due
}

// retryIn is 0 unless a try has a time that is still to come.
func (v *view) retryIn(r retry) (ms uint64) {
	if at, found := v.get(r.key()); found && decodeNumber(at) < offered {
		return max(decodeNumber(at), v.clock) - v.clock
	}
	return 0
}

// NextRetry returns a reading of the shard's clock before which no retry is due.
func (m *Machine) NextRetry() uint64 { return m.retries.next }

func (m *Machine) fireRetries() {
	if m.retries.next > m.clock {
		return
	}
	for _, r := range m.retries.due() {
		m.retries.clear(r)
		h := m.head(r.subject)
		switch {
		case r.alarm == silenceAlarm:
			m.schedule.noteSilence(h, r.name)
		case r.alarm == retryAlarm:
			m.inboxes.enqueue(h, handlerRetry(r.name, m.commitments.named(r.subject, r.name).Commitment.HandlerFailures))
			if m.follows(offeredRetriesStayListed) {
				m.retries.keepOffered(r)
			}
		case m.heldByFirstRelease(h):
			m.retries.set(r, noRetry, h.Run)
		default:
			m.parking.offer(h, Sender(r.name), 0, page{items: 1, bytes: unbounded})
		}
		m.save(h)
	}
	m.retries.findNext()
}

func handlerRetry(id string, failures uint32) *tesselv1.InboxItem {
	return &tesselv1.InboxItem{Item: &tesselv1.InboxItem_HandlerRetry{HandlerRetry: &tesselv1.HandlerRetry{Commitment: id, Failures: failures}}}
}

// echoRetries marks the settled commitments whose handlers are yet to succeed, as they may have after a backup.
func (rc *recovery) echoRetries(again reecho) {
	owed := rc.owedRetries(nil)
	rc.scanUnder(dueTable.key(), func(rest, _ []byte) bool {
		if subject, alarm := cutText(rest[numberBytes:]); alarm[0] == retryAlarm {
			owed[retry{retryAlarm, subject, string(alarm[1:])}] = true
		}
		return true
	})
	rc.echoSettled(owed, again)
}

// echoRetriesOf is echoRetries for one subject. It leaves out the alarms of the first rules, which last for minutes.
func (rc *recovery) echoRetriesOf(h *head, again reecho) {
	rc.echoSettled(rc.owedRetries(rowKey{}.text(h.subject)), again)
}

// owedRetries gives the commitments whose handlers are to run again, for the subjects whose keys start so.
func (v *view) owedRetries(subjects rowKey) map[retry]bool {
	owed := map[retry]bool{}
	retries, inboxes := append(retryTable.key().tag(retryAlarm), subjects...), append(inboxTable.key(), subjects...)
	v.scan(retries, retries.end(), func(key, _ []byte) bool {
		owed[cutRetry(key[1:])] = true
		return true
	})
	v.scan(inboxes, inboxes.end(), func(key, value []byte) bool {
		if asked := decode[tesselv1.InboxItem](value).GetHandlerRetry(); asked != nil {
			subject, _ := cutText(key[1:])
			owed[retry{retryAlarm, subject, asked.Commitment}] = true
		}
		return true
	})
	return owed
}

func (rc *recovery) echoSettled(owed map[retry]bool, again reecho) {
	for r := range owed {
		if row := rc.commitments.named(r.subject, r.name); !isUnsettled(row) {
			row.Commitment.EchoMs, row.Commitment.EchoUntilUnixMs = again.of(row.Commitment)
			rc.commitments.amend(row)
		}
	}
}
