package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/damage"
	"github.com/tessel-freight/tessel/internal/shard/rowcache"
)

// A subject with more timers than this, or a larger one, is left to the tables.
const (
	mostCachedTimers     = 16
	mostCachedTimerBytes = 1 << 10
)

// timerCache keeps copies of timers' rows, so that a successor's load needs no scan.
// It sees every write, so what it has is current. It may lack some of a subject's timers, which their count shows.
type timerCache struct {
	// held has each subject's by name.
	held  rowcache.Cache[[]timerRow]
	bytes int
}

type timerRow struct {
	name  string
	value []byte
	sum   uint32
}

// follow takes nil for a row that is gone.
func (c *timerCache) follow(key, value []byte) {
	subject, name, _ := bytes.Cut(key[1:], []byte{0})
	of := hashmap.Of(subject)
	rows, row := c.take(of), timerRow{name: string(name)}
	i, found := slices.BinarySearchFunc(rows, row, func(a, b timerRow) int { return strings.Compare(a.name, b.name) })
	if found {
		rows = slices.Delete(rows, i, i+1)
	}
	if value != nil && len(value) <= mostCachedTimerBytes && len(rows) < mostCachedTimers {
		row.value, row.sum = bytes.Clone(value), damage.Sum(value)
		rows = slices.Insert(rows, i, row)
	}
	if len(rows) > 0 {
		c.held.Set(of, rows)
		c.bytes += c.weigh(rows)
	}
}

func (c *timerCache) take(of hashmap.Print) (rows []timerRow) {
	if held := c.held.Get(of); held != nil {
		rows = *held
		c.bytes -= c.weigh(rows)
		c.held.Forget(of)
	}
	return rows
}

func (c *timerCache) weigh(rows []timerRow) int {
	const rowBytes = 56
	size := c.held.BytesPerRow() + cap(rows)*rowBytes
	for _, row := range rows {
		size += len(row.name) + len(row.value)
	}
	return size
}

func (c *timerCache) trim(room int) {
	for c.held.EndBatch(); c.bytes > room; {
		c.take(c.held.Stalest())
	}
}

// timerRows visits the rows of a subject's timers by name. visit does not keep them.
func (v *view) timerRows(h *head, visit func(value []byte) bool) {
	rows, complete := v.cachedTimers(h)
	if !complete {
		v.scanUnder(timerTable.of(h.subject), func(_, value []byte) bool { return visit(value) })
		return
	}
	for _, row := range rows {
		if damage.Check(row.value, row.sum); !visit(row.value) {
			return
		}
	}
}

func (v *view) cachedTimers(h *head) (rows []timerRow, complete bool) {
	if v.timerCache != nil && h.TimerItems > 0 {
		if held := v.timerCache.held.Get(h.print); held != nil {
			rows = *held
		}
	}
	return rows, int64(len(rows)) == h.TimerItems
}

// lacksTimer spares a new name a search of the disk. It is true only if the subject has no such timer.
func (v *view) lacksTimer(h *head, name string) bool {
	rows, complete := v.cachedTimers(h)
	return complete && !slices.ContainsFunc(rows, func(row timerRow) bool { return row.name == name })
}

func (v *view) cacheTimers(h *head) {
	if _, complete := v.cachedTimers(h); complete || h.TimerItems > mostCachedTimers {
		return
	}
	prefix := timerTable.of(h.subject)
	v.scan(prefix, prefix.end(), func(key, value []byte) bool {
		v.timerCache.follow(key, value)
		return true
	})
}
