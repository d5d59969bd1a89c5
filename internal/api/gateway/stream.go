package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apiwire"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// SendStream runs many requests on two goroutines: one reads, and this one writes.
func (s *service) SendStream(stream tesselv1.Subjects_SendStreamServer) error {
	out := newOutbox(connOf(stream.Context()))
	defer out.fail(context.Canceled)
	s.running.Go(func() {
		if err := s.readRequests(stream, out); !errors.Is(err, io.EOF) {
			out.fail(err)
		}
		out.finish()
	})
	if err := s.writeReceipts(stream, out); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (s *service) submitInPieces(ctx context.Context, from *caller, batch *tesselv1.SendBatch, credit *credit, out *outbox) {
	for requests, tags := batch.Requests, batch.Tags; len(requests) > 0; {
		held := s.crowd.awaitRoom(ctx, from, &s.load)
		n := min(len(requests), s.crowd.piece())
		batch.Requests, batch.Tags, requests, tags = requests[:n], tags[:n], requests[n:], tags[n:]
		out.limit(credit.after(n, held, s.crowd))
		s.submit(from, batch)
	}
}

func (s *service) readRequests(stream tesselv1.Subjects_SendStreamServer, out *outbox) error {
	from := &caller{digest: connOf(stream.Context()).caller(), answer: out.put, moving: newMoving()}
	forbidden := allow(stream.Context(), tesselv1.Subjects_Send_FullMethodName)
	var credit credit
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if n := len(batch.Requests); n != len(batch.Tags) || n > apiwire.BatchItems {
			return refusal.New(refusal.Invalid, "a batch has %d requests and %d tags; it needs one tag for each of at most %d requests",
				n, len(batch.Tags), apiwire.BatchItems)
		}
		// A link that was idle sends little until it hears what has arrived, which must then not wait for the first receipts.
		if out.arrived.Add(uint64(len(batch.Requests))); len(batch.Requests) >= fewestRequests && s.crowd.inheriting() {
			out.tellArrived.Store(true)
			out.ready.Ring()
		}
		if err := out.expect(len(batch.Requests)); err != nil {
			return err
		}
		if forbidden == nil {
			s.submitInPieces(stream.Context(), from, batch, &credit, out)
			continue
		}
		for _, tag := range batch.Tags {
			from.answerOne(tag, refusal.Receipt(forbidden))
		}
	}
}

// writeReceipts sends whatever has gathered while it was last sending, so batching adds no wait.
func (s *service) writeReceipts(stream tesselv1.Subjects_SendStreamServer, out *outbox) error {
	heartbeat := time.NewTicker(apiwire.Heartbeat * 4 / 5)
	defer heartbeat.Stop()
	var told *tesselv1.Routes
	var toldRevoked []byte
	var toldLimit uint64
	var rerouted <-chan struct{}
	rerouter, reroutes := s.home.Backend.(Rerouter)
	for beat := true; ; {
		if reroutes && rerouted == nil {
			rerouted = rerouter.Rerouted()
		}
		receipts, err := out.take()
		if err != nil {
			return err
		}
		batch, prompt := &receipts.Rest, out.tellArrived.Load() && out.tellArrived.Swap(false)
		batch.SendLimit, batch.Arrived = out.sendLimit.Load(), out.arrived.Load()
		if routes := s.home.Backend.Routes(); routes != told {
			if leadsMore(told, routes) {
				s.crowd.inherit()
			}
			batch.Routes, batch.Version, told = routes, version.Current, routes
		}
		if list := s.keys.Revocations(); beat && !bytes.Equal(list, toldRevoked) {
			batch.Revocations, toldRevoked = list, list
		}
		if beat {
			batch.UptimeMs, batch.Awaiting = limits.Reading(s.clock.Uptime()), uint32(s.settlements.Open())
		}
		if beat || prompt || receipts.Len() > 0 || batch.Routes != nil || batch.SendLimit != toldLimit {
			toldLimit = batch.SendLimit
			if err := receipts.send(stream); err != nil {
				return err
			}
		}
		select {
		case <-out.ready:
			beat = false
		case <-rerouted:
			beat, rerouted = false, nil
		case <-heartbeat.C:
			beat = true
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
