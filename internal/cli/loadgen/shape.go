package loadgen

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// Shape describes a load.
type Shape struct {
	// Rate is the requests a second of an open loop.
	Rate int
	// Concurrency is the requests in flight of a closed loop. Set it or Rate.
	Concurrency int
	Subjects    int
	// Size is the bytes in each payload.
	Size int
	// Skew is the Zipf exponent of the choice of subject. 0 is even.
	Skew float64
	// Warmup is the unmeasured load between creating the subjects and Duration.
	Warmup   time.Duration
	Duration time.Duration
	Seed     uint64
	// With an Action each request also opens a commitment, and waits for its settlement. Keys chooses an idempotency key for each.
	Action Action
	Keys   bool
	// IDs chooses an id for each request, which its shard must then remember.
	IDs bool
	// New has each request create the next of the subjects, so only one is created first and Skew plays no part.
	New bool
	// Patience, if set, is how long after it is due a request is given up. One that is refused for now, or is late, is then no error.
	Patience time.Duration
}

// closedLoopSubjects is a guess, since nobody knows beforehand how many requests a closed loop will send.
const closedLoopSubjects = 5_000_000

// EnoughNew is how many subjects to allow a load whose every request creates one.
func (s Shape) EnoughNew() int {
	if s.Rate <= 0 {
		return closedLoopSubjects
	}
	return int(float64(s.Rate)*(s.Warmup+s.Duration).Seconds()) + 2
}

// MaxInFlight bounds the unanswered requests. An open loop that reaches it falls behind.
const MaxInFlight = 1 << 20

const (
	maxRate     = 100_000_000
	maxSubjects = 50_000_000
	maxSize     = 512 << 10
	maxSkew     = 10
	maxDuration = 24 * time.Hour
	// maxShare caps one subject's share of the load.
	maxShare = 0.01
)

// Check reports every mistake in a shape.
func (s Shape) Check() error {
	if (s.Rate == 0) == (s.Concurrency == 0) {
		return errors.New("give either a rate or a concurrency, above 0")
	}
	if s.Action != NoAction && s.Action != InProcess && s.Action != ByHTTP {
		return fmt.Errorf("the action must be %s or %s, not %q", InProcess, ByHTTP, s.Action)
	}
	if s.Keys && s.Action == NoAction {
		return errors.New("keys need an action")
	}
	return errors.Join(
		within("rate", s.Rate, 0, maxRate),
		within("concurrency", s.Concurrency, 0, MaxInFlight),
		within("subjects", s.Subjects, 1, maxSubjects),
		within("size", s.Size, 1, maxSize),
		within("skew", s.Skew, 0, maxSkew),
		within("patience", s.Patience, 0, maxDuration),
		within("warmup", s.Warmup, 0, maxDuration),
		within("duration", s.Duration, time.Millisecond, maxDuration),
	)
}

func within[T int | float64 | time.Duration](name string, value, least, most T) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v; it must be from %v to %v", name, value, least, most)
}

// shares gives each subject's share of the load, largest first. What the cap
// takes from the hottest goes to the rest in proportion.
func shares(subjects int, skew float64) []float64 {
	weights, rest := make([]float64, subjects), make([]float64, subjects+1)
	for i := subjects - 1; i >= 0; i-- {
		weights[i] = math.Pow(float64(i+1), -skew)
		rest[i] = rest[i+1] + weights[i]
	}
	limit, left := max(maxShare, 1/float64(subjects)), 1.0
	for i, weight := range weights {
		weights[i] = min(limit, left*weight/rest[i])
		left -= weights[i]
	}
	return weights
}

// picker draws subjects in constant time, by the alias method: each column
// holds its own subject and, above keep, one other.
type picker []column

type column struct{ keep, other uint32 }

func newPicker(shares []float64) picker {
	p, height := make(picker, len(shares)), make([]float64, len(shares))
	var short, tall []int
	file := func(i int) {
		if height[i] < 1 {
			short = append(short, i)
		} else {
			tall = append(tall, i)
		}
	}
	for i, share := range shares {
		p[i].other, height[i] = uint32(i), share*float64(len(shares))
		file(i)
	}
	for len(short) > 0 && len(tall) > 0 {
		s, t := short[len(short)-1], tall[len(tall)-1]
		short, tall = short[:len(short)-1], tall[:len(tall)-1]
		p[s] = column{keep: uint32(max(0, height[s]) * math.MaxUint32), other: uint32(t)}
		height[t] -= 1 - height[s]
		file(t)
	}
	return p
}

// expect starts to fetch what pick will read.
func (p picker) expect(random uint64) {
	i, _ := bits.Mul64(random, uint64(len(p)))
	prefetch.Value(&p[i])
}

func (p picker) pick(random uint64) int {
	i, fraction := bits.Mul64(random, uint64(len(p)))
	if uint32(fraction>>32) < p[i].keep {
		return int(i)
	}
	return int(p[i].other)
}
