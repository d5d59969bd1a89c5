package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pagetoken"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/subject"
	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

// A subject's labels and due time are in a row of their own, which only the steps that change them read. No host holds them.
// The subject is listed under each label, and by its due time both under each label and under none. So no listing has to filter.

// HasLabels is the first format in which a step can set labels or a due time.
const HasLabels = 7

// LabelsAwaitFinish refuses those under an earlier format.
func LabelsAwaitFinish() *tesselv1.Refusal {
	return refusal.AwaitsFinish("a label or a due time", HasLabels)
}

func changesLabels(e *tesselv1.Entry) bool { return e.Labels != nil || e.Due != nil }

func labelsKey(subject string) rowKey { return labelsTable.key().last(subject) }

// labelled starts the keys that an index has under a label, which may be nil.
func (t table) labelled(label *tesselv1.Label) rowKey { return keyRoom().labelled(t, label) }

func (k rowKey) labelled(in table, label *tesselv1.Label) rowKey {
	return k.tag(byte(in)).text(label.GetName()).text(label.GetValue())
}

// labelsOf returns nil for a subject that has neither a label nor a due time.
func (v *view) labelsOf(subject string) *pb.LabelsRow {
	return read[pb.LabelsRow](v, labelsKey(subject))
}

// checkLabels is for an entry that changes them.
func (m *Machine) checkLabels(d *draft) *tesselv1.Refusal {
	if !m.follows(subjectsHaveLabels) {
		d.entry.Labels, d.entry.Due = nil, nil // As a replica of that format's release does not see them.
		return nil
	}
	if refused := asInvalid(cmp.Or(subject.CheckLabels(d.entry.Labels), subject.CheckDue(d.entry.Due))); refused != nil || d.entry.Labels == nil {
		return refused
	}
	most := limits.Labels
	if len(d.entry.Labels) > limits.LabelChanges {
		return refusal.New(refusal.TooLarge, "the step sets or removes %d labels; the limit is %d", len(d.entry.Labels), limits.LabelChanges)
	}
	if d.byTractor && !m.mirrors {
		most *= 2 // One that was upgraded with no link has forgotten the earlier labels, and its steps must not be rejected for that.
	}
	before, _ := m.borrowLabels(d.head, d.entry.Position == 1)
	if count := len(m.relabel(before, d.entry).Labels); count > max(most, len(before.GetLabels())) {
		return refusal.New(refusal.TooLarge, "the step leaves %s with %d labels; the limit is %d", d.head.subject, count, limits.Labels)
	}
	return nil
}

// relabel makes a row, which may be nil, into what an entry leaves of it. The result is good until the next.
func (c *common) relabel(before *pb.LabelsRow, e *tesselv1.Entry) *pb.LabelsRow {
	after := &c.spare.relabelled
	*after = pb.LabelsRow{Labels: append(after.Labels[:0], before.GetLabels()...), Due: cmp.Or(e.Due, before.GetDue())}
	for _, label := range e.Labels {
		i, found := slices.BinarySearchFunc(after.Labels, label.Name, func(l *tesselv1.Label, name string) int { return strings.Compare(l.Name, name) })
		if found {
			after.Labels = slices.Delete(after.Labels, i, i+1)
		}
		if label.Value != "" {
			after.Labels = slices.Insert(after.Labels, i, label)
		}
	}
	if after.Due.GetBy() == nil {
		after.Due = nil
	}
	return after
}

// commitLabels stores what an entry changes of them.
func (c *common) commitLabels(h *head, e *tesselv1.Entry) {
	before, encoded := c.borrowLabels(h, e.Position == 1)
	after := c.relabel(before, e)
	c.replaceLabels(h.subject, before, encoded, after)
	clear(after.Labels) // They would keep their batch alive.
	after.Due = nil
}

// clearDue is for a subject that retires. It keeps its labels.
func (c *common) clearDue(subject string) {
	if !c.follows(subjectsHaveLabels) {
		return
	}
	if row := c.labelsOf(subject); row.GetDue() != nil {
		c.replaceLabels(subject, row, pb.Encode(row), &pb.LabelsRow{Labels: row.Labels})
	}
}

// dropLabels also drops the due time.
func (c *common) dropLabels(subject string) {
	if row := c.labelsOf(subject); row != nil {
		c.replaceLabels(subject, row, pb.Encode(row), new(pb.LabelsRow))
	}
}

// replaceLabels writes only what differs. before may be nil, and comes with its encoding.
func (c *common) replaceLabels(subject string, before *pb.LabelsRow, encoded []byte, after *pb.LabelsRow) {
	value := c.encode(after)
	switch {
	case bytes.Equal(encoded, value):
		return
	case len(value) == 0:
		c.remove(labelsKey(subject))
	default:
		c.put(labelsKey(subject), value)
	}
	c.indexLabels(subject, before, after, false)
	c.indexLabels(subject, after, before, true)
	if !c.mirrors {
		c.labelCache.set(hashmap.OfString(subject), value) // Last, since before may point into it.
	}
}

// indexLabels adds or removes the rows that the indexes have for one row, and not for another.
func (w *rowWriter) indexLabels(subject string, row, other *pb.LabelsRow, add bool) {
	write := func(key rowKey) {
		if add {
			w.insert(key, nil)
		} else {
			w.remove(key)
		}
	}
	due, sameDue := row.GetDue().GetBy(), false
	if by := other.GetDue().GetBy(); due != nil && by != nil {
		sameDue = pagetoken.DueRank(due) == pagetoken.DueRank(by)
	}
	byDue := func(label *tesselv1.Label, shared bool) {
		if due != nil && (!shared || !sameDue) {
			write(keyRoom().labelled(byDueTable, label).number(pagetoken.DueRank(due)).last(subject))
		}
	}
	byDue(nil, true)
	for _, label := range row.GetLabels() {
		shared := slices.ContainsFunc(other.GetLabels(), func(l *tesselv1.Label) bool { return l.Name == label.Name && l.Value == label.Value })
		if !shared {
			write(keyRoom().labelled(byLabelTable, label).last(subject))
		}
		byDue(label, shared)
	}
}

// checkNotDue keeps a subject that waits for something from being retired as idle.
func (m *Machine) checkNotDue(h *head, idleAt uint64) *tesselv1.Refusal {
	if idleAt == 0 || !m.follows(subjectsHaveLabels) {
		return nil
	}
	if due := m.labelsOf(h.subject).GetDue(); due != nil {
		return wrongState("%s is not idle: it is due by %s", h.subject, dueInWords(due))
	}
	return nil
}

// LabelMap gives a row's labels as the API does. The row may be nil.
func LabelMap(row *pb.LabelsRow) (labels map[string]string) {
	for _, label := range row.GetLabels() {
		if labels == nil {
			labels = map[string]string{}
		}
		labels[label.Name] = label.Value
	}
	return labels
}
