package shard

import (
	"math"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// An alarm is a timer, a deadline, an earliest or latest start, a long action's report, or a failed handler's next try that has not fired.
const (
	timerAlarm    = 't'
	deadlineAlarm = 'd'
	retryAlarm    = 'r'
	startAlarm    = 's'
	expiryAlarm   = 'x'
	silenceAlarm  = 'q'
	// undatedAlarm is a deadline that may be early, and that its holder has yet to move.
	undatedAlarm = 'u'
)

// alarmsPerBatch keeps a backlog of alarms from holding up the log.
const alarmsPerBatch = 512

func mostAlarms(batch *pb.Batch) int {
	if batch == nil || batch.MostAlarms == nil {
		return alarmsPerBatch
	}
	return int(min(*batch.MostAlarms, alarmsPerBatch))
}

const (
	earliest = math.MinInt64
	never    = math.MaxInt64
)

// dueBound is a time before which no alarm is due.
type dueBound struct {
	unixMS int64
	// loose says that the alarm at that time may be gone.
	loose bool
}

// alarmIndex orders the alarms by their times.
type alarmIndex struct {
	rowStore
	due dueBound
}

// NextDue returns the time of the first timer or deadline that has not fired.
func (m *Machine) NextDue() (unixMS int64, ok bool) {
	if m.alarms.due.unixMS == never {
		return 0, false
	}
	return m.alarms.due.unixMS, true
}

// signBit, flipped, makes times before 1970 sort first.
const signBit = 1 << 63

func (k rowKey) due(unixMS int64) rowKey {
	return k.tag(byte(dueTable)).number(uint64(unixMS) ^ signBit)
}

func dueKey(unixMS int64) rowKey { return keyRoom().due(unixMS) }
func dueTime(key []byte) int64   { return int64(decodeNumber(key[1:]) ^ signBit) }

// unixMSOf rounds up, so that nothing fires early.
func unixMSOf(at *timestamppb.Timestamp) int64 {
	return at.Seconds*1000 + (int64(at.Nanos)+999_999)/1_000_000
}

// alarm returns nil if there is no time.
func (k rowKey) alarm(at *timestamppb.Timestamp, subject string, alarm byte, name string) rowKey {
	if at == nil {
		return nil
	}
	return k.due(unixMSOf(at)).text(subject).tag(alarm).last(name)
}

// move replaces one alarm by another. Either may be nil.
func (x *alarmIndex) move(before, after rowKey, setAt uint64) {
	if string(before) == string(after) {
		return
	}
	x.moveIndex(before, after, encodeNumber(setAt))
	if before != nil && dueTime(before) == x.due.unixMS {
		x.due.loose = true
	}
	if after != nil {
		x.due.unixMS = min(x.due.unixMS, dueTime(after))
	}
}

func (x *alarmIndex) tighten() {
	if !x.due.loose {
		return
	}
	from := x.due.unixMS
	x.due = dueBound{unixMS: never}
	first := func(key, _ []byte) bool {
		x.due.unixMS = dueTime(key)
		return false
	}
	// Among many recent alarms the next is near, and a short span leaves most of them unread.
	const many, nearMS = 16, 16
	if x.buffer != nil && x.buffer.counts[dueTable] >= many && from < never-nearMS {
		x.scan(dueKey(from), dueKey(from+nearMS), first)
	}
	if x.due.unixMS == never {
		x.scan(dueKey(from), dueTable.key().end(), first)
	}
}

// fireDue removes some alarms that are due, and has each fired.
func (x *alarmIndex) fireDue(wallUnixMS int64, most int, fire func(key rowKey, setAt uint64)) {
	if x.due.unixMS > wallUnixMS {
		return
	}
	var ends []int
	var rows []byte
	x.scan(dueKey(x.due.unixMS), dueKey(wallUnixMS).end(), func(key, value []byte) bool {
		rows = rowKey(append(rows, key...)).number(decodeNumber(value))
		ends = append(ends, len(rows))
		return len(ends) < most
	})
	start := 0
	for _, end := range ends {
		key := rows[start : end-numberBytes]
		x.remove(key)
		fire(key, decodeNumber(rows[end-numberBytes:]))
		x.due, start = dueBound{unixMS: dueTime(key), loose: true}, end
	}
}

func (sc *timerStore) fire(key rowKey, setAt uint64) {
	subject, rest, _ := strings.Cut(string(key[1+numberBytes:]), "\x00")
	alarm, name := rest[0], rest[1:]
	if alarm == startAlarm || alarm == expiryAlarm || alarm == undatedAlarm {
		sc.stir(subject) // Its host may have dropped it from memory. A wake that is lost is made up for, so it needs no item.
		return
	}
	h := sc.head(subject)
	var item *tesselv1.InboxItem
	switch alarm {
	case timerAlarm:
		item = sc.firedTimer(h, name, setAt)
	case retryAlarm:
		item = handlerRetry(name, uint32(setAt))
	case silenceAlarm:
		sc.noteSilence(h, name)
		return
	default:
		item = &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Overdue{Overdue: name}}
	}
	sc.inboxes.enqueue(h, item)
	sc.save(h)
	sc.heads.endCommand()
}
