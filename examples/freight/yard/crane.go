package yard

import (
	"cmp"
	"encoding/json"
	"net/http"
	"path"
	"sync"

	"github.com/tessel-freight/tessel/examples/freight"
)

// crane serves the API that freight.Crane calls. It does not drop repeats, so a second call would show in the record.
type crane struct {
	tractors map[string]*Tractor

	mu sync.Mutex
	// fates has the status for each key that is used or closed.
	fates map[string]int
}

func newCrane(tractors map[string]*Tractor) http.Handler {
	c, mux := &crane{tractors: tractors, fates: map[string]int{}}, http.NewServeMux()
	mux.HandleFunc("POST /lifts/{key}", c.lift)
	mux.HandleFunc("POST /lifts/{key}/close", c.close)
	return mux
}

func (c *crane) lift(w http.ResponseWriter, r *http.Request) {
	var move freight.Move
	key, tractor := r.PathValue("key"), c.tractors[path.Base(r.Header.Get("From"))]
	if err := json.NewDecoder(r.Body).Decode(&move); err != nil || tractor == nil {
		http.Error(w, "a lift needs a move and a tractor", http.StatusBadRequest)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	v := tractor.Vehicle
	v.change(func() {
		switch {
		case c.fates[key] == http.StatusGone:
			v.note(TurnedAway, key)
			w.WriteHeader(http.StatusGone)
		case v.state.LastNodeID != craneNode || v.state.Driving || !v.state.Carries(move.Container):
			v.note(Mislifted, key)
			w.WriteHeader(http.StatusInternalServerError)
		default:
			v.note(Lifted, key)
			v.state.Loads, c.fates[key] = nil, http.StatusOK
		}
	})
}

func (c *crane) close(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := r.PathValue("key")
	c.fates[key] = cmp.Or(c.fates[key], http.StatusGone)
	w.WriteHeader(c.fates[key])
}
