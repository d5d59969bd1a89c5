package scenario

import (
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Limits on what a file may ask for.
const (
	maxFileBytes = 1 << 20
	maxSites     = 1_000
	maxServers   = 10_000
	maxMembers   = 10_000_000
	maxHistory   = 1_000_000_000
	maxStreams   = 1_000
	maxReaders   = 1_000_000
	maxEvents    = 100_000
	maxRate      = 100_000_000
	maxSize      = 1 << 30
	maxTime      = 10 * 365 * 24 * time.Hour
)

func boolean(n *yaml.Node) (b bool) {
	if text(n) == "" || n.Decode(&b) != nil {
		fail(n, "%q must be true or false", n.Value)
	}
	return b
}

// grouped finds a point that may part thousands, as in 2.000 or 1.500ms. A fraction needs no last zero.
var grouped = regexp.MustCompile(`(^|[^\d.])[1-9]\d{0,2}\.\d\d0(\D|$)`)

// quantity is the text of a number, a size or a time.
func quantity(n *yaml.Node) string {
	if grouped.MatchString(text(n)) {
		fail(n, "the point in %q may part thousands or begin a fraction; leave out the point, or the last zero", n.Value)
	}
	return text(n)
}

func decimal(s string) (float64, bool) {
	v, err := strconv.ParseFloat(strings.TrimSpace(s), 64)
	return v, err == nil && v >= 0 && !math.IsInf(v, 0)
}

func number(limit float64) func(*yaml.Node) float64 {
	return func(n *yaml.Node) float64 {
		v, ok := decimal(quantity(n))
		if !ok || v > limit {
			fail(n, "%q must be a number from 0 to %.0f", n.Value, limit)
		}
		return v
	}
}

func whole(least, most int) func(*yaml.Node) int {
	return func(n *yaml.Node) int {
		v, ok := decimal(quantity(n))
		if !ok || v != math.Trunc(v) || v < float64(least) || v > float64(most) {
			fail(n, "%q must be a whole number from %d to %d", n.Value, least, most)
		}
		return int(v)
	}
}

func share(n *yaml.Node) float64 {
	digits, marked := strings.CutSuffix(text(n), "%")
	v, ok := decimal(digits)
	if !marked || !ok || v > 100 {
		fail(n, "%q must be a share from 0%% to 100%%", n.Value)
	}
	return v / 100
}

func size(n *yaml.Node) int {
	for i, unit := range []string{"B", "KiB", "MiB", "GiB"} {
		digits, marked := strings.CutSuffix(quantity(n), unit)
		if v, ok := decimal(digits); marked && ok && (i > 0 || v == math.Trunc(v)) {
			if v *= float64(int(1) << (10 * i)); v <= maxSize {
				return int(math.Round(v))
			}
		}
	}
	fail(n, "%q must be a size up to 1GiB, such as 200B, 4KiB or 1MiB", n.Value)
	return 0
}

func signedTime(n *yaml.Node) time.Duration {
	d, err := time.ParseDuration(quantity(n))
	if err != nil || d.Abs() > maxTime {
		fail(n, "%q must be a time of at most ten years, such as 250ms, 30s or 10m", n.Value)
	}
	return d
}

func timeSpan(n *yaml.Node) time.Duration {
	d := signedTime(n)
	if d < 0 {
		fail(n, "%q must not be negative", n.Value)
	}
	return d
}

func positiveTime(n *yaml.Node) time.Duration {
	d := signedTime(n)
	if d <= 0 {
		fail(n, "%q must be longer than 0s", n.Value)
	}
	return d
}

// Range is the values from Min to Max, both included.
type Range[T ~int | ~int64] struct{ Min, Max T }

// rangeOf parses "a..b", or a single value.
func rangeOf[T ~int | ~int64](parse func(*yaml.Node) T) func(*yaml.Node) Range[T] {
	return func(n *yaml.Node) Range[T] {
		low, high := *n, *n
		if a, b, ok := strings.Cut(text(n), ".."); ok {
			low.Value, high.Value = a, b
		}
		r := Range[T]{parse(&low), parse(&high)}
		if r.Min > r.Max {
			fail(n, "the range %q runs backwards", n.Value)
		}
		return r
	}
}
