package gateway

import (
	"net/http"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/pki"
)

// announceRevocations lets a caller over HTTP know when to fetch the list.
func announceRevocations(w http.ResponseWriter, keys *pki.Keys) {
	if edition := keys.Edition(); edition != "" {
		w.Header().Set("Tessel-Revocations", edition)
	}
}

func (s *service) serveRevocations(w http.ResponseWriter, _ *http.Request, _ map[string]string) {
	list := s.keys.Revocations()
	if list == nil {
		writeError(w, refusal.New(refusal.NotFound, "this server has no list of revocations"))
		return
	}
	w.Header().Set("Content-Type", "application/x-pem-file")
	_, _ = w.Write(list)
}
