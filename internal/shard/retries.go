package shard

import (
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/pb"
)

// Nobody can send a settlement or a missed deadline again, so if its handler fails the shard
// has it run again, by way of the inbox. The wait doubles from firstRetry to lastRetry.
const (
	firstRetry = time.Second
	lastRetry  = 10 * time.Minute
)

// RetryIsDue reports whether a commitment's handler has neither succeeded nor failed again since a retry was asked for. Either may be nil.
func RetryIsDue(c *tesselv1.Commitment, retry *tesselv1.HandlerRetry) bool {
	return c.GetHandlerFailures() > 0 && c.Id == retry.GetCommitment() && c.HandlerFailures == retry.Failures
}

// draftRetry times the next try by the leader's clock alone. By a host's that is behind, every try would be due at once.
func (m *Machine) draftRetry(d *draft, change *tesselv1.CommitmentChange, after *pb.CommitmentRow) {
	if change.GetHandlerRetried() {
		d.retried = change.Id
	}
	switch failures := after.Commitment.HandlerFailures; {
	case failures == 0:
		after.RetryUnixMs = 0
	case change.HandlerFailure != "":
		after.RetryUnixMs = m.wallUnixMS + min(firstRetry<<min(failures-1, 10), lastRetry).Milliseconds()
	}
}

func (m *Machine) moveRetryAlarm(d *draft, e *edit[pb.CommitmentRow]) {
	// A retry that succeeds may cancel, and the outcome handler then fail, which leaves the count as it was.
	if failures := e.after.Commitment.HandlerFailures; e.name == d.retried || failures != e.before.GetCommitment().GetHandlerFailures() {
		m.moveAlarm(retryKey(e.before), nil, 0)
		m.moveAlarm(nil, retryKey(e.after), uint64(failures))
	}
}

func retryKey(row *pb.CommitmentRow) rowKey {
	c := row.GetCommitment()
	if c.GetHandlerFailures() == 0 {
		return nil
	}
	return dueKey(row.RetryUnixMs).text(c.Subject).tag(retryAlarm).last(c.Id)
}

// echoRetries marks the settled commitments whose handlers are yet to succeed, as they may have after a backup.
func (m *Machine) echoRetries(echoMS uint64) {
	keys := map[string]bool{}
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
			row.Commitment.EchoMs = max(row.Commitment.EchoMs, echoMS)
			m.write(rowKey(key), row)
		}
	}
}
