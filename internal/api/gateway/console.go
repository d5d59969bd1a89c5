package gateway

import (
	"net/http"

	"github.com/tessel-freight/tessel/internal/api/console"
)

// placeFile tells the console which subject is on board, if a tractor serves it.
const placeFile = "place.json"

func (s *service) serveConsole(w http.ResponseWriter, r *http.Request, path map[string]string) {
	name, named := path["file"]
	if !named {
		name = console.Index
	}
	if name == placeFile {
		w.Header().Set("Content-Type", "application/json")
		writeJSON(w, map[string]string{"subject": s.onBoard})
		return
	}
	if !console.Serve(w, name) {
		writeRoutingError(w, r, http.StatusNotFound)
	}
}

// opensConsole reports whether a person followed a link to the console, as from an alert.
// The page holds no data, does nothing unasked, and cannot be framed.
func opensConsole(r *http.Request) bool {
	return r.Method == http.MethodGet && r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Dest") == "document"
}
