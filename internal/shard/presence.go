package shard

import (
	"cmp"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Which tractors are heard is in no log. So a timer that waits for one has no
// alarm: it is filed under its tractor, and the leader fires it by a command.

const (
	whenHeard  = 'h'
	whenSilent = 's'
)

func presencePrefix(when *tesselv1.TractorPresence) rowKey {
	if when.Silent {
		return presenceTable.of(when.Subject).tag(whenSilent)
	}
	return presenceTable.of(when.Subject).tag(whenHeard)
}

// presenceKey returns nil unless a timer waits for a tractor.
func presenceKey(subject string, timer *tesselv1.Timer) rowKey {
	if timer.GetWhen() == nil {
		return nil
	}
	return presencePrefix(timer.When).number(uint64(unixMSOf(timer.Due)) ^ signBit).text(subject).last(timer.Name)
}

func checkPresence(when *tesselv1.TractorPresence) *tesselv1.Refusal {
	if when == nil {
		return nil
	}
	return checkSubject(when.Subject)
}

// DueByPresence returns a command for each timer that is due and whose tractor is as it wants, up to a limit.
func DueByPresence(tables Reader, wallUnixMS int64, holds func(*tesselv1.TractorPresence) bool) (due []*pb.Command, err error) {
	err = guard(func() {
		v := viewOf(tables)
		for when := v.nextPresence(presenceTable.key()); when != nil && len(due) < alarmsPerBatch; when = v.nextPresence(presencePrefix(when).end()) {
			if !holds(when) {
				continue
			}
			prefix := presencePrefix(when)
			v.scan(prefix, presencePrefix(when).number(uint64(wallUnixMS)^signBit).end(), func(key, setAt []byte) bool {
				subject, name := cutText(key[len(prefix)+numberBytes:])
				fire := &pb.FireTimer{Subject: subject, Timer: &tesselv1.FiredTimer{Name: string(name), SetAt: decodeNumber(setAt)}}
				due = append(due, &pb.Command{Command: &pb.Command_FireTimer{FireTimer: fire}})
				return len(due) < alarmsPerBatch
			})
		}
	})
	return due, err
}

// nextPresence returns what the first timer from a key on waits for, or nil.
func (v *view) nextPresence(from rowKey) (when *tesselv1.TractorPresence) {
	v.scan(from, presenceTable.key().end(), func(key, _ []byte) bool {
		subject, rest := cutText(key[1:])
		when = &tesselv1.TractorPresence{Subject: subject, Silent: rest[0] == whenSilent}
		return false
	})
	return when
}

func (sc *timerStore) fireTimer(f *pb.FireTimer) *tesselv1.Refusal {
	if refused := cmp.Or(checkSubject(f.Subject), checkName("a timer's name", f.Timer.GetName())); refused != nil {
		return refused
	}
	set := read[tesselv1.SetTimer](sc.view, timerKey(f.Subject, f.Timer.GetName()))
	key := presenceKey(f.Subject, set.GetTimer())
	if key == nil || set.SetAt != f.Timer.GetSetAt() {
		return nil
	}
	if _, waits := sc.get(key); !waits {
		return nil
	}
	sc.remove(key)
	h := sc.head(f.Subject)
	sc.inboxes.enqueue(h, sc.firedTimer(h, strings.Clone(f.Timer.Name), set.SetAt))
	sc.save(h)
	return nil
}
