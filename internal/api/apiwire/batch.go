package apiwire

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

const (
	// requestsField is the number of SendBatch.requests.
	requestsField = 1
	// The fields of a request up to smallRequest share their memory, so whoever keeps a name keeps little else.
	smallRequest = 1 << 10
)

// decodeBatch decodes into an empty batch. It counts the fields of a large one
// first, since an empty request grows from 2 bytes to over 100.
func decodeBatch(data []byte, batch *tesselv1.SendBatch) error {
	fields := countFields(data)
	if fields < 0 || len(data) > BatchBytes && fields > 2*BatchItems+1 {
		return fmt.Errorf("the batch is malformed, or has over %d requests", BatchItems)
	}
	batch.Requests = make([]*tesselv1.SendRequest, 0, min(fields, BatchItems))
	for len(data) > 0 {
		number, form, size := protowire.ConsumeField(data)
		field := data[:size]
		data = data[size:]
		var err error
		if number == requestsField && form == protowire.BytesType && size <= smallRequest {
			err = addRequest(batch, field)
		} else {
			err = batch.UnmarshalVT(field)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countFields returns -1 if they are malformed.
func countFields(message []byte) (fields int) {
	for ; len(message) > 0; fields++ {
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return -1
		}
		message = message[size:]
	}
	return fields
}

// addRequest gives a request one copy of its own bytes, into which all its fields point.
func addRequest(batch *tesselv1.SendBatch, field []byte) error {
	if err := batch.UnmarshalVTUnsafe(bytes.Clone(field)); err != nil {
		return err
	}
	req := batch.Requests[len(batch.Requests)-1]
	req.Data = slices.Clip(req.Data)
	return nil
}
