package segment

import (
	"context"
	"slices"
	"sync"
)

// A journal may have one entry in each of hundreds of segments, and each is three round trips to an archive.
// So when a reader that wants many entries meets a segment that is not here, scouts fetch from the next ones side by side.

// mostScouted bounds the segments of entries in one sortie, and so its calls and its memory, at a block for each.
const mostScouted = 32

type wantsKey struct{}

// Wanting says about how many entries a read of a journal will take. Without it nothing is fetched before it is needed.
func Wanting(ctx context.Context, entries uint64) context.Context {
	return context.WithValue(ctx, wantsKey{}, entries)
}

// scouts work for one journal reader, and end with it.
type scouts struct {
	ctx  context.Context
	stop context.CancelFunc
	all  sync.WaitGroup
	// planned closes when the last sortie has sent all its scouts.
	planned chan struct{}

	mu      sync.Mutex
	reports map[Hash]*report
}

// report is what a scout found in one segment.
type report struct {
	done  chan struct{}
	found *record
	err   error
	// block is the packed one that has the first wanted entry, which lies at blockAt.
	block   []byte
	blockAt uint64
}

// try is Reader.try, after any scout of the segment, whose fetches spare read its own.
// last is the last position that the segment is thought to have, or 0.
func (j *journal) try(segment Info, last uint64, read func(context.Context, Source) error) error {
	if last < j.through && j.wants > 1 && !j.Folder.Has(segment) && mayGoFar(j.ctx) {
		j.scoutFrom(segment)
	}
	if r := j.scouts.reportOn(segment); r != nil {
		if <-r.done; r.err != nil {
			return r.err
		}
	}
	return j.Reader.try(j.ctx, segment, partTime, read)
}

// scoutFrom begins a sortie, unless one has covered the segment or is still setting out.
func (j *journal) scoutFrom(segment Info) {
	if j.scouts == nil {
		j.scouts = &scouts{reports: map[Hash]*report{}}
		// They go by this reader's leave, and share nothing that it changes.
		j.scouts.ctx, j.scouts.stop = context.WithCancel(context.WithValue(context.WithValue(j.ctx, leaveKey{}, nil), aheadKey{}, nil))
	}
	s := j.scouts
	if s.reportOn(segment) == nil && s.isIdle() {
		plan := sortie{scouts: s, Reader: j.Reader, list: j.list, subject: j.subject, after: j.after, through: min(j.through, j.after+j.wants)}
		planned := make(chan struct{})
		s.planned = planned
		plan.send(segment)
		s.all.Go(func() {
			defer close(planned)
			plan.cover(j.list.roots())
		})
	}
}

// reportOn returns nil if no scout was sent there. s may be nil.
func (s *scouts) reportOn(segment Info) *report {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reports[segment.Hash]
}

func (s *scouts) isIdle() bool {
	select {
	case <-s.planned:
		return true
	default:
		return s.planned == nil
	}
}

// takeBlock returns a packed block only once, so that a damaged one is read again from elsewhere.
func (s *scouts) takeBlock(segment Info, at uint64) (block []byte) {
	r := s.reportOn(segment)
	if r == nil {
		return nil
	}
	select {
	case <-r.done:
		if r.blockAt == at {
			block, r.block = r.block, nil
		}
	default:
	}
	return block
}

func (s *scouts) dismiss() {
	if s != nil {
		s.stop()
		s.all.Wait()
	}
}

// sortie sends scouts to the segments that have a subject's entries after one position, through another.
type sortie struct {
	*scouts
	*Reader
	list           List
	subject        string
	after, through uint64
	sent           int
}

// cover looks into consecutive segments together, and then below each index among them in turn.
func (s *sortie) cover(segments []Info) {
	segments = slices.DeleteFunc(segments, s.list.Expired)
	reports := make([]*report, len(segments))
	for i, segment := range segments {
		reports[i] = s.send(segment)
	}
	for i, r := range reports {
		if segments[i].Level == 0 || s.sent >= mostScouted {
			continue
		}
		if <-r.done; r.found == nil {
			continue
		}
		var wanted []Info
		below, after := s.list.Below(segments[i]), r.found.after
		for _, p := range r.found.parts {
			if after < s.through && after+p.entries > s.after && p.at < uint64(len(below)) {
				wanted = append(wanted, below[p.at])
			}
			after += p.entries
		}
		s.cover(wanted)
	}
}

// send sends each segment one scout at most.
func (s *sortie) send(segment Info) *report {
	s.scouts.mu.Lock()
	defer s.scouts.mu.Unlock()
	if r := s.reports[segment.Hash]; r != nil {
		return r
	}
	r := &report{done: make(chan struct{})}
	if s.reports[segment.Hash] = r; segment.Level == 0 {
		s.sent++
	}
	j := &journal{Reader: s.Reader, subject: s.subject, after: s.after, through: s.through}
	s.all.Go(func() {
		defer close(r.done)
		r.err = s.try(s.ctx, segment, partTime, func(ctx context.Context, from Source) error { return j.scout(ctx, from, segment, r) })
	})
	return r
}

func (j *journal) scout(ctx context.Context, from Source, segment Info, r *report) (err error) {
	r.found, err = j.find(ctx, from, segment)
	if _, far := from.(farSource); r.found == nil || segment.Level > 0 || !far {
		return err
	}
	after := r.found.after
	for _, p := range r.found.parts {
		if after < j.through && after+p.entries > j.after && segment.holds(p) {
			block := make([]byte, p.size)
			if err = from.ReadAt(ctx, segment, block, int64(p.at)); err == nil {
				r.block, r.blockAt = block, p.at
			}
			break
		}
		after += p.entries
	}
	return err
}
