package history

import (
	"slices"

	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

// shortlist is a shard's list of segments without those that this server has left to the archive. That keeps a survey's cost from growing with the history.
type shortlist struct {
	rest []segment.Info
	// seen is how much of the list it accounts for. The last of those tells that from another history's.
	seen int
	last segment.Info
	// newestLeft has the newest of each level that was left out. The older ones stay out for as long as that does, unless one spoils.
	newestLeft map[uint32]segment.Info
	spoiled    uint64
}

// update returns the segments of a list that have not left, in its order, until the next call. spoiled is as in Archive.
func (l *shortlist) update(all []segment.Info, spoiled uint64, left func(segment.Info) bool) []segment.Info {
	if spoiled != l.spoiled || !l.standsIn(all, left) {
		*l = shortlist{newestLeft: map[uint32]segment.Info{}, spoiled: spoiled}
	}
	if len(all) == 0 {
		return nil
	}
	l.rest = slices.DeleteFunc(slices.Concat(l.rest, all[l.seen:]), func(info segment.Info) bool {
		gone := left(info)
		if gone && info.Through > l.newestLeft[info.Level].Through {
			l.newestLeft[info.Level] = info
		}
		return gone
	})
	l.seen, l.last = len(all), all[len(all)-1]
	return l.rest
}

func (l *shortlist) standsIn(all []segment.Info, left func(segment.Info) bool) bool {
	for _, info := range l.newestLeft {
		if !left(info) {
			return false
		}
	}
	return l.seen > 0 && l.seen <= len(all) && all[l.seen-1] == l.last
}
