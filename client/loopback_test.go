package client_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/gateway"
	"github.com/tessel-freight/tessel/internal/api/gateway/gatewaytest"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/env"
)

func serveOnLoopback(t testing.TB, site *gatewaytest.Site) (string, *gatewaytest.Backend, *gateway.Gateway) {
	listener, err := env.Real().Net.Listen("127.0.0.1:0")
	require.NoError(t, err)
	backend, g := gatewaytest.Serve(t, site, &tesselv1.Routes{Site: "north", Self: -1}, listener)
	return listener.Addr().String(), backend, g
}

func dialLoopback(t testing.TB, addresses ...string) *client.Client {
	made, err := client.New(addresses)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, made.Close()) })
	return made
}

// pump keeps window requests in flight until total have ended, and returns how many were saved.
func pump(cl *client.Client, total, window int, next func(int64) *tesselv1.SendRequest) int {
	var sent, saved atomic.Int64
	var senders sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	var done func(*tesselv1.Receipt)
	send := func() {
		if n := sent.Add(1); n <= int64(total) {
			cl.SendAsync(next(n), deadline, done)
		} else {
			senders.Done()
		}
	}
	done = func(receipt *tesselv1.Receipt) {
		if receipt.Status == tesselv1.Status_SAVED {
			saved.Add(1)
		}
		send()
	}
	senders.Add(window)
	for range window {
		send()
	}
	senders.Wait()
	return int(saved.Load())
}

func TestLoadThroughAServerThatStops(t *testing.T) {
	const total, subjects = 20_000, 50
	site := gatewaytest.NewSite()
	first, backend, doomed := serveOnLoopback(t, site)
	second, survivor, _ := serveOnLoopback(t, site)
	survivor.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		if backend.Sends.Load() < 1000 { // Whichever connects first, the doomed server gets its share.
			done(refusal.Receipt(refusal.New(refusal.Unavailable, "not yet")))
		} else {
			done(site.Run(req))
		}
	})
	backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		if receipt := site.Run(req); backend.Sends.Load() < 1000 {
			done(receipt)
		} else {
			go doomed.Close()
		}
	})
	subject := func(n int64) string { return fmt.Sprint("north/job/", n%subjects) }
	saved := pump(dialLoopback(t, first, second), total, 500, func(n int64) *tesselv1.SendRequest {
		return &tesselv1.SendRequest{Subject: subject(n), Command: "do"}
	})
	require.Equal(t, total, saved)
	require.GreaterOrEqual(t, backend.Sends.Load(), int64(1000))
	for n := range int64(subjects) {
		require.Equal(t, total/subjects, site.Length(subject(n)))
	}
}

func TestRequestsOfTheLargestSizeShareAStream(t *testing.T) {
	address, backend, _ := serveOnLoopback(t, gatewaytest.NewSite())
	backend.OnSend(func(req *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
		done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Data: req.Data})
	})
	req := &tesselv1.SendRequest{Subject: tractor, Command: "load", Data: bytes.Repeat([]byte{1}, limits.RequestBytes)}
	require.Equal(t, 20, pump(dialLoopback(t, address), 20, 20, func(int64) *tesselv1.SendRequest { return req }))
}

// BenchmarkStream times client and gateway together, against a backend that answers at once.
func BenchmarkStream(b *testing.B) {
	for _, window := range []int{1, 100, 10_000} {
		b.Run(fmt.Sprint("window=", window), func(b *testing.B) {
			address, backend, _ := serveOnLoopback(b, gatewaytest.NewSite())
			backend.OnSend(func(_ *tesselv1.SendRequest, done func(*tesselv1.Receipt)) {
				done(&tesselv1.Receipt{Status: tesselv1.Status_SAVED, Position: 1000, Epoch: 1})
			})
			cl := dialLoopback(b, address)
			req := &tesselv1.SendRequest{Subject: tractor, Command: "move", Data: slices.Repeat([]byte{1}, 200)}
			b.ReportAllocs()
			b.ResetTimer()
			require.Equal(b, b.N, pump(cl, b.N, window, func(int64) *tesselv1.SendRequest { return req }))
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}
