package apiwire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/platform/prefetch"
)

// OutgoingBatch is a SendBatch as a client builds it, from requests that were encoded when they were made.
// Protobuf lets a message come in parts, so each attempt adds its own fields without decoding anything.
type OutgoingBatch struct {
	Requests []OutgoingRequest
	HeardMs  uint64

	tags []uint64
}

// OutgoingRequest is one attempt of a request.
type OutgoingRequest struct {
	Tag uint64
	// Body is an encoded SendRequest. Those of the other fields that are set replace its own.
	Body              []byte
	RequestID         string
	Sequence          uint64
	Retry             bool
	AwaitSettlementMs uint32
	FirstSentUnixMs   int64
	DatedByClient     bool
}

func (r *OutgoingRequest) addTo(fields *tesselv1.SendRequest) {
	fields.RequestId, fields.Sequence, fields.Retry, fields.AwaitSettlementMs = r.RequestID, r.Sequence, r.Retry, r.AwaitSettlementMs
	fields.FirstSentUnixMs, fields.DatedByClient = r.FirstSentUnixMs, r.DatedByClient
}

// trailer is all of the batch but its requests.
func (b *OutgoingBatch) trailer() *tesselv1.SendBatch {
	b.tags = b.tags[:0]
	for i := range b.Requests {
		b.tags = append(b.tags, b.Requests[i].Tag)
	}
	return &tesselv1.SendBatch{Tags: b.tags, HeardMs: b.HeardMs}
}

// SizeVT is the encoded size.
func (b *OutgoingBatch) SizeVT() int {
	size := b.trailer().SizeVT()
	var fields tesselv1.SendRequest
	for i := range b.Requests {
		r := &b.Requests[i]
		r.addTo(&fields)
		size += protowire.SizeTag(requestsField) + protowire.SizeBytes(len(r.Body)+fields.SizeVT())
	}
	return size
}

// MarshalToSizedBufferVT fills a buffer of that size.
func (b *OutgoingBatch) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	const ahead = 6
	var fields tesselv1.SendRequest
	encoded := buffer[:0]
	for i := range b.Requests {
		if i+ahead < len(b.Requests) {
			prefetch.Bytes(b.Requests[i+ahead].Body)
			prefetch.Text(b.Requests[i+ahead].RequestID)
		}
		r := &b.Requests[i]
		r.addTo(&fields)
		added := fields.SizeVT()
		encoded = protowire.AppendTag(encoded, requestsField, protowire.BytesType)
		encoded = append(protowire.AppendVarint(encoded, uint64(len(r.Body)+added)), r.Body...)
		encoded = encoded[:len(encoded)+added]
		_, _ = fields.MarshalToSizedBufferVT(encoded) // It writes at the end, and cannot fail.
	}
	_, err := b.trailer().MarshalToSizedBufferVT(buffer)
	return len(buffer), err
}
