package actor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func TestTheIndexOfRequestsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, sequences := range []int{1, 8, 2 * fewRequests} {
		var index requestIndex
		want := map[requestID]*Request{}
		for range 5000 {
			r := &Request{send: &tesselv1.SendRequest{RequestId: []string{"a", "b"}[random.IntN(2)], Sequence: uint64(random.IntN(sequences))}}
			id := r.id()
			first := want[id]
			require.Equal(t, first != nil, index.has(id))
			switch choice := random.IntN(3); {
			case first == nil:
				require.Same(t, r, index.add(r))
				want[id] = r
			case choice == 0:
				require.Same(t, first, index.add(r))
				index.remove(r) // It is a repeat, so the first stays.
			case choice == 1:
				index.replace(r)
				want[id] = r
			default:
				index.remove(first)
				delete(want, id)
			}
		}
	}
}
