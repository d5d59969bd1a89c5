package threads

import (
	"runtime/metrics"
	"time"
)

// Go starts a collection no sooner than 70% of the way from the live heap to its goal, or two minutes after the last.
const (
	collectAtPercent = 66
	collectAfter     = 110 * time.Second
)

// heap foresees collections. GOMAXPROCS cannot change during one, so a failover would have to
// wait for its threads. A quiet process therefore takes them first, and starts the collection itself.
type heap struct {
	samples []metrics.Sample
	// cycles counts the collections at checked. The last of them came after since.
	cycles         uint64
	checked, since time.Time
}

func newHeap() *heap {
	return &heap{checked: time.Now(), since: time.Now(), samples: []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}}
}

func (h *heap) nearCollection() bool {
	metrics.Read(h.samples)
	cycles, live, goal, size := h.samples[0].Value.Uint64(), h.samples[1].Value.Uint64(), h.samples[2].Value.Uint64(), h.samples[3].Value.Uint64()
	if cycles != h.cycles {
		h.cycles, h.since = cycles, h.checked
	}
	h.checked = time.Now()
	return h.checked.Sub(h.since) >= collectAfter || size >= live+(max(goal, live)-live)/100*collectAtPercent
}
