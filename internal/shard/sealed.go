package shard

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// Once a shard has sealed some history, a replica may lack any entry but a journal's head, and replicas
// differ in which they lack. So a command never waits for an old entry. It ends with a result that lists
// what it lacks, and the leader proposes it again with those excerpts in the batch.
//
// A repeated step or request changes nothing whatever the entry says, so it reads the entry if it is at hand.
// An upload or a snapshot may change the state, so it must lack the same on every replica, and does not look.

// mostLevels is far above those that any history or its keys need.
const mostLevels = 64

// SealedError says that a journal's entries up to a position are sealed, and were not read.
type SealedError struct {
	Through uint64
	// Keys says that it was sealed keys that were not read.
	Keys bool
	// Cause is nil if the tables do not read segments.
	Cause error
}

func (e *SealedError) Error() string {
	if e.Cause == nil {
		return fmt.Sprintf("the entries up to %d are sealed", e.Through)
	}
	if e.Keys {
		return "sealed keys cannot be read now: " + e.Cause.Error()
	}
	return "old entries cannot be read now: " + e.Cause.Error()
}

// ErrLost says that every server that may have a segment, and the archive, has answered that it has no sound copy.
var ErrLost = errors.New("no copy is left")

func (e *SealedError) isLost() bool { return e != nil && errors.Is(e.Cause, ErrLost) }

// MetLostHistory reports whether a listing of commitments was refused for what pb.Query.PassesOverLost would leave out.
func MetLostHistory(err error) bool {
	return err != nil && (strings.Contains(err.Error(), ErrLost.Error()) || refusal.Is(err, refusal.Expired))
}

// history is what a machine knows of its shard's segments. A view that only answers queries has none.
type history struct {
	// segments counts those of entries and their indexes, and files those of keys too.
	segments, files uint64
	// through has the last entry or generation that each level covers.
	through []uint64
	keys    KeyGenerations

	// findings are the batch's, and command is the place in it of the one that is being applied.
	findings []*pb.Finding
	command  int

	// excerpts are the batch's, and lacks the command's.
	excerpts, lacks []*pb.Excerpt
	// blindThrough is the last position that the command may not look up.
	blindThrough uint64
	// These are the query's.
	near, passesOverLost bool
}

// Segments lists a shard's segments, in the order of its log.
func Segments(tables Reader) (all []*pb.Segment, err error) {
	err = guard(func() { all = newView(tables).listSegments() })
	return all, err
}

func (v *view) listSegments() (all []*pb.Segment) {
	v.scan(segmentTable.key().next(), segmentTable.key().end(), func(_, value []byte) bool {
		all = append(all, decode[pb.Segment](value))
		return true
	})
	return all
}

// SealedThrough returns the number of a shard's last sealed entry.
func SealedThrough(tables Reader) (number uint64, err error) {
	err = guard(func() { number = newView(tables).sealedThrough() })
	return number, err
}

func (v *view) sealedThrough() uint64 {
	if row, found := v.get(segmentTable.key()); found {
		return decodeNumber(row)
	}
	return 0
}

func (m *Machine) loadSegments() {
	m.history.keys = m.keyGenerations()
	for _, segment := range m.listSegments() {
		m.history.add(segment)
	}
}

func (h *history) add(segment *pb.Segment) {
	if h.through == nil {
		h.through = make([]uint64, mostLevels)
	}
	if h.files, h.through[segment.Level] = h.files+1, segment.Through; segment.Level < KeysLevel {
		h.segments++
	}
}

func (h *history) covered(level uint32) uint64 {
	if h.through == nil {
		return 0
	}
	return h.through[level]
}

// follows is false for a segment that is proposed twice, or by two leaders.
func (h *history) follows(segment *pb.Segment) bool {
	level := segment.Level
	return level < mostLevels && segment.After == h.covered(level) && segment.Through > segment.After &&
		(level == 0 || segment.Through <= h.covered(level-1)) && namesAFile(segment)
}

func namesAFile(segment *pb.Segment) bool {
	return segment.Bytes > 0 && len(segment.Hash) == sha256.Size
}

// beginBatch takes what only a leader can put in a batch.
func (m *Machine) beginBatch(batch *pb.Batch) {
	m.history.excerpts, m.history.findings = batch.GetExcerpts(), batch.GetFindings()
	if segment := batch.GetSeal(); segment != nil && segment.Level < KeysLevel && m.history.follows(segment) {
		m.addSegment(segment)
	}
}

func (m *Machine) addSegment(segment *pb.Segment) {
	m.history.add(segment)
	m.write(segmentTable.key().number(m.history.files), m.dated(segment))
	if segment.Level == 0 {
		m.put(segmentTable.key(), encodeNumber(segment.Through))
	}
	m.applied.Sealed = append(m.applied.Sealed, segment.CloneVT())
}

// withLacks ends a command that could not be judged, or whose receipt could not be read.
func (m *Machine) withLacks(result *pb.Result) *pb.Result {
	lacking := &pb.Result{Verdict: pb.Verdict_REFUSED}
	if result.GetReceipt() != nil {
		lacking = result
	}
	lacking.Lacks, m.history.lacks, m.applied.Lacking = m.history.lacks, nil, true
	return lacking
}

// blind keeps the command from looking up entries through a position, until undo.
func (v *view) blind(through uint64) (undo func()) {
	before := v.history.blindThrough
	v.history.blindThrough = through
	return func() { v.history.blindThrough = before }
}

// linkAt returns the entry at a position that is not past the head. It returns false only if that has expired, or to a machine that lacks it.
// The entry's bytes are left out unless whole is set.
func (v *view) linkAt(h *head, position uint64, whole bool) (link Link, found bool) {
	if position <= h.ExpiredThrough {
		return link, false
	}
	look := func() {
		v.links(h, position-1, func(l Link) bool {
			if link, found = (Link{Position: position, Hash: l.Hash}), true; whole {
				link.Entry = slices.Clone(l.Entry)
			}
			return false
		})
	}
	if v.history.segments == 0 {
		look()
		return link, found
	}
	for _, e := range v.history.excerpts {
		if i := position - e.First; e.Subject == h.subject && i < uint64(len(e.Hashes)) && (!whole || len(e.Entry) > 0) {
			return Link{position, chain.Hash(e.Hashes[i]), e.Entry}, true
		}
	}
	if position > v.history.blindThrough {
		unlessSealed(look)
	}
	if !found {
		v.history.lacks = append(v.history.lacks, &pb.Excerpt{Subject: strings.Clone(h.subject), First: position, Count: 1})
	}
	return link, found
}

// unlessSealed runs work, which may stop at entries that were not read. It returns the last of those, or 0.
func unlessSealed(work func()) (through uint64) {
	if sealed := stopsAtSealed(work); sealed != nil {
		return sealed.Through
	}
	return 0
}

// stopsAtSealed returns nil if work ran to its end.
func stopsAtSealed(work func()) *SealedError {
	err := guard(work)
	sealed, ok := errors.AsType[*SealedError](err)
	if !ok {
		must(err)
	}
	return sealed
}

// Excerpt fills in what a command lacked, as far as the journal goes.
func Excerpt(tables Reader, lack *pb.Excerpt) (*pb.Excerpt, error) {
	excerpt := &pb.Excerpt{Subject: lack.Subject, First: lack.First}
	err := guard(func() {
		v := newView(tables)
		if lack.Row != nil {
			excerpt = v.sealedRow(lack.Row)
			return
		}
		if lack.Commitment != "" {
			excerpt = v.excerptOfCommitment(lack)
			return
		}
		v.checkedLinks(v.head(lack.Subject), lack.First-1, nil, func(link Link) bool {
			if excerpt.Hashes = append(excerpt.Hashes, slices.Clone(link.Hash[:])); lack.Count == 1 {
				excerpt.Entry = slices.Clone(link.Entry)
			}
			return len(excerpt.Hashes) < int(lack.Count)
		})
	})
	return excerpt, err
}

// Tail returns the position after which a load reads a subject's entries, and how many of those no snapshot covers.
func Tail(tables Reader, subject string) (after, uncovered uint64, err error) {
	err = guard(func() {
		h := newView(tables).head(subject)
		if h.Retired {
			after = h.position
			return
		}
		if len(h.rare().Snapshots) > 0 {
			after = slices.Max(h.rare().Snapshots)
		}
		if uncovered = h.position - after; h.rare().ExactSnapshot != nil {
			after = *h.rare().ExactSnapshot
		}
		after, uncovered = max(after, h.ExpiredThrough), min(uncovered, h.position-h.ExpiredThrough)
	})
	return after, uncovered, err
}

// receiptAt returns the receipt of a saved request. The one that stands in for it is given only to a machine or a near query.
func (v *view) receiptAt(h *head, position uint64) *tesselv1.Receipt {
	var link Link
	var found bool
	if sealed := stopsAtSealed(func() { link, found = v.linkAt(h, position, true) }); sealed != nil && !v.history.near {
		must(sealed)
	}
	if found && link.Follows(hashAtHand(v.tables, h.subject, position-1)) {
		return decode[tesselv1.Entry](link.Entry).Receipt()
	}
	if applying := v.heads != nil; found && !applying {
		must(&BrokenChainError{h.subject, position})
	}
	return refusal.Receipt(refusal.New(refusal.Unknown, "%s %d, which cannot be read now", answeredAt, position))
}

// IsUnread reports whether a receipt stands in for one in an entry that was not at hand.
func IsUnread(receipt *tesselv1.Receipt) bool {
	refused := receipt.GetRefusal()
	return refused != nil && refusal.Is(refused, refusal.Unknown) && strings.HasPrefix(refused.Reason, answeredAt)
}

// repeats reports whether a step that is not past the head is in the journal already. One that asks for a lease changes the state if it is.
func (m *Machine) repeats(h *head, link Link, step *pb.Step) bool {
	if link.Position <= h.ExpiredThrough {
		return m.savedBeforeExpiry(h, link)
	}
	if step.LeaseMs > 0 {
		defer m.blind(math.MaxUint64)()
	}
	return m.hashAt(h, link.Position) == link.Hash
}

// SegmentIn returns the segment that a row lists, or nil if it is another row.
func SegmentIn(key, row []byte) *pb.Segment {
	if len(key) != 1+numberBytes || table(key[0]) != segmentTable {
		return nil
	}
	segment := new(pb.Segment)
	if value, sound := valueOf(key, row); !sound || segment.UnmarshalVT(value) != nil || len(segment.Hash) != sha256.Size {
		return nil
	}
	return segment
}
