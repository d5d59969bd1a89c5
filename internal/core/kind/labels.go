package kind

import (
	"maps"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

// SetLabel sets or removes a label. The last of a name is the one that counts.
func (o *Output) SetLabel(label *tesselv1.Label) {
	if len(o.Labels) <= limits.LabelChanges { // A longer list will be refused.
		o.Labels = slices.DeleteFunc(o.Labels, func(old *tesselv1.Label) bool { return old.Name == label.Name })
	}
	o.Labels = append(o.Labels, label)
}

// LabelsOf puts a map's labels in order of their names.
func LabelsOf(values map[string]string) (labels []*tesselv1.Label) {
	if len(values) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		labels = append(labels, &tesselv1.Label{Name: name, Value: values[name]})
	}
	return labels
}
