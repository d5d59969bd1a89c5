package gateway

import (
	"cmp"
	"crypto/subtle"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const systemHeader = "Tessel-System"

// handler serves Tessel's calls, checks and stops, and what operators look at. With a password, all but the probe need it.
func (g *gateway) handler(password string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /order", g.serveCall(func(_ *http.Request, c call) reply {
		answer := g.order(c)
		g.metrics.calls.WithLabelValues(strconv.Itoa(answer.status)).Inc()
		return answer
	}))
	mux.HandleFunc("POST /check", g.serveCall(func(r *http.Request, c call) reply { return g.check(r.Context(), c) }))
	mux.HandleFunc("POST /stop", g.serveCall(func(r *http.Request, c call) reply { return g.stop(r.Context(), c) }))
	mux.HandleFunc("GET /vehicles", g.serveVehicles)
	mux.Handle("GET /metrics", promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := g.link.Load().obstacle; why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
		}
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(systemHeader, g.config.System)
		_, given, _ := r.BasicAuth()
		switch wanted := r.Header.Get(systemHeader); {
		case wanted != "" && wanted != g.config.System:
			http.Error(w, "this gateway's system is "+g.config.System, http.StatusMisdirectedRequest)
		case password != "" && r.URL.Path != "/readyz" && subtle.ConstantTimeCompare([]byte(given), []byte(password)) != 1:
			w.Header().Set("WWW-Authenticate", `Basic realm="tessel-vda5050"`)
			http.Error(w, "the password is missing or wrong", http.StatusUnauthorized)
		default:
			mux.ServeHTTP(w, r)
		}
	})
}

func (g *gateway) serveCall(answer func(*http.Request, call) reply) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		header := func(name string) string {
			value, _ := url.PathUnescape(r.Header.Get(name)) // What is badly escaped counts as missing.
			return value
		}
		c := call{subject: header("Tessel-Subject"), id: header("Tessel-Commitment"), token: header("Tessel-Token"), destination: header("Tessel-Destination")}
		var err error
		if c.body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, 2*maxMessageBytes)); err != nil || c.subject == "" || c.id == "" {
			http.Error(w, "this is not a whole call of Tessel's", http.StatusBadRequest)
			return
		}
		got := answer(r, c)
		body := []byte(got.body)
		if got.status != http.StatusOK {
			body, _ = json.Marshal(map[string]string{"reason": got.body}) // A settlement shows only JSON as it is.
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(got.status)
		_, _ = w.Write(body)
	}
}

// vehicleView is one line of GET /vehicles.
type vehicleView struct {
	Name       string    `json:"name"`
	Subject    string    `json:"subject"`
	Version    string    `json:"version,omitempty"`
	Connection string    `json:"connection,omitempty"`
	HeardAt    time.Time `json:"heard_at,omitzero"`
	// NotReady is by its latest state, of any age.
	NotReady    string      `json:"not_ready,omitempty"`
	LastRefusal string      `json:"last_refusal,omitempty"`
	Orders      []orderView `json:"orders,omitempty"`
}

type orderView struct {
	Subject    string `json:"subject"`
	Commitment string `json:"commitment"`
	Phase      string `json:"phase"`
	Evidence   string `json:"evidence"`
	Stopping   bool   `json:"stopping,omitempty"`
}

func (g *gateway) serveVehicles(w http.ResponseWriter, _ *http.Request) {
	vehicles := g.allVehicles()
	slices.SortFunc(vehicles, func(a, b *vehicle) int { return cmp.Compare(a.name, b.name) })
	w.Header().Set("Content-Type", "application/x-ndjson")
	for _, v := range vehicles {
		if json.NewEncoder(w).Encode(v.view()) != nil {
			return
		}
	}
}

func (v *vehicle) view() vehicleView {
	v.mu.Lock()
	defer v.mu.Unlock()
	view := vehicleView{
		Name: v.name, Subject: v.journal.subject, Version: v.address.Version, Connection: v.connection,
		HeardAt: v.heardAt, NotReady: v.outdated, LastRefusal: v.lastRefusal,
	}
	if v.state != nil {
		view.NotReady = cmp.Or(view.NotReady, v.state.Obstacle())
	}
	for _, o := range v.orders {
		if !o.settled {
			view.Orders = append(view.Orders, orderView{o.subject, o.id, o.phase.String(), o.reason(), o.unwanted})
		}
	}
	return view
}
