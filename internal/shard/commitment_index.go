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

func (k rowKey) commitment(in table, subject, id string) rowKey {
	return k.tag(byte(in)).text(subject).last(id)
}

func (k rowKey) record(row *commitment.Record) rowKey {
	switch c := row.GetCommitment(); {
	case row != nil && !isTransient(row):
		return k.commitment(commitmentTable, c.Subject, c.Id)
	case isUnsettled(row):
		return k.commitment(transientTable, c.Subject, c.Id)
	default:
		return nil
	}
}

func (k rowKey) opened(row *commitment.Record) rowKey {
	if row == nil || isTransient(row) || wasShed(row) {
		return nil
	}
	return k.tag(byte(openedTable)).text(row.Commitment.Subject).number(row.Ordinal)
}

// listedKey is the idempotency key that a commitment needs a row under, or "". The runtime's first key leads to one that has an origin.
func listedKey(row *commitment.Record) string {
	if c := row.GetCommitment(); wasShed(row) || (isTransient(row) || row.GetByOrigin()) && c.Promise.Key == "" && c.FreshKeys == 0 {
		return ""
	}
	return row.GetCommitment().GetIdempotencyKey()
}

func (k rowKey) unsettled(row *commitment.Record) rowKey {
	if !isUnsettled(row) {
		return nil
	}
	return k.tag(byte(unsettledTable)).text(row.Commitment.Subject).number(row.Ordinal)
}

// releasedRun is the run under which the index of releases lists a commitment.
func releasedRun(row *commitment.Record) (run uint64, listed bool) {
	switch c := row.GetCommitment(); {
	case !isUnsettled(row) || c.Release == nil:
		return 0, false
	case c.Acceptance != nil:
		return outsideRun, !commitment.InDoubt.Has(c)
	default:
		return c.Release.Run, true
	}
}

func (k rowKey) release(row *commitment.Record) rowKey {
	run, listed := releasedRun(row)
	if !listed {
		return nil
	}
	return k.tag(byte(releaseTable)).number(run).text(row.Commitment.Subject).last(row.Commitment.Id)
}

// hasRows is false for one that has folded, unless a key lists it.
func hasRows(row *commitment.Record) bool {
	return row != nil && (!isFolded(row) || listedKey(row) != "")
}

func isFolded(row *commitment.Record) bool { return isTransient(row) && !isUnsettled(row) }

func (k rowKey) deadline(row *commitment.Record) rowKey {
	if !isUnsettled(row) || row.Commitment.Overdue {
		return nil
	}
	c := row.Commitment
	if commitment.IsUndated(c) {
		return k.alarm(c.Promise.Deadline, c.Subject, undatedAlarm, c.Id)
	}
	return k.alarm(c.Promise.GetDeadline(), c.Subject, deadlineAlarm, c.Id)
}

// termKeys are the alarms of a commitment's earliest and latest starts.
func termKeys(row *commitment.Record, startRoom, expiryRoom rowKey) (start, expiry rowKey) {
	if !isUnsettled(row) {
		return nil, nil
	}
	c := row.Commitment
	return startRoom.alarm(c.Promise.GetEarliestStart(), c.Subject, startAlarm, c.Id), expiryRoom.alarm(c.Promise.GetLatestStart(), c.Subject, expiryAlarm, c.Id)
}

// moveTerms moves those of a commitment whose record, or nil, is replaced.
func (x *alarmIndex) moveTerms(before, after *commitment.Record) {
	oldStart, oldExpiry := termKeys(before, keyRoom(), keyRoom())
	start, expiry := termKeys(after, keyRoom(), keyRoom())
	x.move(oldStart, start, 0)
	x.move(oldExpiry, expiry, 0)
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

// resume returns the key that a page token stands for, or nil if it is not of this index. It may have a place in the subject's journal too.
func (x commitmentIndex) resume(token string) (_ rowKey, at changeAt) {
	if token == "" {
		return x.prefix, at
	}
	from, err := base64.RawURLEncoding.AppendDecode(rowKey{x.prefix[0]}, []byte(token))
	if err != nil || len(from) < x.subjectAt || !bytes.HasPrefix(from, x.prefix) {
		return nil, at
	}
	switch _, rest := cutText(from[x.subjectAt:]); {
	case len(rest) == 3*numberBytes && table(from[0]) == openedTable:
		from, at = from[:len(from)-2*numberBytes], changeAt{decodeNumber(rest[numberBytes:]), decodeNumber(rest[2*numberBytes:])}
	case len(rest) != numberBytes:
		return nil, at
	}
	// A bound that is a time of day may have gone back since the last page.
	return rowKey(min(string(from), string(x.to))), at
}

func pageToken(key rowKey, at changeAt) string {
	if at.position != 0 {
		key = slices.Clip(key).number(at.position).number(at.index)
	}
	return base64.RawURLEncoding.EncodeToString(key[1:])
}

// retryKey is the alarm that the first rules set.
func retryKey(row *commitment.Record) rowKey {
	c := row.GetCommitment()
	if c.GetHandlerFailures() == 0 {
		return nil
	}
	return dueKey(row.RetryUnixMs).text(c.Subject).tag(retryAlarm).last(c.Id)
}
