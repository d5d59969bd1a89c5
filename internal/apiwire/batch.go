package apiwire

import (
	"bytes"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// decodeBatch decodes into an empty batch. It counts the fields of a large one
// first, since an empty request grows from 2 bytes to over 100.
func decodeBatch(data []byte, batch *tesselv1.SendBatch) error {
	fields := countFields(data)
	if fields < 0 || len(data) > BatchBytes && fields > 2*BatchItems+1 {
		return fmt.Errorf("the batch is malformed, or has over %d requests", BatchItems)
	}
	batch.Requests = make([]*tesselv1.SendRequest, 0, min(fields, BatchItems))
	if err := batch.UnmarshalVTUnsafe(data); err != nil {
		return err
	}
	for _, req := range batch.Requests {
		detach(req)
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

// detach copies what a request has in its batch's bytes. Its three names share one allocation.
func detach(req *tesselv1.SendRequest) {
	var all strings.Builder
	all.Grow(len(req.Subject) + len(req.Command) + len(req.RequestId))
	for _, name := range [...]*string{&req.Subject, &req.Command, &req.RequestId} {
		start := all.Len()
		all.WriteString(*name)
		*name = all.String()[start:]
	}
	req.Data = bytes.Clone(req.Data)
}
