package checker

import (
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// longest is the top of the histograms. Longer times are told apart only by their maximum.
const longest = Span(24 * time.Hour)

// distribution collects times. The zero value is empty, and takes no memory.
type distribution struct {
	finite *hdr.Histogram
	count  int64
	max    Span
}

func (d *distribution) histogram() *hdr.Histogram {
	if d.finite == nil {
		d.finite = hdr.New(1, int64(longest), 2)
	}
	return d.finite
}

func (d *distribution) add(s Span, weight int64) {
	if weight == 0 {
		return
	}
	s = max(s, 0)
	d.count, d.max = d.count+weight, max(d.max, s)
	if s <= longest {
		_ = d.histogram().RecordValues(int64(s), weight) // fails only out of range
	}
}

func (d *distribution) merge(other *distribution) {
	d.count, d.max = d.count+other.count, max(d.max, other.max)
	if other.finite != nil {
		d.histogram().Merge(other.finite)
	}
}

// rank is the place, counted from 1, of the sample at or below which perMille of all lie.
func (d *distribution) rank(perMille int64) int64 { return (d.count*perMille + 999) / 1000 }

func (d *distribution) percentile(perMille int64) Span {
	rank := d.rank(perMille)
	if d.finite == nil || rank > d.finite.TotalCount() {
		return d.max
	}
	return min(d.max, Span(d.finite.ValueAtQuantile(100*float64(rank)/float64(d.finite.TotalCount()))))
}

func (d *distribution) spread() Spread {
	return Spread{d.count, d.percentile(500), d.percentile(990), d.percentile(999), d.max}
}

// bounded is a distribution that is judged against a limit. It counts the
// samples within the limit, so the verdict is exact though percentiles are rounded.
type bounded struct {
	distribution
	within int64
}

func (b *bounded) observe(s, limit Span, weight int64) {
	b.add(s, weight)
	if s <= limit {
		b.within += weight
	}
}

// measure gives a percentile, which is at most the limit exactly if the true one is.
func (b *bounded) measure(perMille int64, limit Span) Span {
	if b.within >= b.rank(perMille) {
		return min(b.percentile(perMille), limit)
	}
	return max(b.percentile(perMille), limit+1)
}
