package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/node/config"
)

func TestACraneThatHasNoRouteHoldsUpNoOtherBehindItsTarget(t *testing.T) {
	var routed atomic.Bool
	var lifting atomic.Int32
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Tessel-Destination") == "north" {
			assert.EqualValues(t, 1, lifting.Add(1), "calls at once")
			time.Sleep(5 * time.Millisecond)
			lifting.Add(-1)
		} else if !routed.Load() {
			http.NotFound(w, r)
		}
	}))
	defer target.Close()
	s := startSiteWith(t, map[string]config.Target{"crane": {URL: target.URL, MaxCalls: 1}})
	const subject = "yard/log/ship"
	owe := func(crane string) []string {
		call := fmt.Sprintf(`{"target":"crane","destination":%q}`, crane)
		return s.append(subject, `{"commitments":[`+strings.Repeat(call+",", 19)+call+`]}`).Commitments
	}
	awaitFulfilled := func(ids []string) {
		for _, id := range ids {
			s.awaitCommitment(subject, id, func(state tesselv1.CommitmentState) bool { return state == tesselv1.CommitmentState_FULFILLED })
		}
	}
	south := owe("south")
	awaitFulfilled(owe("north"))
	require.Contains(t, run(t, 0, "commitment", "list", "--state", "open", "--server", s.Addresses()[0]), "HTTP 404")
	routed.Store(true)
	awaitFulfilled(south)
}
