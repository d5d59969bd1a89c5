package fingerprint_test

import (
	"math/big"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/fingerprint"
)

type ring struct {
	next *ring
	n    int8
}

type yard struct {
	At     time.Time
	Boxes  map[string]int
	Seen   map[int]struct{}
	Stacks map[string][]string
	Lanes  [2][]*int
	Sum    *big.Int
	Ring   *ring
	Nested map[int]map[int]bool
}

func newYard() *yard {
	y := &yard{
		At: time.Now(), Boxes: map[string]int{"a": 1, "b": 2, "c": 3}, Seen: map[int]struct{}{}, Stacks: map[string][]string{"s": {"a", "b"}},
		Lanes: [2][]*int{nil, append(make([]*int, 0, 4), new(1))}, Sum: big.NewInt(7), Ring: &ring{next: new(ring)}, Nested: map[int]map[int]bool{1: {}, 2: {}},
	}
	y.Ring.next.next = y.Ring
	return y
}

func TestAPrintChangesWithEachWriteThatOutlastsACopy(t *testing.T) {
	printer, safe := fingerprint.For[yard]()
	require.True(t, safe)
	changes := func(write func(yard)) bool {
		y := newYard()
		before := printer.Of(y)
		write(*y)
		return printer.Of(y) != before
	}
	for name, write := range map[string]func(yard){
		"an entry":           func(y yard) { y.Boxes["a"]++ },
		"two swapped":        func(y yard) { y.Boxes["a"], y.Boxes["b"] = 2, 1 },
		"a deletion":         func(y yard) { delete(y.Boxes, "c") },
		"a member of a set":  func(y yard) { y.Seen[0] = struct{}{} },
		"a slice in a map":   func(y yard) { y.Stacks["s"][1] = "c" },
		"behind an array":    func(y yard) { *y.Lanes[1][0] = 2 },
		"a private field":    func(y yard) { y.Sum.Add(y.Sum, y.Sum) },
		"round a circle":     func(y yard) { y.Ring.next.n = 1 },
		"a map within a map": func(y yard) { y.Nested[2][0] = false },
	} {
		require.True(t, changes(write), name)
	}
	for range 50 { // A map is walked in another order each time.
		require.False(t, changes(func(y yard) {
			y.Lanes[1], y.Ring, y.At = append(y.Lanes[1], nil), nil, y.At.Local()
			require.Len(t, y.Lanes[1], 2)
		}))
	}
}

func TestTypesThatNeedNoPrintOrMayNotHaveOne(t *testing.T) {
	flat, safe := fingerprint.For[struct {
		Name string
		At   [2]time.Time
	}]()
	require.True(t, flat == nil && safe)
	_, safe = fingerprint.For[[]any]()
	require.False(t, safe)
	_, safe = fingerprint.For[struct{ Shared *sync.Mutex }]()
	require.False(t, safe)
}

// requireSeesEachEntry fills a map far enough to split its table, and writes to each entry in turn.
func requireSeesEachEntry[K comparable, V any](t *testing.T, key func(int) K, write func(*V)) {
	printer, _ := fingerprint.For[map[K]V]()
	for _, size := range []int{1, 8, 9, 1500} {
		m := map[K]V{}
		for i := range size {
			m[key(i)] = *new(V)
		}
		for i := 0; i < size; i += 1 + size/20 {
			before, elem := printer.Of(&m), m[key(i)]
			require.Equal(t, before, printer.Of(&m))
			write(&elem)
			m[key(i)] = elem
			require.NotEqual(t, before, printer.Of(&m), "%T of %d", m, size)
			require.GreaterOrEqual(t, before.Cost, 2*size)
		}
	}
}

func TestAMapOfAnyLayoutIsReadWhole(t *testing.T) {
	type slot struct {
		Box  string
		Tags []string
		At   time.Time
	}
	number := func(i int) int { return i }
	requireSeesEachEntry(t, strconv.Itoa, func(v *bool) { *v = true })
	requireSeesEachEntry(t, strconv.Itoa, func(v *int32) { *v++ })
	requireSeesEachEntry(t, strconv.Itoa, func(v *[3]int16) { v[2]++ })
	requireSeesEachEntry(t, strconv.Itoa, func(v *string) { *v = "x" })
	requireSeesEachEntry(t, strconv.Itoa, func(v *slot) { v.Tags = []string{"x"} })
	requireSeesEachEntry(t, number, func(v **int) { *v = new(1) })
	requireSeesEachEntry(t, number, func(v *[20]int) { v[19]++ })
	requireSeesEachEntry(t, func(i int) int32 { return int32(i) }, func(v *int) { *v++ })
}
