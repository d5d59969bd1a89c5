package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// compactions implements pebble.CompactionScheduler. It allows as many as Pebble's own would, but none once
// the store has failed, since Pebble tries a failed one again at once until it is closed.
type compactions struct {
	store *Store

	mu sync.Mutex
	// db is nil while it is not registered.
	db      pebble.DBForCompaction
	running int
	// granting counts the calls of the database that are under way.
	granting sync.WaitGroup
}

func (c *compactions) Register(_ int, db pebble.DBForCompaction) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.db = db
}

func (c *compactions) Unregister() {
	c.Register(0, nil)
	c.granting.Wait()
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.db == nil || c.store.failed.Load() || c.running >= c.db.GetAllowedWithoutPermission() {
		return false, nil
	}
	c.running++
	return true, compaction{c}
}

// UpdateGetAllowedWithoutPermission comes under Pebble's lock, and only after a flush. The store ingests, and then calls grant.
func (*compactions) UpdateGetAllowedWithoutPermission() {}

// grant starts what was refused earlier, since Pebble does not ask twice.
func (c *compactions) grant() {
	c.mu.Lock()
	db := c.db
	if db != nil {
		c.granting.Add(1)
		defer c.granting.Done()
	}
	c.mu.Unlock()
	for db != nil {
		if waiting, _ := db.GetWaitingCompaction(); !waiting {
			return
		}
		granted, handle := c.TrySchedule()
		if !granted {
			return
		}
		if !db.Schedule(handle) {
			c.release()
		}
	}
}

func (c *compactions) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
}

// compaction implements pebble.CompactionGrantHandle.
type compaction struct{ of *compactions }

func (compaction) Started()                                          {}
func (compaction) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (compaction) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (c compaction) Done() {
	c.of.release()
	c.of.grant()
}
