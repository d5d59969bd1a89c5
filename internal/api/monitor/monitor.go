// Package monitor serves a process's probes and metrics on a port of their own, and has the metrics that every host gives.
// It does not use Prometheus's library, which would take a tractor's memory.
package monitor

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// No caller is kept for long, so a few connections do, and take no files from other uses.
const (
	maxConnections = 16
	readTime       = 2 * time.Second
	writeTime      = 10 * time.Second
	maxHeaderBytes = 16 << 10
)

// Config is what a port shows. A probe returns why it fails, and a nil one always passes.
type Config struct {
	Metrics          http.Handler
	Ready, Stoppable func() error
}

// Serve answers over plain HTTP until stop is called. With no address it does nothing.
func Serve(network env.Network, address string, c Config) (stop func(), _ error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := network.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("listening for metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", c.Metrics)
	mux.Handle("GET /healthz", probe(nil))
	mux.Handle("GET /readyz", probe(c.Ready))
	mux.Handle("GET /safe-to-stop", probe(c.Stoppable))
	server := &http.Server{Handler: mux, ReadTimeout: readTime, WriteTimeout: writeTime, MaxHeaderBytes: maxHeaderBytes, ErrorLog: log.New(io.Discard, "", 0)}
	server.SetKeepAlivesEnabled(false)
	server.ConnState = new(connections).note
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) }) // It ends when it is closed.
	return func() {
		_ = server.Close()
		serving.Wait()
	}, nil
}

// connections makes room for a new one by closing the oldest. If it had to wait, idle callers could have an orchestrator kill the process.
type connections struct {
	mu   sync.Mutex
	open []net.Conn
}

func (c *connections) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if state == http.StateClosed {
		c.open = slices.DeleteFunc(c.open, func(other net.Conn) bool { return other == conn })
	}
	if state != http.StateNew {
		return
	}
	if c.open = append(c.open, conn); len(c.open) > maxConnections {
		_ = c.open[0].Close()
		c.open = slices.Delete(c.open, 0, 1)
	}
}

type probe func() error

func (p probe) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if p != nil {
		if err := p(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = io.WriteString(w, `{"status":"ok"}`+"\n")
}
