package seeded

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/sim/behaviour"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// checkLabels demands that a subject has just the labels and the due time that its journal leaves.
func checkLabels(subject *tesselv1.Description, journal []*tesselv1.JournalEntry) error {
	labels, due := map[string]string{}, (*tesselv1.Due)(nil)
	for _, linked := range journal {
		for _, label := range linked.Entry.Labels {
			if labels[label.Name] = label.Value; label.Value == "" {
				delete(labels, label.Name)
			}
		}
		if due = cmp.Or(linked.Entry.Due, due); due.GetBy() == nil || linked.Entry.Retires != nil {
			due = nil
		}
	}
	if subject.Retired && subject.HistoryBegins.GetAfter() == subject.Position {
		clear(labels)
	}
	if !maps.Equal(labels, subject.Labels) || !proto.Equal(due, subject.Due) {
		return fmt.Errorf("%s has the labels %v and the due time %v, and its journal leaves %v and %v", subject.Subject, subject.Labels, subject.Due, labels, due)
	}
	return nil
}

// checkListings demands that each listing by a label or by due times has just the subjects that were described so, in its order.
func (e *ending) checkListings(ctx context.Context, api tesselv1.SubjectsClient) error {
	described := map[string]bool{}
	for _, d := range e.subjects {
		described[d.Subject] = true
	}
	for _, value := range behaviour.LabelValues {
		for _, before := range []*timestamppb.Timestamp{nil, timestamppb.New(time.Now().Add(2 * behaviour.DueIn))} {
			matches := slices.DeleteFunc(slices.Clone(e.subjects), func(d *tesselv1.Description) bool {
				return d.Labels[behaviour.Label] != value || before != nil && (d.Due == nil || !d.Due.By.AsTime().Before(before.AsTime()))
			})
			slices.SortFunc(matches, func(a, b *tesselv1.Description) int {
				if order := cmp.Compare(a.Due.GetBy().AsTime().UnixMilli(), b.Due.GetBy().AsTime().UnixMilli()); before != nil && order != 0 {
					return order
				}
				return cmp.Compare(a.Subject, b.Subject)
			})
			var listed []string
			q := &tesselv1.ListSubjectsRequest{Site: e.name, Labels: []string{behaviour.Label + "=" + value}, DueBefore: before}
			for s, err := range (paging.Reader{API: api, Timeout: scenario.Settling}).Subjects(ctx, q) {
				if err != nil {
					return err
				} else if described[s.Subject] {
					listed = append(listed, s.Subject)
				}
			}
			if !slices.EqualFunc(matches, listed, func(d *tesselv1.Description, id string) bool { return d.Subject == id }) {
				return fmt.Errorf("the listing %v has %v, and %d subjects match it", q, listed, len(matches))
			}
		}
	}
	return nil
}
