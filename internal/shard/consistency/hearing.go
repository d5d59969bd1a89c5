package consistency

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/internal/core/pb"
)

// hearing is all the digests that have come of one slice, at one entry of the log.
type hearing struct {
	slice  *pb.Slice
	own    *pb.Digest
	theirs map[string]*pb.Digest
	// voters are the shard's other voters.
	voters []string
}

func agree(a, b *pb.Digest) bool { return a.Sum == b.Sum && a.Broken == b.Broken }

// count counts the other replicas' digests that pass a test.
func (h hearing) count(test func(*pb.Digest) bool) (n int) {
	for _, d := range h.theirs {
		if test(d) {
			n++
		}
	}
	return n
}

func (h hearing) agreed() bool {
	return h.count(func(d *pb.Digest) bool { return agree(h.own, d) }) > 0
}

// voices counts the replicas that gave a digest, but for copies. A copy has the faults of its source, so it may only be repeating that.
func (h hearing) voices(given *pb.Digest) int {
	voice := func(d *pb.Digest) bool { return agree(given, d) && !d.Copied }
	if voice(h.own) {
		return 1 + h.count(voice)
	}
	return h.count(voice)
}

func (h hearing) inMajority() bool { return h.voices(h.own) > 1 }

func (h hearing) outvoted() bool {
	return !h.inMajority() && h.count(func(d *pb.Digest) bool {
		if agree(h.own, d) || d.Broken != "" {
			return false
		}
		// Against a broken chain, a copy will do.
		return h.voices(d) > 1 || h.own.Broken != "" && h.count(func(other *pb.Digest) bool { return agree(d, other) }) > 1
	}) > 0
}

func (h hearing) unanimous() bool {
	dissents := func(voter string) bool {
		return h.theirs[voter] == nil || !agree(h.own, h.theirs[voter])
	}
	return len(h.voters) > 1 && !slices.ContainsFunc(h.voters, dissents)
}

// contests reports whether a digest differs from this server's, and nothing but a majority could say which is right.
func (h hearing) contests(d *pb.Digest) bool {
	return d != nil && !agree(h.own, d) && !d.Outvoted && d.Broken == "" && h.own.Broken == ""
}

// rivals returns the voters with which a dispute is still open. Only its own slice can decide it.
func (h hearing) rivals(slice *pb.Slice, earlier []string) (rivals []string) {
	heard := proto.Equal(slice, h.slice)
	for _, voter := range h.voters {
		open := slices.Contains(earlier, voter)
		if d := h.theirs[voter]; heard {
			open = !h.inMajority() && (h.contests(d) || open && d == nil)
		}
		if open {
			rivals = append(rivals, voter)
		}
	}
	return rivals
}

// dispute returns the one that this server is in after the hearing, or nil. It joins another voter's, since it may be a copy of that one.
func (h hearing) dispute(earlier *pb.Dispute) *pb.Dispute {
	if earlier != nil && earlier.Slice == nil { // Version 4 kept only that there is one.
		earlier = &pb.Dispute{Slice: new(pb.Slice), Rivals: h.voters}
	}
	disputes := []*pb.Dispute{earlier, {Slice: h.slice}}
	for _, voter := range h.voters {
		if theirs := h.theirs[voter].GetDispute(); theirs != nil {
			disputes = append(disputes, &pb.Dispute{Slice: theirs.Slice, Rivals: append(slices.Clone(theirs.Rivals), voter)})
		}
	}
	for _, d := range disputes {
		if rivals := h.rivals(d.GetSlice(), d.GetRivals()); len(rivals) > 0 {
			return &pb.Dispute{Slice: d.GetSlice().CloneVT(), Rivals: rivals, Index: cmp.Or(d.GetIndex(), h.own.Index)}
		}
	}
	return nil
}
