package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/bench/failover/bay"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// kind puts an append in one kind's words. What it cannot decode comes back as zero, which the ledger finds wrong.
type kind interface {
	name() string
	// encode may return what to call if the request is saved.
	encode(request *tesselv1.SendRequest, a loadgen.Append) (saved func(*tesselv1.Receipt))
	events(receipt *tesselv1.Receipt) uint64
	payload(event *tesselv1.Event) []byte
}

type logKind struct {
	json               bool
	crane              *crane
	commitEvery, owing int
	sent               atomic.Int64
}

func (*logKind) name() string { return "log" }

func (k *logKind) encode(request *tesselv1.SendRequest, a loadgen.Append) (saved func(*tesselv1.Receipt)) {
	if k.json {
		condition := ""
		if a.Conditional {
			condition = fmt.Sprintf(`,"expected_position":%d`, a.After)
		}
		request.Command, request.Data = "append", fmt.Appendf(nil, `{"events":[{"type":"bench","data":%s}]%s}`, marshal(a.Payload), condition)
		return nil
	}
	command := &tesselv1.Append{Events: []*tesselv1.Event{{Type: "bench", Data: a.Payload}}}
	if a.Conditional {
		command.ExpectedPosition = &a.After
	}
	switch creates := a.Conditional && a.After == 0; {
	case creates && a.Subject < k.owing:
		command.Commitments = []*tesselv1.Call{{Target: "closed"}}
	case !creates && k.commitEvery > 0 && k.sent.Add(1)%int64(k.commitEvery) == 0:
		command.Commitments = []*tesselv1.Call{{Target: "crane"}}
		subject, due := request.Subject, a.Due
		saved = func(receipt *tesselv1.Receipt) { k.crane.expect(subject, receipt.Commitments, due) }
	}
	request.Command, request.Data = "append.proto", pb.Encode(command)
	return saved
}

func (k *logKind) events(receipt *tesselv1.Receipt) uint64 {
	if k.json {
		return unmarshal[struct{ Events uint64 }](receipt.Data).Events
	}
	events, _ := binary.Uvarint(receipt.Data)
	return events
}

func (k *logKind) payload(event *tesselv1.Event) []byte {
	if k.json {
		return unmarshal[[]byte](event.Data)
	}
	return event.Data
}

type bayKind struct{ kiB int }

func (bayKind) name() string { return bay.Kind.Name() }

func (k bayKind) encode(request *tesselv1.SendRequest, a loadgen.Append) func(*tesselv1.Receipt) {
	command := bay.Append{Payload: a.Payload, Slots: k.kiB << 10 / bay.SlotBytes}
	if a.Conditional {
		command.After = &a.After
	}
	request.Command, request.Data = bay.Command.Name(), marshal(command)
	return nil
}

func (bayKind) events(receipt *tesselv1.Receipt) uint64 { return unmarshal[uint64](receipt.Data) }

func (bayKind) payload(event *tesselv1.Event) []byte {
	return unmarshal[bay.Appended](event.Data).Payload
}

func marshal(value any) []byte {
	data, _ := json.Marshal(value) // Every type here has a JSON form.
	return data
}

func unmarshal[T any](data []byte) (value T) {
	_ = json.Unmarshal(data, &value)
	return value
}
