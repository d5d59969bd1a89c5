package shard

import (
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	recallStride = 512
	// recallBytes bounds an answer, which a tractor holds decoded, and recallReadBytes what is read for one.
	recallBytes     = 256 << 10
	recallReadBytes = 8 << 20
	// recallGap is the most that the time between two entries counts for, since a
	// wall clock may have jumped. recallSlack makes up for many such jumps.
	recallGap   = time.Minute
	recallSlack = time.Hour
)

func (v *view) recallIDs(h *head, q *pb.Recall) *pb.Answer {
	recalled, room := new(pb.Recalled), page{items: unbounded, bytes: recallBytes}
	rest, unread := v.requestsIn(h, q, func(entry *tesselv1.Entry) bool { return gather(&room, &recalled.Ids, entry.Request.Id) })
	// The tractor would ask for the same stretch again at once.
	if recalled.Rest = rest; rest.GetThrough() == min(q.Through, h.position) {
		must(unread)
	}
	return &pb.Answer{Answer: &pb.Answer_Recalled{Recalled: recalled}}
}

// requestsIn reads a stretch of the journal backwards, and offers the last day's entries that name a request id.
// It returns what is left of the stretch if take has no more room, much has been read, or sealed entries are unread.
func (v *view) requestsIn(h *head, stretch *pb.Recall, take func(*tesselv1.Entry) bool) (rest *pb.Recall, unread error) {
	age, read := time.Duration(stretch.AgeSeconds)*time.Second, 0
	var later time.Time
	restFrom := func(position uint64) *pb.Recall {
		return &pb.Recall{Subject: h.subject, After: stretch.After, Through: position, AgeSeconds: uint32(age / time.Second)}
	}
	// A stride counts only if it is read whole, so they start small enough for a slow archive.
	for end, stride := min(stretch.Through, h.position), uint64(1); end > stretch.After; stride = min(2*stride, recallStride) {
		if read >= recallReadBytes {
			return restFrom(end), nil
		}
		start := max(stretch.After, end-min(end, stride))
		var entries []*tesselv1.Entry
		if sealed := stopsAtSealed(func() {
			v.links(h, start, func(link Link) bool {
				entry := decode[tesselv1.Entry](link.Entry)
				entry.Events, entries, read = nil, append(entries, entry), read+len(link.Entry)
				return link.Position < end
			})
		}); sealed != nil {
			return restFrom(end), sealed
		}
		for _, entry := range slices.Backward(entries) {
			age += min(max(later.Sub(entry.Time.AsTime()), 0), recallGap)
			if later = entry.Time.AsTime(); age > limits.RequestMemory+recallSlack {
				return nil, nil
			}
			if entry.Request.GetId() != nil && !take(entry) {
				return restFrom(entry.Position), nil
			}
		}
		end = start
	}
	return nil, nil
}

// decides reports whether an entry has a request's result. One that only clears a copy from the inbox does not, and nor does a failure that spared one.
func (v *view) decides(h *head, entry *tesselv1.Entry) bool {
	if refused := entry.Request.Refusal; refused == nil || entry.Takes == 0 && !IsFailure(refused) {
		return true
	}
	row := v.remember(h, entry.Request.Id).row
	return row == nil || row.Position == entry.Position
}

// Remember returns what a tractor keeps of the request that an entry answers.
func Remember(entry *tesselv1.Entry) *pb.Remembered {
	return &pb.Remembered{Id: entry.Request.Id, Digest: entry.Request.Digest, Receipt: entry.Receipt()}
}
