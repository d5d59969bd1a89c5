package scenario

import "math"

// What a sequence of random numbers is for. Each has its own, so that editing
// one part of a file leaves the other parts' draws alone.
const (
	forGroups uint64 = iota + 1
	forReaders
	forFaults
	forRanking
	forTimes
	forSteps
	forSizes
	forHistory
	forMail
	forTerms
	forLong
)

// random is SplitMix64. Its one word of state lets every subject have its own,
// and its output cannot change with the Go version.
type random uint64

func newRandom(seed uint64, path ...uint64) *random {
	r := random(seed)
	for _, part := range path {
		r = random(r.next() ^ part)
	}
	r = random(r.next())
	return &r
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// unit is at least 0 and below 1.
func (r *random) unit() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *random) exponential() float64 { return -math.Log(1 - r.unit()) }

func (r *random) shuffle(numbers []uint32) {
	for i := len(numbers) - 1; i > 0; i-- {
		j := r.next() % uint64(i+1)
		numbers[i], numbers[j] = numbers[j], numbers[i]
	}
}

func (v Range[T]) draw(r *random) T { return v.Min + T(r.next()%uint64(v.Max-v.Min+1)) }
