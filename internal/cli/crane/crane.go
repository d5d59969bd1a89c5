// Package crane is a stand-in for an outside system. It does not drop repeated
// calls as a careful system would: it counts them, so that a repeat shows.
package crane

import (
	"encoding/json"
	"io"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// TargetName is what servers call the crane.
const TargetName = "crane"

// Record is what the crane knows of one idempotency key.
type Record struct {
	Calls int `json:"calls"`
	// Moved is true once a call was carried out.
	Moved bool `json:"moved"`
	// Closed is true if a check came before any call. Later calls are turned away.
	Closed bool `json:"closed"`
	// Jammed is true if the call's body was {"jam":true}. The crane then hangs
	// up and never says what happened, which leaves the matter to an operator.
	Jammed bool `json:"jammed"`
}

// Crane is an HTTP server on loopback. GET / shows its records.
type Crane struct {
	// URL is where it listens.
	URL    string
	server *http.Server

	mu      sync.Mutex
	records map[string]Record
	held    chan struct{} // nil unless holding; closed by Release
}

// Start starts a crane on a free port.
func Start() (*Crane, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	c := &Crane{URL: "http://" + listener.Addr().String(), records: map[string]Record{}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /move", keyed(c.move))
	routes.HandleFunc("POST /check", keyed(c.check))
	routes.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { answer(w, c.Records()) })
	c.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = c.server.Serve(listener) }() // It ends by Close.
	return c, nil
}

// Close stops the crane, hanging up on held calls.
func (c *Crane) Close() error { return c.server.Close() }

// Targets is the servers' setting for this crane. A held call never times out within a run.
func (c *Crane) Targets() map[string]config.Target {
	return map[string]config.Target{TargetName: {URL: c.URL + "/move", CheckURL: c.URL + "/check", Timeout: 10 * time.Minute}}
}

// Hold makes the crane fall silent until Release: it carries out calls, but
// does not answer them, and tells a check nothing.
func (c *Crane) Hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		c.held = make(chan struct{})
	}
}

// Release ends Hold, and answers the held calls whose callers still wait.
func (c *Crane) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil {
		close(c.held)
		c.held = nil
	}
}

// Records returns what the crane knows, by idempotency key.
func (c *Crane) Records() map[string]Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.records)
}

func keyed(handle func(w http.ResponseWriter, r *http.Request, key string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if key := r.Header.Get("Idempotency-Key"); key != "" {
			handle(w, r, key)
		} else {
			http.Error(w, "the Idempotency-Key header is missing", http.StatusBadRequest)
		}
	}
}

func (c *Crane) move(w http.ResponseWriter, r *http.Request, key string) {
	// Any call counts, even one that is cut short or is not JSON.
	var order struct{ Jam bool }
	body, _ := io.ReadAll(io.LimitReader(r.Body, limits.RequestBytes))
	_ = json.Unmarshal(body, &order)

	c.mu.Lock()
	record, held := c.records[key], c.held
	record.Calls++
	if !record.Closed {
		record.Moved, record.Jammed = !order.Jam, order.Jam
	}
	c.records[key] = record
	c.mu.Unlock()

	if held != nil {
		select {
		case <-held:
		case <-r.Context().Done():
			panic(http.ErrAbortHandler)
		}
	}
	switch {
	case record.Closed:
		http.Error(w, "this key was closed", http.StatusGone)
	case record.Jammed:
		panic(http.ErrAbortHandler) // net/http's way to hang up
	default:
		answer(w, map[string]bool{"moved": true})
	}
}

func (c *Crane) check(w http.ResponseWriter, _ *http.Request, key string) {
	if outcome := c.outcome(key); outcome != "" {
		answer(w, map[string]string{"outcome": outcome})
	} else {
		http.Error(w, "the crane cannot say yet", http.StatusServiceUnavailable)
	}
}

// outcome closes a key that it has never seen. It is empty if the crane will not say.
func (c *Crane) outcome(key string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	record := c.records[key]
	switch {
	case c.held != nil || record.Jammed:
		return ""
	case record.Moved:
		return "done"
	}
	record.Closed = true
	c.records[key] = record
	return "closed"
}

func answer(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // The caller may be gone.
}
