package replica

import (
	"context"
	"time"

	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// The sweep looks at 500 subjects a second, a few at a time, and rests after the last.
const (
	sweepPage  = 25
	sweepPause = 50 * time.Millisecond
	sweepRest  = time.Second
	// A search that follows a failover reads larger pages. Each holds up the shard's steps, so it rests searchEase times as long as it works.
	searchPage = 1024
	searchEase = 3
	// callersFirst is the head start of the requests that have waited for a takeover. A fence itself wakes the subjects whose actions it cut off.
	callersFirst = 20 * time.Millisecond
)

// wakePending wakes the subjects that have work pending and no holder, when the tenure begins and when a run ends. Those that
// could only join the queue of a destination that is held back wait for it here, which costs them no load and no epoch.
// Meanwhile it slowly sweeps over all with work pending, which makes up for any wake that is lost.
func (r *Replica) wakePending(ctx context.Context, t *tenure) {
	var after string
	var sweepAt time.Duration
	for asleep := r.search(ctx, t, true); ctx.Err() == nil; {
		pause := sweepPause
		if r.wakeSlice(ctx, t, asleep) {
			pause = 0
		} else if now := r.Clock.Uptime(); now >= sweepAt {
			asleep.trickle(r.Wake)
			if after = r.sweep(t, after); after == "" {
				sweepAt = now + sweepRest
			}
		}
		if len(asleep.lines) == 0 {
			pause = max(pause, sweepAt-r.Clock.Uptime())
		}
		select {
		case <-ctx.Done():
		case <-t.runEnded:
			asleep = r.search(ctx, t, false)
		case <-time.After(pause):
		}
	}
}

// search finds the subjects with work pending that have no holder. A tenure's first also
// finds those with mail, since the last leader may not have lived to wake them.
func (r *Replica) search(ctx context.Context, t *tenure, first bool) *sleepers {
	found := &sleepers{lines: map[destination][]string{}, since: r.Clock.Uptime()}
	t.fences.Load().land()
	syncx.Sleep(ctx, callersFirst)
	select {
	case <-t.runEnded:
	default:
	}
	for after := ""; ; {
		end := r.readers.awaitSearch(ctx)
		began := r.Clock.Uptime()
		page, last := r.pending(after, searchPage, first)
		end()
		for _, p := range page {
			if to := awaited(p); p.Holder == nil || p.HasInbox {
				found.lines[to] = append(found.lines[to], p.Subject)
			}
		}
		if after = last; last == "" || !syncx.Sleep(ctx, searchEase*(r.Clock.Uptime()-began)) {
			return found
		}
	}
}

// wakeSlice reports false if no subject can be woken now.
func (r *Replica) wakeSlice(ctx context.Context, t *tenure, asleep *sleepers) bool {
	var open []destination
	for to := range asleep.lines {
		if !r.heldBack(to) {
			open = append(open, to)
		}
	}
	if len(open) == 0 {
		asleep.since = r.Clock.Uptime()
		return false
	}
	r.slice(ctx, t, r.Clock.Uptime()-asleep.since, func(most int) bool {
		subjects := asleep.take(open, most)
		t.backlog.expect(subjects)
		for _, subject := range subjects {
			r.Wake(subject)
		}
		return len(subjects) == most
	})
	return true
}

func (r *Replica) heldBack(to destination) bool {
	return to != destination{} && r.HeldBack != nil && r.HeldBack(to.Kind, to.Action, to.Name)
}

// sweep sees to a page of subjects, and returns the last, or "" at the end.
func (r *Replica) sweep(t *tenure, after string) string {
	page, last := r.pending(after, sweepPage, true)
	for _, p := range page {
		if p.Holder != nil && !p.HasInbox {
			r.Remind(p.Subject, p.Holder)
		} else if !r.heldBack(awaited(p)) {
			r.Wake(p.Subject)
		}
	}
	if len(page) > 0 && r.watch.idle() >= logClockEvery {
		t.tick.Store(true)
		r.group.Notify()
	}
	return last
}

// pending reads a page, and returns its last subject unless that is the last of all.
func (r *Replica) pending(after string, limit int, inboxes bool) (page []shard.PendingSubject, last string) {
	page, err := r.state.Sweep(after, limit, inboxes)
	if err != nil {
		r.Log.Error("listing the subjects with work pending", "shard", r.shard, "error", err)
	}
	if len(page) == limit {
		last = page[limit-1].Subject
	}
	return page, last
}

// destination is one of a kind's.
type destination struct {
	Kind string
	shard.Destination
}

// awaited is zero for a subject that has something else to do.
func awaited(p shard.PendingSubject) destination {
	if p.Awaits == (shard.Destination{}) {
		return destination{}
	}
	id, _ := subject.Parse(p.Subject) // The shard has checked it.
	return destination{id.Kind, p.Awaits}
}

// sleepers are the subjects that a search has found, and that are yet to be woken.
type sleepers struct {
	// No line is empty.
	lines map[destination][]string
	// since is the uptime from which some could have been.
	since time.Duration
}

// take serves some lines in turn, so that a long one holds up no other.
func (s *sleepers) take(turns []destination, most int) (subjects []string) {
	for ; len(turns) > 0 && len(subjects) < most; turns = turns[1:] {
		to := turns[0]
		subjects = append(subjects, s.lines[to][0])
		if s.lines[to] = s.lines[to][1:]; len(s.lines[to]) > 0 {
			turns = append(turns, to)
		} else {
			delete(s.lines, to)
		}
	}
	return subjects
}

// trickle wakes one subject of any line. So all are woken in the end, though a destination may refuse only the payloads that it has been shown.
func (s *sleepers) trickle(wake func(subject string)) {
	for to := range s.lines {
		wake(s.take([]destination{to}, 1)[0])
		return
	}
}
