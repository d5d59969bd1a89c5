package shard

import (
	"math"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// An alarm is a timer, a deadline or a failed handler's next try that has not fired.
const (
	timerAlarm    = 't'
	deadlineAlarm = 'd'
	retryAlarm    = 'r'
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

// NextDue returns the time of the first timer or deadline that has not fired.
func (m *Machine) NextDue() (unixMS int64, ok bool) {
	if m.due.unixMS == never {
		return 0, false
	}
	return m.due.unixMS, true
}

// signBit, flipped, makes times before 1970 sort first.
const signBit = 1 << 63

func dueKey(unixMS int64) rowKey { return dueTable.key().number(uint64(unixMS) ^ signBit) }
func dueTime(key []byte) int64   { return int64(decodeNumber(key[1:]) ^ signBit) }

// unixMSOf rounds up, so that nothing fires early.
func unixMSOf(at *timestamppb.Timestamp) int64 {
	return at.Seconds*1000 + (int64(at.Nanos)+999_999)/1_000_000
}

// alarmKey returns nil if there is no time.
func alarmKey(at *timestamppb.Timestamp, subject string, alarm byte, name string) rowKey {
	if at == nil {
		return nil
	}
	return dueKey(unixMSOf(at)).text(subject).tag(alarm).last(name)
}

// moveAlarm replaces one alarm by another. Either may be nil.
func (m *Machine) moveAlarm(before, after rowKey, setAt uint64) {
	if string(before) == string(after) {
		return
	}
	m.reindex(before, after, encodeNumber(setAt))
	if before != nil && dueTime(before) == m.due.unixMS {
		m.due.loose = true
	}
	if after != nil {
		m.due.unixMS = min(m.due.unixMS, dueTime(after))
	}
}

func (m *Machine) tightenDue() {
	if !m.due.loose {
		return
	}
	from := dueKey(m.due.unixMS)
	m.due = dueBound{unixMS: never}
	m.scan(from, dueTable.key().end(), func(key, _ []byte) bool {
		m.due.unixMS = dueTime(key)
		return false
	})
}

func (m *Machine) fireDue(wallUnixMS int64, most int) {
	if m.due.unixMS > wallUnixMS {
		return
	}
	var keys []rowKey
	var setAt []uint64
	m.scan(dueKey(m.due.unixMS), dueKey(wallUnixMS).end(), func(key, value []byte) bool {
		keys, setAt = append(keys, slices.Clone(key)), append(setAt, decodeNumber(value))
		return len(keys) < most
	})
	for i, key := range keys {
		m.fire(key, setAt[i])
		m.due = dueBound{unixMS: dueTime(key), loose: true}
	}
}

func (m *Machine) fire(key rowKey, setAt uint64) {
	m.remove(key)
	subject, rest := cutText(key[1+numberBytes:])
	alarm, name := rest[0], string(rest[1:])
	h := m.head(subject)
	item := &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Overdue{Overdue: name}}
	switch alarm {
	case timerAlarm:
		item = m.firedTimer(h, name, setAt)
	case retryAlarm:
		item = handlerRetry(name, uint32(setAt))
	}
	m.enqueue(h, item)
	m.save(h)
}

func timerKey(subject, name string) rowKey { return timerTable.of(subject).last(name) }

// timers visits a subject's timers by name.
func (v *view) timers(h *head, visit func(*tesselv1.SetTimer) bool) {
	if h.TimerItems > 0 {
		v.scanUnder(timerTable.of(h.subject), func(_, value []byte) bool { return visit(decode[tesselv1.SetTimer](value)) })
	}
}

func (m *Machine) editTimer(d *draft, name string) *edit[tesselv1.SetTimer] {
	return d.timers.touch(name, func() *tesselv1.SetTimer {
		return read[tesselv1.SetTimer](m.view, timerKey(d.head.subject, name))
	})
}

func (m *Machine) draftTimers(d *draft) {
	if fired := d.taken.GetTimer(); fired != nil && d.entry.Parked == nil {
		if e := m.editTimer(d, fired.Name); e.after.GetSetAt() == fired.SetAt {
			e.after = nil
		}
	}
	for _, timer := range d.entry.Timers {
		e := m.editTimer(d, timer.Name)
		e.after = nil
		if timer.Due != nil {
			e.after = m.setBy(d, timer)
		}
	}
}

func weighTimer(set *tesselv1.SetTimer) usage {
	if set == nil {
		return usage{}
	}
	return usage{1, int64(set.Timer.SizeVT())}
}

func (d *draft) checkTimerRoom() *tesselv1.Refusal {
	return checkRoom("timers", usage{d.head.TimerItems, d.head.TimerBytes},
		d.timers.growth(weighTimer), usage{limits.Timers, limits.TimerBytes})
}

func (m *Machine) commitTimers(d *draft) {
	h := d.head
	for _, e := range d.timers.list {
		if e.after == e.before {
			continue
		}
		m.unparkTimer(h, e.name)
		// In two moves, since a timer that is set again for the same time must fire again.
		m.fileTimer(h.subject, e.before, nil)
		m.fileTimer(h.subject, nil, e.after)
		if e.after == nil {
			m.remove(timerKey(h.subject, e.name))
		} else {
			m.write(timerKey(h.subject, e.name), e.after)
		}
	}
	if m.undated(d.entry) && len(d.entry.Timers) > 0 {
		h.OlderEchoAt = d.entry.Position
	}
	growth := d.timers.growth(weighTimer)
	h.TimerItems += growth.items
	h.TimerBytes += growth.bytes
}

// fileTimer moves what fires a timer. Either may be nil.
func (m *Machine) fileTimer(subject string, before, after *tesselv1.SetTimer) {
	alarm := func(timer *tesselv1.Timer) rowKey {
		if timer.GetWhen() != nil {
			return nil
		}
		return alarmKey(timer.GetDue(), subject, timerAlarm, timer.GetName())
	}
	m.moveAlarm(alarm(before.GetTimer()), alarm(after.GetTimer()), after.GetSetAt())
	m.fileEcho(subject, before, after)
	m.reindex(presenceKey(subject, before.GetTimer()), presenceKey(subject, after.GetTimer()), encodeNumber(after.GetSetAt()))
}
