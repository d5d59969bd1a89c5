package replica

import (
	"context"
	"iter"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/shard"
)

// The sweep looks at 500 subjects a second, a few at a time, and rests after the last.
const (
	sweepPage  = 25
	sweepPause = 50 * time.Millisecond
	sweepRest  = time.Second
	// A search that follows a failover reads larger pages, with shorter pauses.
	searchPage  = 256
	searchPause = 2 * time.Millisecond
)

// wakePending wakes the subjects that have work pending and no holder, when the tenure begins and when a run ends.
// Meanwhile it slowly sweeps over all with work pending, which makes up for any wake that is lost.
func (r *Replica) wakePending(ctx context.Context, t *tenure) {
	vacant := func(p shard.PendingSubject) bool { return p.Holder == nil }
	r.wakeInSlices(ctx, t, r.search(ctx, false, vacant))
	for after := ""; ; {
		pause := sweepPause
		after = r.sweep(t, after)
		if after == "" {
			pause = sweepRest
		}
		select {
		case <-ctx.Done():
			return
		case <-t.runEnded:
			r.wakeInSlices(ctx, t, r.search(ctx, false, vacant))
		case <-time.After(pause):
		}
	}
}

// wakeInboxes makes up for the wakes that the last leader did not live to send.
func (r *Replica) wakeInboxes(ctx context.Context, t *tenure) {
	r.wakeInSlices(ctx, t, r.search(ctx, true, func(p shard.PendingSubject) bool { return p.HasInbox }))
}

// sweep sees to a page of subjects, and returns the last, or "" at the end.
func (r *Replica) sweep(t *tenure, after string) string {
	page, last := r.pending(after, sweepPage, true)
	for _, p := range page {
		if p.Holder == nil || p.HasInbox {
			r.Wake(p.Subject)
		} else {
			r.Remind(p.Subject, p.Holder)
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

// search yields, page by page, the subjects with work pending that match.
func (r *Replica) search(ctx context.Context, inboxes bool, match func(shard.PendingSubject) bool) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for after := ""; ; {
			var found []string
			page, last := r.pending(after, searchPage, inboxes)
			for _, p := range page {
				if match(p) {
					found = append(found, p.Subject)
				}
			}
			after = last
			if !yield(found) || last == "" || !syncx.Sleep(ctx, searchPause) {
				return
			}
		}
	}
}

func (r *Replica) wakeInSlices(ctx context.Context, t *tenure, pages iter.Seq[[]string]) {
	began := r.Clock.Uptime()
	for left := range pages {
		for len(left) > 0 && ctx.Err() == nil {
			r.slice(ctx, t, r.Clock.Uptime()-began, func(most int) bool {
				subjects := left[:min(most, len(left))]
				left = left[len(subjects):]
				t.backlog.expect(subjects)
				for _, subject := range subjects {
					r.Wake(subject)
				}
				return len(subjects) == most
			})
		}
	}
}
