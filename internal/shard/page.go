package shard

import (
	"math"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const unbounded = math.MaxInt

// page is the room left in an answer. The first item fits whatever its size.
type page struct {
	items, bytes int
	used         bool
}

// pageOf returns the room for at most limit items, where 0 means as many as fit.
func pageOf(limit uint32) page {
	if limit == 0 || limit > limits.PageItems {
		limit = limits.PageItems
	}
	return page{items: int(limit), bytes: limits.PageBytes}
}

// PageItems is the most entries that a query takes as a page of a journal, or 0 if it takes none so.
func PageItems(q *pb.Query) int {
	if q.GetJournal() == nil && q.GetLoad() == nil {
		return 0
	}
	return pageOf(q.GetJournal().GetLimit()).items
}

// fits takes the room for one more item, if there is enough.
func (p *page) fits(size int) bool {
	if p.used && (p.items == 0 || size > p.bytes) {
		return false
	}
	p.items, p.bytes, p.used = p.items-1, p.bytes-size, true
	return true
}

// gather appends an item to a list, if it fits.
func gather[T interface{ SizeVT() int }](room *page, list *[]T, item T) bool {
	if !room.fits(item.SizeVT()) {
		return false
	}
	*list = append(*list, item)
	return true
}
