package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	// It is an outage once this many tractors are silent, and one in outageShare.
	outageTractors = 3
	outageShare    = 4
	// forgetAfter is how long a silent tractor stays in the list.
	forgetAfter = 7 * 24 * time.Hour
)

// outage says whether so many tractors are silent that the network is to blame.
// It counts only those that hold their subjects, and have not been given up or refused.
type outage struct {
	silent, counted int
	// endedAt is when there last was one, or else when this server started.
	endedAt time.Duration
}

func (o outage) on() bool { return o.silent >= outageTractors && o.silent*outageShare >= o.counted }

// Outage describes the outage of the site's network, or returns "" if there is none.
func (f *Fleet) Outage() string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if !f.outage.on() {
		return ""
	}
	return fmt.Sprintf("%d of %d tractors are silent, so none is taken over when its lease lapses", f.outage.silent, f.outage.counted)
}

// Abandoned reports whether a lifetime of a tractor has been silent for a whole lease since the last
// outage, and so has every other that had something to send, which may be the steps of this one.
func (f *Fleet) Abandoned(host *tesselv1.Host) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	records := f.byName[host.Name]
	lapsed := slices.ContainsFunc(records, func(r *record) bool { return r.Boot == host.Boot && r.lapsed })
	return lapsed && !f.outage.on() && !latest(records).awaitsUpgrade() &&
		!slices.ContainsFunc(records, func(r *record) bool { return r.BacklogBytes > 0 && !r.lapsed })
}

func (f *Fleet) review() {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.clock.Uptime()
	f.outage.silent, f.outage.counted = 0, 0
	for _, records := range f.byName {
		if r := latest(records); r.Holds && !r.lapsed && !r.awaitsUpgrade() {
			f.outage.counted++
			if !r.linked(now) {
				f.outage.silent++
			}
		}
	}
	if f.outage.on() {
		f.outage.endedAt = now
	}
	for _, records := range f.byName {
		if latest(records).awaitsUpgrade() {
			continue
		}
		for _, r := range slices.Clone(records) {
			silence, lease := now-max(r.heardAt, f.outage.endedAt), time.Duration(r.LeaseMs)*time.Millisecond
			// A leader has had its chance to ask about an earlier lifetime that has lapsed.
			if r.lapsed && silence > 2*lease && r != latest(records) || silence > forgetAfter {
				f.forget(r)
			}
			r.lapsed = r.lapsed || silence >= lease
		}
	}
}

func (f *Fleet) forget(r *record) {
	remove := func(index map[string][]*record, key string) {
		index[key] = slices.DeleteFunc(slices.Clone(index[key]), func(other *record) bool { return other == r })
		if len(index[key]) == 0 {
			delete(index, key)
		}
	}
	remove(f.byName, r.Name)
	remove(f.bySubject, r.Subject)
	f.records--
}
