package shard

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

func timerKey(subject, name string) rowKey { return timerTable.of(subject).last(name) }

// timers visits a subject's timers by name.
func (v *view) timers(h *head, visit func(*tesselv1.SetTimer) bool) {
	v.timerRows(h, func(value []byte) bool { return visit(decode[tesselv1.SetTimer](value)) })
}

// timerStore keeps timers, and puts what falls due in inboxes.
type timerStore struct {
	*common
	commitments *commitmentStore
	alarms      *alarmIndex
	inboxes     *inboxStore
	parking     *parkingStore
}

func (sc *timerStore) editTimer(d *draft, name string) *edit[tesselv1.SetTimer] {
	return d.timers.touch(name, func() *tesselv1.SetTimer {
		if sc.lacksTimer(d.head, name) {
			return nil
		}
		return borrowRow(&sc.rowReader, timerKey(d.head.subject, name), sc.spare.timers.reuse())
	})
}

func (sc *timerStore) draftTimers(d *draft) *tesselv1.Refusal {
	if refused := sc.checkFiring(d); refused != nil {
		return refused
	}
	if fired := d.fired(); fired != nil && d.entry.Parked == nil {
		if e := sc.editTimer(d, fired.Name); e.after.GetSetAt() == fired.SetAt {
			e.after = nil
		}
	}
	for _, timer := range d.entry.Timers {
		e := sc.editTimer(d, timer.Name)
		e.after = nil
		if timer.Due != nil {
			e.after = sc.setBy(d, timer)
		}
	}
	return nil
}

func weighTimer(set *tesselv1.SetTimer) usage {
	if set == nil {
		return usage{}
	}
	return usage{1, int64(set.Timer.SizeVT())}
}

var timerLimit = usage{limits.Timers, limits.TimerBytes}

func (d *draft) checkTimerRoom() *tesselv1.Refusal {
	if all, growth := (usage{d.head.TimerItems, d.head.TimerBytes}), d.timers.growth(weighTimer); growth.exceeds(all, timerLimit) {
		return d.checkRoomApart(all, growth)
	}
	return nil
}

func (sc *timerStore) commitTimers(d *draft) {
	h := d.head
	for _, e := range d.timers.list {
		if e.after == e.before {
			continue
		}
		sc.parking.unparkTimer(h, e.name)
		// In two moves, since a timer that is set again for the same time must fire again.
		sc.fileTimer(h.subject, e.before, nil)
		sc.fileTimer(h.subject, nil, e.after)
		if e.after == nil {
			sc.remove(timerKey(h.subject, e.name))
		} else {
			sc.set(timerKey(h.subject, e.name), sc.encode(e.after), e.before == nil)
		}
	}
	if sc.undated(d.entry) && len(d.entry.Timers) > 0 {
		h.rare().OlderEchoAt = d.entry.Position
	}
	growth := d.timers.growth(weighTimer)
	h.TimerItems += growth.items
	h.TimerBytes += growth.bytes
	d.countQuestions()
}

// fileTimer moves what fires a timer. Either may be nil.
func (sc *timerStore) fileTimer(subject string, before, after *tesselv1.SetTimer) {
	alarm := func(room rowKey, timer *tesselv1.Timer) rowKey {
		if !Fires(timer) {
			return nil
		}
		return room.alarm(timer.GetDue(), subject, timerAlarm, timer.GetName())
	}
	sc.alarms.move(alarm(keyRoom(), before.GetTimer()), alarm(keyRoom(), after.GetTimer()), after.GetSetAt())
	sc.fileEcho(subject, before, after)
	sc.reindex(presenceKey(subject, before.GetTimer()), presenceKey(subject, after.GetTimer()), encodeNumber(after.GetSetAt()))
}
