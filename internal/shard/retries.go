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

// retryTime goes by the leader's clock alone. By a host's that is behind, every try would be due at once.
func (m *Machine) retryTime(before *pb.CommitmentRow, after *tesselv1.Commitment) int64 {
	switch after.HandlerFailures {
	case 0:
		return 0
	case before.GetCommitment().GetHandlerFailures():
		return before.RetryUnixMs
	}
	return m.wallUnixMS + min(firstRetry<<min(after.HandlerFailures-1, 10), lastRetry).Milliseconds()
}

func (m *Machine) moveRetryAlarm(before, after *pb.CommitmentRow) {
	if failures := after.Commitment.HandlerFailures; failures != before.GetCommitment().GetHandlerFailures() {
		m.moveAlarm(retryKey(before), nil, 0)
		m.moveAlarm(nil, retryKey(after), uint64(failures))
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
