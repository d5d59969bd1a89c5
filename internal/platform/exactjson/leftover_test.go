package exactjson_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/exactjson"
)

type stop struct {
	Name  string
	Boxes []int `json:",omitempty"`
	Count *int
}

type tour struct {
	Stops, Saved []stop
	Bytes        map[int][]byte
}

// resized pushes, pops, empties, removes from the middle, or lengthens over what was left.
func resized[T any](list []T, how int, item T) []T {
	switch n := len(list); {
	case how == 0 && n > 0:
		return list[:n-1]
	case how == 1:
		return list[:0]
	case how == 2 && n > 1:
		return append(list[:n/2], list[n/2+1:]...)
	case how == 3 && n < cap(list):
		return list[:n+1]
	case how == 4:
		return list[:cap(list)]
	}
	return append(list, item)
}

func (t *tour) change(what, how, step int) string {
	switch {
	case what == 0:
		t.Bytes[step%2] = resized(t.Bytes[step%2], how, byte(step))
	case what == 1:
		t.Saved = t.Stops
	case what < 5 && len(t.Stops) > 0:
		s := &t.Stops[step%len(t.Stops)]
		if s.Boxes = resized(s.Boxes, how, step); s.Count != nil {
			*s.Count++
		}
	default:
		t.Stops = resized(t.Stops, how, stop{Name: "\xff", Count: &step})
	}
	seen, _ := json.Marshal(t)
	return string(seen)
}

func TestASliceIsLengthenedOverWhatItHeld(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		live, stored := tour{Bytes: map[int][]byte{}}, tour{Bytes: map[int][]byte{}}
		for step := range 40 {
			what, how := random.IntN(9), random.IntN(9)
			require.Equal(t, live.change(what, how, step), stored.change(what, how, step), "seed %d", seed)
			if random.IntN(3) == 0 {
				stored = roundTrip(t, stored)
			}
		}
		require.Equal(t, live, stored, "seed %d", seed)
	}
	require.Equal(t, []int{1, 2}, roundTrip(t, []int{1, 2}[:1])[:2])
}

func TestAValueThatCannotBeKeptStillHasItsJSON(t *testing.T) {
	numbers := []int{1, 2, 3}
	_, err := exactjson.Marshal(&[][]int{numbers[:2], numbers[1:]})
	var inexact *exactjson.InexactError
	require.ErrorAs(t, err, &inexact)
	require.JSONEq(t, "[[1,2],[2,3]]", string(inexact.JSON))
}
