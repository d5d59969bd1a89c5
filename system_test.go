package tessel

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

func TestPostBelievesOnlyThePerformersSystem(t *testing.T) {
	for name, test := range map[string]struct {
		// stated is for the answer to OPTIONS, and then to the POST.
		stated   [2]string
		ending   kind.Ending
		requests int32
	}{
		"its own":       {[2]string{"cranes", "cranes"}, kind.Failed, 2},
		"another":       {[2]string{"scales", "scales"}, kind.Unknown, 1},
		"one with none": {[2]string{"", ""}, kind.Unknown, 1},
		"swapped":       {[2]string{"cranes", ""}, kind.Unknown, 2},
	} {
		s := startService(t, "http", func(n int32, w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Tessel-System", test.stated[n-1])
		})
		bound := boundPerformer[int]{
			decode: func(*Commitment) (Owed[int], error) { return Owed[int]{}, nil },
			performer: Performer[int]{System: "cranes", Check: func(ctx context.Context, call Call[int]) ([]byte, error) {
				if _, err := Post(ctx, call, s.URL+"/"+name, nil); err != nil {
					return nil, err
				}
				return nil, Failed(errors.New("closed"))
			}},
		}
		require.Equal(t, test.ending, bound.Check(t.Context(), new(Commitment)).Ending, name)
		require.Equal(t, test.requests, s.requests.Load(), name)
	}
}
