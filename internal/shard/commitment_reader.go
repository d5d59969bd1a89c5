package shard

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
	"github.com/tessel-freight/tessel/internal/shard/flat"
	"github.com/tessel-freight/tessel/internal/shard/opentable"
)

// commitmentReader makes every read of commitments and their indexes. The records that it returns are its caller's own.
type commitmentReader struct {
	rows *rowReader
	// open is nil for a reader of a snapshot, which so shares nothing with the applier.
	open *opentable.Table
}

// find returns nil if there is no such commitment, or it is folded.
func (r commitmentReader) find(subject, id string) *commitment.Record {
	if held := r.open.Get(opentable.NameOf(subject, id)); held != nil {
		return held.Clone()
	}
	if row := r.lasting(subject, id); row != nil {
		return row
	}
	return r.transient(subject, id)
}

func (r commitmentReader) lasting(subject, id string) *commitment.Record {
	return readRow[commitment.Record](r.rows, keyRoom().commitment(commitmentTable, subject, id))
}

func (r commitmentReader) transient(subject, id string) *commitment.Record {
	return readRow[commitment.Record](r.rows, keyRoom().commitment(transientTable, subject, id))
}

// owes reports whether a commitment exists and is unsettled.
func (r commitmentReader) owes(h *head, id string) bool {
	return r.open.Get(h.nameOf(id)) != nil || !r.holdsAll(h) && isUnsettled(r.find(h.subject, id))
}

// holdsAll reports whether each of a subject's unsettled commitments is in memory.
func (r commitmentReader) holdsAll(h *head) bool { return r.open.Of(h.print).Count == h.UnsettledItems }

// named returns a commitment that an index or an inbox item names.
func (r commitmentReader) named(subject, id string) *commitment.Record {
	row := r.find(subject, id)
	if row.GetCommitment() == nil {
		damaged("%q lacks commitment %q", subject, id)
	}
	return row
}

// unsettled visits a subject's open and in-doubt commitments, in order of opening.
func (r commitmentReader) unsettled(h *head, visit func(*commitment.Record) bool) {
	held, more := r.open.Of(h.print), true
	next := held.Oldest
	// The table has all that are unwritten, so the index is read only for those that it lacks.
	if lacking := h.UnsettledItems - held.Count; lacking > 0 {
		r.rows.scan(unsettledTable.of(h.subject).number(h.UnsettledFloor+1), unsettledTable.of(h.subject).end(), func(key, id []byte) bool {
			ordinal := decodeNumber(key[len(key)-numberBytes:])
			for ; more && next != nil && next.Ordinal() < ordinal; next = next.Next() {
				more = visit(next.Clone())
			}
			if more && (next == nil || next.Ordinal() > ordinal) {
				more, lacking = visit(r.named(h.subject, string(id))), lacking-1
			}
			return more && lacking > 0
		})
	}
	for ; more && next != nil; next = next.Next() {
		more = visit(next.Clone())
	}
}

// releasedTo returns a subject's unsettled commitments that are released to a run, by id.
func (r commitmentReader) releasedTo(run uint64, subject string) (rows []*commitment.Record) {
	r.rows.scanUnder(releaseTable.key().number(run).text(subject), func(id, _ []byte) bool {
		rows = append(rows, r.named(subject, string(id)))
		return true
	})
	for _, held := range r.open.UnwrittenOf(subject) {
		if row := held.Clone(); isReleasedTo(row, run) {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(a, b *commitment.Record) int { return strings.Compare(a.Commitment.Id, b.Commitment.Id) })
	return rows
}

// owing lists the subjects for which releasedTo has any, in order.
func (r commitmentReader) owing(run uint64) []string {
	subjects := r.rows.subjectsIn(releaseTable.key().number(run))
	var parts flat.Parts
	for held := range r.open.AllUnwritten() {
		if row := held.In(&parts); isReleasedTo(row, run) {
			subjects = append(subjects, strings.Clone(row.Commitment.Subject))
		}
	}
	slices.Sort(subjects)
	return slices.Compact(subjects)
}

func isReleasedTo(row *commitment.Record, run uint64) bool {
	listedUnder, listed := releasedRun(row)
	return listed && listedUnder == run
}

func (r commitmentReader) count(now *timestamppb.Timestamp) Owed {
	count := func(from, to rowKey) (rows int64) {
		r.rows.scan(from, to, func(_, _ []byte) bool {
			rows++
			return rows < maxCounted
		})
		return rows
	}
	inDoubt, accepted := count(doubtTable.key(), doubtTable.key().end()), releaseTable.key().number(outsideRun)
	return Owed{
		Open: count(unsettledTable.key(), unsettledTable.key().end()) - inDoubt, InDoubt: inDoubt,
		Overdue: count(deadlineTable.key(), deadlinesAt(now)), Accepted: count(accepted, accepted.end()),
	}
}

func (h *head) nameOf(id string) opentable.Name {
	return opentable.Name{Subject: h.print, ID: hashmap.OfString(id)}
}
