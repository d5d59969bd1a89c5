package shard

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// recentWriter is the deferrer of a machine's recent rows.
type recentWriter struct{ *rowWriter }

func (w recentWriter) unwritten() bool { return w.buffer.bytes > 0 }

func (w recentWriter) writeBack(scope Scope) {
	switch r := w.buffer; {
	case scope.coversRecent(), scope.Outgoing && r.hasOutgoing():
		w.writeLists(func(*recentList) bool { return true })
	default:
		if list := r.listOf([]byte(scope.Subject)); list != nil {
			w.writeList(r.lastPrint, list)
		}
	}
}

func (r *recentRows) hasOutgoing() bool {
	return r.counts[queueTable]+r.counts[outboxItemTable]+r.counts[unkeptTable] > 0
}

func (w recentWriter) writeLists(chosen func(*recentList) bool) {
	var subjects []hashmap.Print
	for subject, slot := range w.buffer.bySubject.From(hashmap.Print{}) {
		if chosen(slot.list) {
			subjects = append(subjects, subject)
		}
	}
	for _, subject := range subjects {
		w.writeList(subject, w.buffer.bySubject.Get(subject).list)
	}
}

func (w recentWriter) writeList(subject hashmap.Print, list *recentList) {
	for _, row := range list.all() {
		w.store(row.checked().hashes(), row.key(), row.value(), row.inserted())
		w.buffer.counts[row.key()[0]]--
	}
	w.buffer.bytes -= len(list.rows)
	list.rows = list.rows[:0]
	w.buffer.forget(subject, list)
}

// trim ends a batch. It writes the rows that have stayed, or all if they take more than some room.
func (w recentWriter) trim(room int) {
	switch r := w.buffer; {
	case r.bytes > min(room, mostRecentBytes):
		w.writeBack(Everything)
	case r.now >= r.sweptAt+recentMS:
		r.sweptAt = r.now
		w.writeLists(func(list *recentList) bool { return list.changedAt+recentMS <= r.now })
		r.spare = slices.Clone(r.spare[:len(r.spare)/2])
	}
}
