// Package trace checks the W3C trace contexts that callers send. No request fails for its trace:
// as the standard asks, one that is malformed is ignored.
package trace

import (
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/version"
)

const (
	// StateBytes is as much of a tracestate as the standard asks to be passed on.
	StateBytes = 512
	// form has an x for each hex digit of a traceparent: its version, trace, span and flags.
	form = "xx-xxxxxxxxxxxxxxxxxxxxxxxxxxxxxxxx-xxxxxxxxxxxxxxxx-xx"
)

// FromHeaders takes all values of each header, and returns nil unless they are a sound trace.
func FromHeaders(parents, states []string) *tesselv1.Trace {
	if len(parents) != 1 {
		return nil
	}
	return Clean(&tesselv1.Trace{Traceparent: parents[0], Tracestate: strings.Join(states, ",")})
}

// ToStore is Clean for what is to be written in a format.
func ToStore(t *tesselv1.Trace, format uint32) *tesselv1.Trace {
	if format < version.CarriesTraces {
		return nil
	}
	return Clean(t)
}

// Clean returns a copy that is bounded and safe in a header, and shares no memory with t. It is nil if t is, or is malformed.
func Clean(t *tesselv1.Trace) *tesselv1.Trace {
	parent := strings.Trim(t.GetTraceparent(), " \t")
	if !isParent(parent) {
		return nil
	}
	// Of a later version, only the parts that this one has can be vouched for.
	return &tesselv1.Trace{Traceparent: "00" + parent[2:len(form)], Tracestate: cleanState(t.Tracestate)}
}

// IsClean reports whether Clean could have returned t.
func IsClean(t *tesselv1.Trace) bool {
	return t == nil || strings.HasPrefix(t.Traceparent, "00") && isParent(t.Traceparent) && len(t.Tracestate) <= StateBytes && isPrintable(t.Tracestate)
}

func isPrintable(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

func isParent(parent string) bool {
	if len(parent) < len(form) || len(parent) > len(form) && (parent[:2] == "00" || parent[len(form)] != '-') {
		return false
	}
	for i := range len(form) {
		c := parent[i]
		if isHex := '0' <= c && c <= '9' || 'a' <= c && c <= 'f'; form[i] == 'x' && !isHex || form[i] == '-' && c != '-' {
			return false
		}
	}
	isZero := func(id string) bool { return strings.TrimLeft(id, "0") == "" }
	return parent[:2] != "ff" && !isZero(parent[3:35]) && !isZero(parent[36:52])
}

// cleanState keeps the first members that fit, or none if one of them is not printable.
func cleanState(state string) string {
	var kept []byte
	for member := range strings.SplitSeq(state, ",") {
		member = strings.Trim(member, " \t")
		if member == "" {
			continue
		}
		if len(kept)+len(member) > StateBytes {
			break
		}
		if !isPrintable(member) {
			return ""
		}
		kept = append(append(kept, member...), ',')
	}
	return string(kept[:max(len(kept)-1, 0)])
}

// FitMessages returns outbox items that a site of some format can take. It does not change front.
func FitMessages(front *pb.OutboxItems, format uint32) *pb.OutboxItems {
	isTraced := func(item *pb.OutboxItem) bool { return item.GetMessage().GetTrace() != nil }
	if format >= version.CarriesTraces || !slices.ContainsFunc(front.OutboxItems, isTraced) {
		return front
	}
	front = front.CloneVT()
	for _, item := range front.OutboxItems {
		if isTraced(item) {
			item.GetMessage().Trace = nil
		}
	}
	return front
}
