package behaviour

import (
	"encoding/binary"
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// A command is a record.Order, a byte that says what is owed, and then each
// payload after its length. If that byte has withMail set, the mail comes before the payloads, and likewise a question.
const (
	orderBytes  = record.TagBytes + 8
	lengthBytes = 4
)

const (
	owesNothing byte = iota
	owesUnderMadeKey
	owesUnderOwnKey
)

const withMail, withTerms, withHaul, withQuestion byte = 0x80, 0x40, 0x20, 0x10

// ownKeyEvery is how many commitments there are for each whose key the application chooses.
const ownKeyEvery = 4

type command struct {
	order    record.Order
	owes     byte
	mail     *mail
	question *scenario.Question
	payloads [][]byte
}

// ID names a step in the record.
func ID(step *scenario.Step) record.StepID {
	return record.StepID{Subject: step.Subject, Stream: step.Stream, Seq: step.Seq}
}

// RequestBytes is the size of the data of a step whose events are all of one size.
func RequestBytes(events, size int) int {
	return orderBytes + 1 + events*(lengthBytes+max(size, record.TagBytes))
}

// Request builds a step's request to the subject with that id, and sums up its payloads.
// The step's timer, if any, counts from meant.
func Request(subject string, step *scenario.Step, meant record.Time) (*tesselv1.SendRequest, record.Tally) {
	id, owes := ID(step), owesNothing
	if step.Commit {
		if owes = owesUnderMadeKey; (id.Subject+id.Seq)%ownKeyEvery == 0 {
			owes = owesUnderOwnKey
		}
	}
	if step.Terms {
		owes |= withTerms
	}
	if step.Long {
		owes |= withHaul
	}
	size := orderBytes + 1
	for event := range step.Events {
		size += lengthBytes + max(step.Size(event), record.TagBytes)
	}
	data := append(make([]byte, 0, size), record.Order{Step: id, Takes: step.Action}.Marshal()...)
	data = appendHead(data, owes, mailOf(step, meant), questionOf(step))
	var tally record.Tally
	for event := range step.Events {
		length := max(step.Size(event), record.TagBytes)
		data = record.AppendPayload(binary.LittleEndian.AppendUint32(data, uint32(length)), id, event, length)
		tally.Add(data[len(data)-length:])
	}
	return &tesselv1.SendRequest{Subject: subject, Command: stepCommand, Data: data}, tally
}

// StepOf names the step that Request built a request for.
func StepOf(request *tesselv1.SendRequest) record.StepID {
	id, _ := record.Tag(request.Data)
	return id
}

func appendHead(data []byte, owes byte, m *mail, q *scenario.Question) []byte {
	return appendPart(appendPart(append(data, owes), withMail, m), withQuestion, q)
}

func appendPart[T any](data []byte, flag byte, part *T) []byte {
	if part != nil {
		data[orderBytes] |= flag
		data, _ = binary.Append(data, binary.LittleEndian, part) // It has a fixed size.
	}
	return data
}

// cutPart takes a part and its flag away, if the command has it.
func cutPart[T any](c *command, data *[]byte, flag byte, part **T) bool {
	if c.owes&flag == 0 {
		return true
	}
	c.owes, *part = c.owes&^flag, new(T)
	read, err := binary.Decode(*data, binary.LittleEndian, *part)
	*data = (*data)[read:]
	return err == nil
}

func (c *command) MarshalBinary() ([]byte, error) {
	data := appendHead(c.order.Marshal(), c.owes, c.mail, c.question)
	for _, payload := range c.payloads {
		data = append(binary.LittleEndian.AppendUint32(data, uint32(len(payload))), payload...)
	}
	return data, nil
}

var errNotAStep = errors.New("this is not a simulated step")

// UnmarshalBinary keeps data, which is part of a request and so never changes.
func (c *command) UnmarshalBinary(data []byte) error {
	if len(data) <= orderBytes {
		return errNotAStep
	}
	c.order, _ = record.ParseOrder(data[:orderBytes])
	c.owes, data = data[orderBytes], data[orderBytes+1:]
	if !cutPart(c, &data, withMail, &c.mail) || !cutPart(c, &data, withQuestion, &c.question) {
		return errNotAStep
	}
	for len(data) >= lengthBytes {
		length := uint64(binary.LittleEndian.Uint32(data))
		if data = data[lengthBytes:]; length > uint64(len(data)) {
			return errNotAStep
		}
		c.payloads, data = append(c.payloads, data[:length:length]), data[length:]
	}
	if len(data) > 0 {
		return errNotAStep
	}
	return nil
}
