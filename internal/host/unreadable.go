package host

import (
	"maps"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/kind"
	"github.com/tessel-freight/tessel/internal/refusal"
	"github.com/tessel-freight/tessel/internal/subject"
)

const (
	// unreadableFor is how long a subject is listed after it was last wanted here. One with work pending is wanted every second or so.
	unreadableFor = 30 * time.Second
	maxUnreadable = 1000
)

// unreadable lists the subjects that this host was asked to run, and whose events its code does not know.
type unreadable struct {
	mu       sync.Mutex
	subjects map[string]refusedLoad
}

type refusedLoad struct {
	why string
	at  time.Duration
}

// checkReadable stops a subject that needs newer code, and lists it.
func (a *incarnation) checkReadable(needs kind.Forms) error {
	why := kind.CannotRead(a.kind.code, needs)
	if why == "" {
		return nil
	}
	h := a.table.host
	list := &h.unreadable
	list.mu.Lock()
	defer list.mu.Unlock()
	if list.subjects == nil {
		list.subjects = map[string]refusedLoad{}
	}
	if _, listed := list.subjects[a.id]; listed || len(list.subjects) < maxUnreadable {
		list.subjects[a.id] = refusedLoad{why, h.clock.Uptime()}
	}
	return refusal.New(refusal.Stopped, "%s cannot read %s: %s", h.self.Name, a.id, why)
}

// Unreadable counts, by kind, the subjects that the host has lately refused for want of newer code.
func (h *Host) Unreadable() (kinds []*tesselv1.Unreadable) {
	list, now := &h.unreadable, h.clock.Uptime()
	list.mu.Lock()
	defer list.mu.Unlock()
	maps.DeleteFunc(list.subjects, func(_ string, load refusedLoad) bool { return now-load.at > unreadableFor })
	for id, load := range list.subjects {
		parsed, _ := subject.Parse(id)
		kinds = kind.Tally(kinds, &tesselv1.Unreadable{Kind: parsed.Kind, Subjects: 1, Subject: id, Reason: load.why})
	}
	return kinds
}
