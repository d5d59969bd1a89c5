package uplink

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// What a decoded message, and any other field, may take of memory besides its bytes.
const (
	messageWeight = 512
	fieldWeight   = 48
)

var errMalformed = errors.New("a message is malformed")

// EachField visits the fields of an encoded message without decoding it. The value is nil unless the field has a length.
func EachField(message []byte, visit func(number protowire.Number, value []byte) error) error {
	for len(message) > 0 {
		number, form, size := protowire.ConsumeField(message)
		if size < 0 || !number.IsValid() || form == protowire.StartGroupType {
			return errMalformed
		}
		var value []byte
		if form == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(message[tagBytes(message):])
		}
		if err := visit(number, value); err != nil {
			return err
		}
		message = message[size:]
	}
	return nil
}

func tagBytes(field []byte) int {
	_, _, size := protowire.ConsumeTag(field)
	return size
}

// weigh says how much memory decoding would add to a message's bytes. An empty message grows from 2 bytes to hundreds.
func weigh(message []byte, of protoreflect.MessageDescriptor) (weight int, _ error) {
	weight = messageWeight
	err := EachField(message, func(number protowire.Number, value []byte) error {
		field := of.Fields().ByNumber(number)
		if field == nil || field.Message() == nil {
			weight += fieldWeight
			return nil
		}
		inner, err := weigh(value, field.Message())
		weight += inner
		return err
	})
	return weight, err
}
