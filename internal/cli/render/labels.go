package render

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func labels(values map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, Text(name+"="+values[name]))
	}
	return strings.Join(pairs, ", ")
}

// due says how late its subject is, by this computer's clock. It is empty for nil.
func due(d *tesselv1.Due) string {
	if d == nil {
		return ""
	}
	text := "by " + moment(d.By)
	if late := time.Since(d.By.AsTime()); late > 0 {
		text += ", " + seconds(uint64(late.Milliseconds())) + " late"
	}
	return because(text, d.Reason)
}

// labelFacts is Facts for labels and the due time.
func labelFacts(e *tesselv1.Entry) (facts []string) {
	for _, label := range e.Labels {
		if label.Value == "" {
			facts = append(facts, "label "+Text(label.Name)+" removed")
		} else {
			facts = append(facts, "label "+Text(label.Name+"="+label.Value))
		}
	}
	if by := e.Due.GetBy(); by != nil {
		facts = append(facts, because("due by "+moment(by), e.Due.Reason))
	} else if e.Due != nil {
		facts = append(facts, "due time cleared")
	}
	return facts
}
