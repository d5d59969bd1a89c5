package shard

import (
	"bytes"
	"encoding/base64"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
)

// The keys of a commitment's rows. Each function of a record returns nil if that index does not list it.

func (k rowKey) commitment(subject, id string) rowKey {
	return k.tag(byte(commitmentTable)).text(subject).last(id)
}

func (k rowKey) unsettled(row *commitment.Record) rowKey {
	if !isUnsettled(row) {
		return nil
	}
	return k.tag(byte(unsettledTable)).text(row.Commitment.Subject).number(row.Ordinal)
}

func (k rowKey) release(row *commitment.Record) rowKey {
	if !isUnsettled(row) || row.Commitment.Release == nil {
		return nil
	}
	c := row.Commitment
	return k.tag(byte(releaseTable)).number(c.Release.Run).text(c.Subject).last(c.Id)
}

func deadlineKey(row *commitment.Record) rowKey {
	if !isUnsettled(row) || row.Commitment.Overdue {
		return nil
	}
	c := row.Commitment
	return alarmKey(c.Promise.GetDeadline(), c.Subject, deadlineAlarm, c.Id)
}

func doubtKey(row *commitment.Record) rowKey {
	if row == nil || commitment.Shown(row).State != tesselv1.CommitmentState_IN_DOUBT {
		return nil
	}
	return doubtTable.of(row.Commitment.Subject).number(row.Ordinal)
}

func byDeadlineKey(row *commitment.Record) rowKey {
	if !isUnsettled(row) || row.Commitment.Promise.GetDeadline() == nil {
		return nil
	}
	return deadlinesAt(row.Commitment.Promise.Deadline).text(row.Commitment.Subject).number(row.Ordinal)
}

func deadlinesAt(at *timestamppb.Timestamp) rowKey {
	return deadlineTable.key().number(uint64(unixMSOf(at)) ^ signBit)
}

func isUnsettled(row *commitment.Record) bool { return commitment.Unsettled.Has(row.GetCommitment()) }

// commitmentIndex is part of an index whose keys end with a subject and an ordinal, and whose values are ids.
type commitmentIndex struct {
	prefix, to rowKey
	// subjectAt is where the subject starts in a key.
	subjectAt int
}

// narrowestIndex covers all that a listing can match.
func narrowestIndex(q *tesselv1.ListCommitmentsRequest) commitmentIndex {
	only := func(is func(tesselv1.CommitmentState) bool) bool {
		return len(q.GetStates()) > 0 && !slices.ContainsFunc(q.States, func(s tesselv1.CommitmentState) bool { return !is(s) })
	}
	start := openedTable.key()
	switch {
	case q.GetKey() != "":
		start = keyedTable.of(q.Key)
	case only(func(s tesselv1.CommitmentState) bool { return s == tesselv1.CommitmentState_IN_DOUBT }):
		start = doubtTable.key()
	case q.GetDueBefore() != nil && q.Subject == "":
		return commitmentIndex{deadlineTable.key(), deadlinesAt(q.DueBefore).end(), 1 + numberBytes}
	case q.GetDueBefore() != nil, only(func(s tesselv1.CommitmentState) bool { return !s.Settled() }):
		start = unsettledTable.key()
	}
	prefix := start
	if q.GetSubject() != "" {
		prefix = start.text(q.Subject)
	}
	return commitmentIndex{prefix, prefix.end(), len(start)}
}

// resume returns the key that a page token stands for, or nil if it is not of this index.
func (x commitmentIndex) resume(token string) rowKey {
	if token == "" {
		return x.prefix
	}
	from, err := base64.RawURLEncoding.AppendDecode(rowKey{x.prefix[0]}, []byte(token))
	if err != nil || len(from) < x.subjectAt || !bytes.HasPrefix(from, x.prefix) {
		return nil
	}
	if _, ordinal := cutText(from[x.subjectAt:]); len(ordinal) != numberBytes {
		return nil
	}
	// A bound that is a time of day may have gone back since the last page.
	return rowKey(min(string(from), string(x.to)))
}

// UnsettledKey returns the key of the commitment that a row lists as unsettled. That is the one lasting row which will soon be read again.
func UnsettledKey(key, value []byte) []byte {
	subject, _ := cutText(key[1:])
	return keyRoom().commitment(subject, string(value))
}

// UnsettledTable is the first byte of the rows that [UnsettledKey] takes.
const UnsettledTable = byte(unsettledTable)

// retryKey is the alarm that the first rules set.
func retryKey(row *commitment.Record) rowKey {
	c := row.GetCommitment()
	if c.GetHandlerFailures() == 0 {
		return nil
	}
	return dueKey(row.RetryUnixMs).text(c.Subject).tag(retryAlarm).last(c.Id)
}
