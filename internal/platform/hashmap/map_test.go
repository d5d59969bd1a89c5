package hashmap_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/hashmap"
)

func TestMapBehavesLikeGosOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keys := range []int{3, 50, 200, 5000} {
		var m hashmap.Map[int]
		want := map[hashmap.Print]int{}
		for i := range 50_000 {
			name := fmt.Sprint(random.IntN(keys))
			key := hashmap.OfString(name)
			m.Expect(key)
			value, found := want[key]
			if got := m.Get(hashmap.Of([]byte(name))); (got != nil) != found || found && *got != value {
				t.Fatalf("key %s has %v, not %d", name, got, value)
			}
			if random.IntN(3) == 0 {
				m.Delete(key)
				delete(want, key)
			} else {
				*m.Add(key) += i
				want[key] += i
			}
		}
		got := map[hashmap.Print]int{}
		for key, value := range m.From(hashmap.OfString("anywhere")) {
			got[key] += *value
		}
		require.Equal(t, want, got)
		require.Equal(t, len(want), m.Len())
	}
}
