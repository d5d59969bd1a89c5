package shard

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	recallStride = 512
	// recallBytes bounds an answer, which a tractor holds decoded, and recallReadBytes what is read for one.
	recallBytes     = 256 << 10
	recallReadBytes = 8 << 20
	// recallRows bounds the rows that are read for an answer. With over recallLanes, the tractor waits for the journal rather than fill its marks.
	recallRows  = 16 << 10
	recallLanes = limits.TractorRequestMarks / 16
	// recallGap is the most that the time between two entries counts for, since a
	// wall clock may have jumped. recallSlack makes up for many such jumps.
	recallGap   = time.Minute
	recallSlack = time.Hour
)

func (v *view) recallIDs(h *head, q *pb.Recall) *pb.Answer {
	if q.Rows != nil {
		return &pb.Answer{Answer: &pb.Answer_Recalled{Recalled: v.recallRows(h, q)}}
	}
	recalled, room := new(pb.Recalled), page{items: unbounded, bytes: recallBytes}
	rest, unread := v.requestsIn(h, q, func(entry *tesselv1.Entry) bool {
		if q.Sought == nil {
			return gather(&room, &recalled.Ids, entry.Request.Id)
		}
		if Reaches(entry.Request.Id, q.Sought) && (entry.Takes == 0 || !IsAnsweredAt(entry.Request.Refusal)) {
			recalled.Found = Remember(entry)
		}
		return recalled.Found == nil
	})
	// The tractor would ask for the same stretch again at once.
	if recalled.Rest = rest; rest.GetThrough() == min(q.Through, h.position) && rest.GetRows() == nil {
		must(unread)
	}
	return &pb.Answer{Answer: &pb.Answer_Recalled{Recalled: recalled}}
}

// Reaches reports whether an id is another, or comes later in its lane.
func Reaches(id, other *tesselv1.RequestID) bool {
	return id.Name == other.Name && (id.Sequence == other.Sequence || other.Sequence > 0 && id.Sequence > other.Sequence)
}

// requestsIn reads a stretch of the journal backwards, and offers the last day's entries that name a request id.
// It returns what is left of the stretch if take has no more room, much has been read, or sealed entries are unread.
func (v *view) requestsIn(h *head, stretch *pb.Recall, take func(*tesselv1.Entry) bool) (rest *pb.Recall, unread error) {
	age, read := time.Duration(stretch.AgeSeconds)*time.Second, 0
	var later time.Time
	restFrom := func(position uint64) *pb.Recall {
		return &pb.Recall{Subject: h.subject, After: stretch.After, Through: position, AgeSeconds: uint32(age / time.Second), Version: stretch.Version}
	}
	// A stride counts only if it is read whole, so they start small enough for a slow archive.
	for end, stride := min(stretch.Through, h.position), uint64(1); end > max(stretch.After, h.ExpiredThrough); stride = min(2*stride, recallStride) {
		start := max(stretch.After, h.ExpiredThrough, end-min(end, stride))
		var entries []*tesselv1.Entry
		if sealed := stopsAtSealed(func() {
			v.checkedLinks(h, start, nil, func(link Link) bool {
				entry := decode[tesselv1.Entry](link.Entry)
				entry.Events, entries, read = nil, append(entries, entry), read+len(link.Entry)
				return link.Position < end && read < recallReadBytes
			})
		}); sealed != nil {
			if rest = restFrom(end); stretch.Version >= 4 {
				rest.Rows = new(pb.RowCursor)
			}
			return rest, sealed
		}
		if read >= recallReadBytes && uint64(len(entries)) < end-start {
			return restFrom(end), nil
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

// Fingerprint stands for a chosen id or a lane among a tractor's marks.
func Fingerprint(name string, sequence uint64) uint64 {
	if sequence > 0 {
		return xxhash.Sum64String("l" + name)
	}
	return xxhash.Sum64String("c" + name)
}

// recallRows does without the journal. It gives all the shard's lanes, since a lane's row names only the subject of its newest request.
func (v *view) recallRows(h *head, q *pb.Recall) *pb.Recalled {
	recalled, now, seen := &pb.Recalled{Rest: q.CloneVT()}, generation(v.clock), 0
	add := func(name []byte, sequence uint64) {
		recalled.Fingerprints, recalled.Sequences = append(recalled.Fingerprints, Fingerprint(string(name), sequence)), append(recalled.Sequences, sequence)
	}
	at := recalled.Rest.Rows
	if at.Generation+1 < now {
		*at = pb.RowCursor{Generation: now - 1}
	}
	// A row only ever moves to a later generation.
	for ; at.Generation <= now; *at = (pb.RowCursor{Generation: at.Generation + 1}) {
		if own := requestTable.key().number(at.Generation).text(h.subject); !at.InLanes {
			v.scan(slices.Concat(own, at.From), own.end(), func(key, value []byte) bool {
				if seen++; seen > recallRows {
					at.From = slices.Clone(key[len(own):])
					return false
				}
				eachID(key[len(own)+numberBytes:], decode[pb.RequestRow](value), func(name []byte, position uint64) {
					if position > q.After && position <= q.Through {
						add(name, decodeNumber(key[len(own):][:numberBytes]))
					}
				})
				seen = min(max(seen, len(recalled.Fingerprints)), recallRows) // A block's row counts for all its ids.
				return true
			})
			if at.InLanes = seen <= recallRows; !at.InLanes {
				return recalled
			}
		}
		skip := at.LanesPassed
		v.scanUnder(requestTable.key().number(at.Generation).text("").number(0), func(name, value []byte) bool {
			if skip > 0 {
				skip--
			} else if seen++; seen <= recallRows {
				at.LanesPassed++
				add(name, decode[pb.RequestRow](value).Sequence)
			}
			return seen <= recallRows
		})
		if at.LanesPassed > recallLanes {
			recalled.Rest.Rows, recalled.Rest.Version = nil, 0
		}
		if seen > recallRows || recalled.Rest.Rows == nil {
			return recalled
		}
	}
	recalled.Rest = nil
	return recalled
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
