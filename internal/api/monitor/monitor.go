// Package monitor serves a process's probes and metrics on a port of their own, and has the metrics that every host gives.
// It does not use Prometheus's library, which would take a tractor's memory.
package monitor

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tessel-freight/tessel/internal/platform/env"
)

// No caller is kept for long, so a few connections do, and take no files from other uses.
const (
	maxConnections = 8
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
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(netutil.LimitListener(listener, maxConnections)) }) // It ends when it is closed.
	return func() {
		_ = server.Close()
		serving.Wait()
	}, nil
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
