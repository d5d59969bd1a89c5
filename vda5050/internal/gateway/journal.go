package gateway

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/vda5050/internal/protocol"
)

const (
	maxEventBytes = 32 << 10
	// These bound the events of one vehicle that wait for the site. Past either, the oldest go.
	maxWaitingEvents, maxWaitingBytes = 512, 256 << 10
)

// recordChanges journals how a state differs from the last, which is nil after a start. Positions and batteries change all the time, and are left out.
// It needs the lock.
func (v *vehicle) recordChanges(last, s *protocol.State) {
	if last == nil {
		last = new(protocol.State)
	}
	record := func(eventType string, fields map[string]any) {
		fields["timestamp"] = s.Timestamp
		v.journal.add(eventType, fields)
	}
	if s.OperatingMode != last.OperatingMode {
		record("mode", map[string]any{"operatingMode": s.OperatingMode})
	}
	if s.OrderID != last.OrderID || s.LastNodeID != last.LastNodeID || len(s.NodeStates) != len(last.NodeStates) {
		fields := map[string]any{"orderId": s.OrderID, "lastNodeId": s.LastNodeID, "nodesLeft": len(s.NodeStates)}
		for _, o := range v.orders {
			if o.watch.HasID(s.OrderID) {
				fields["subject"], fields["commitment"] = o.subject, o.id
			}
		}
		record("order", fields)
	}
	if !slices.Equal(s.ActionStates, last.ActionStates) {
		statuses := make(map[string]string, len(last.ActionStates))
		for _, a := range last.ActionStates {
			statuses[a.ID] = a.Status
		}
		for _, a := range s.ActionStates {
			if statuses[a.ID] != a.Status && !a.IsHousekeeping() {
				record("action", map[string]any{"actionId": a.ID, "actionType": a.Type, "actionStatus": a.Status, "actionResult": a.Result()})
			}
		}
	}
	if !slices.EqualFunc(s.Errors, last.Errors, protocol.Error.Same) {
		record("errors", map[string]any{"errors": s.Errors})
	}
}

// journal appends one vehicle's events to its subject, in order, with one request under way at a time.
type journal struct {
	*gateway
	subject string

	mu      sync.Mutex
	waiting []*tesselv1.Event
	bytes   int
	// dropped counts the events that were lost just before those that wait.
	dropped int
	sending bool
}

func (j *journal) add(eventType string, fields map[string]any) {
	data, _ := json.Marshal(fields) // Strings and integers cannot fail.
	if len(data) > maxEventBytes {
		data = []byte(`{"tooLarge":true}`)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.waiting, j.bytes = append(j.waiting, &tesselv1.Event{Type: eventType, Data: data}), j.bytes+len(data)
	for len(j.waiting) > maxWaitingEvents || j.bytes > maxWaitingBytes {
		j.waiting, j.bytes, j.dropped = j.waiting[1:], j.bytes-len(j.waiting[0].Data), j.dropped+1
		j.metrics.eventsDropped.Inc()
	}
	if !j.sending {
		j.sending = true
		go j.drain()
	}
}

func (j *journal) drain() {
	for {
		j.mu.Lock()
		events, dropped := j.waiting, j.dropped
		j.waiting, j.bytes, j.dropped, j.sending = nil, 0, 0, len(events) > 0
		j.mu.Unlock()
		if len(events) == 0 {
			return
		}
		if dropped > 0 {
			data, _ := json.Marshal(map[string]int{"events": dropped})
			events = append([]*tesselv1.Event{{Type: "gap", Data: data}}, events...)
		}
		if err := j.append(events); err != nil && j.ctx.Err() == nil {
			j.metrics.eventsDropped.Add(float64(len(events)))
			j.log.Error("a vehicle's events are refused", "subject", j.subject, "error", err)
			j.mu.Lock()
			j.dropped += dropped + len(events) - min(dropped, 1)
			j.mu.Unlock()
			sleep(j.ctx, 10*retryGap)
		}
	}
}

// append tries until the events are saved, or refused for good.
func (j *journal) append(events []*tesselv1.Event) error {
	data, err := (&tesselv1.Append{Events: events}).MarshalVT()
	if err != nil {
		return err
	}
	for req := (&tesselv1.SendRequest{Subject: j.subject, Command: "append.proto", Data: data}); ; {
		receipt, err := j.site.Send(j.ctx, req)
		switch {
		case err == nil:
			j.metrics.events.Add(float64(len(events)))
			return nil
		case receipt.GetStatus() == tesselv1.Status_UNKNOWN:
			req = client.Again(req, receipt)
		case receipt.GetRefusal().GetRetryAfterMs() == 0:
			return err
		}
		if !sleep(j.ctx, retryGap) {
			return err
		}
	}
}
