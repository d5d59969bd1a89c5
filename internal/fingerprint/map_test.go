package fingerprint_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/fingerprint"
)

func TestMapBehavesLikeGosOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keys := range []int{3, 50, 200, 5000} {
		var m fingerprint.Map[int]
		want := map[fingerprint.Print]int{}
		for i := range 50_000 {
			name := fmt.Sprint(random.IntN(keys))
			key := fingerprint.OfString(name)
			m.Expect(key)
			value, found := want[key]
			if got := m.Get(fingerprint.Of([]byte(name))); (got != nil) != found || found && *got != value {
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
		got := map[fingerprint.Print]int{}
		for key, value := range m.From(fingerprint.OfString("anywhere")) {
			got[key] += *value
		}
		require.Equal(t, want, got)
		require.Equal(t, len(want), m.Len())
	}
}
