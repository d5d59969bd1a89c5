package subject

import (
	"cmp"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// CheckLabels checks the labels that a step sets or removes.
func CheckLabels(labels []*tesselv1.Label) (err error) {
	for _, label := range labels {
		err = cmp.Or(err, CheckLabel("a label's name", label.GetName()))
		if label.GetValue() != "" {
			err = cmp.Or(err, CheckName("a label's value", label.Value))
		}
	}
	return err
}

// ParseLabel reads a filter of the form NAME=VALUE.
func ParseLabel(filter string) (*tesselv1.Label, error) {
	name, value, _ := strings.Cut(filter, "=")
	if value == "" {
		return nil, fmt.Errorf("the label %.100q is not NAME=VALUE", filter)
	}
	label := &tesselv1.Label{Name: name, Value: value}
	return label, CheckLabels([]*tesselv1.Label{label})
}

// CheckDue checks the due time that a step sets or clears. It may be nil.
func CheckDue(due *tesselv1.Due) error {
	switch reason := due.GetReason(); {
	case due.GetBy() == nil && reason != "":
		return fmt.Errorf("the due time for %.100q has no time", reason)
	case due.GetBy() == nil:
		return nil
	case len(reason) > limits.DueReasonBytes || !utf8.ValidString(reason):
		return fmt.Errorf("a due time's reason must be UTF-8 of up to %d bytes, and has %d", limits.DueReasonBytes, len(reason))
	default:
		return due.By.CheckValid()
	}
}
