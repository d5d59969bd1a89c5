package builtin

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/core/kind"
)

// statingSystem closes every key, and counts its POSTs. It states whatever id is then stored.
func statingSystem(t *testing.T, id *atomic.Value) (_ *caller, posts *atomic.Int32) {
	posts = new(atomic.Int32)
	server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if stated := id.Load().(string); stated != "" {
			w.Header().Set("Tessel-System", stated)
		}
		if r.Method != http.MethodPost || r.Header.Get("Tessel-System") != "cranes" {
			w.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		posts.Add(1)
		_, _ = io.WriteString(w, `{"outcome":"closed"}`)
	})
	return newCaller(Target{System: "cranes", URL: server.URL + "/" + t.Name(), CheckURL: server.URL + "/check/" + t.Name()}), posts
}

func TestNothingIsSentToAnAddressThatDoesNotStateItsSystem(t *testing.T) {
	for _, stated := range []string{"", "scales"} {
		var id atomic.Value
		id.Store(stated)
		c, posts := statingSystem(t, &id)
		result := c.Do(t.Context(), owedWith("x"))
		require.Equal(t, kind.NotSent, result.Ending)
		require.Contains(t, result.Reason, "cranes")
		require.Equal(t, kind.Unknown, c.Check(t.Context(), owedWith("")).Ending)
		require.Zero(t, posts.Load())
	}
}

func TestACheckIsBelievedOnlyWhileItsAnswerStatesTheSystem(t *testing.T) {
	var id atomic.Value
	id.Store("cranes")
	c, posts := statingSystem(t, &id)
	require.Equal(t, kind.Done, c.Do(t.Context(), owedWith("x")).Ending)
	require.Equal(t, kind.Failed, c.Check(t.Context(), owedWith("")).Ending)
	require.EqualValues(t, 2, posts.Load())
	id.Store("")
	require.Equal(t, kind.Unknown, c.Check(t.Context(), owedWith("")).Ending)
}

func TestAStrangersSuccessFulfilsNothing(t *testing.T) {
	for status, want := range map[int]kind.Ending{200: kind.Unknown, 202: kind.Unknown, 421: kind.NotSent, 413: kind.Failed} {
		server, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodOptions {
				w.Header().Set("Tessel-System", "cranes")
			} else {
				w.WriteHeader(status) // As a proxy's page for a service that has just gone does.
			}
		})
		result := newCaller(Target{System: "cranes", URL: server.URL, AcceptedIsDone: true}).Do(t.Context(), owedWith("x"))
		require.Equal(t, want, result.Ending, status)
	}
}
