package apiwire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// receiptsField is the number of ReceiptBatch.receipts.
const receiptsField = 1

// OutgoingReceipts is a ReceiptBatch as a server builds it. Each receipt is encoded as it is added, by the core that has it in its cache.
type OutgoingReceipts struct {
	// Rest has all but the receipts.
	Rest    tesselv1.ReceiptBatch
	encoded []byte
}

// Add takes a receipt of a known size.
func (b *OutgoingReceipts) Add(tag uint64, receipt *tesselv1.Receipt, size int) {
	head := protowire.AppendVarint(protowire.AppendTag(b.encoded, receiptsField, protowire.BytesType), uint64(size))
	b.encoded = slices.Grow(head, size)[:len(head)+size]
	_, _ = receipt.MarshalToSizedBufferVT(b.encoded) // It writes at the end, and cannot fail.
	b.Rest.Tags = append(b.Rest.Tags, tag)
}

// Len is the number of receipts.
func (b *OutgoingReceipts) Len() int { return len(b.Rest.Tags) }

// Memory is how many bytes it holds.
func (b *OutgoingReceipts) Memory() int { return cap(b.encoded) + 8*cap(b.Rest.Tags) }

// Reset empties it, and keeps its memory.
func (b *OutgoingReceipts) Reset() {
	*b = OutgoingReceipts{Rest: tesselv1.ReceiptBatch{Tags: b.Rest.Tags[:0]}, encoded: b.encoded[:0]}
}

// SizeVT is the encoded size.
func (b *OutgoingReceipts) SizeVT() int { return len(b.encoded) + b.Rest.SizeVT() }

// MarshalToSizedBufferVT fills a buffer of that size.
func (b *OutgoingReceipts) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	copy(buffer, b.encoded)
	_, err := b.Rest.MarshalToSizedBufferVT(buffer)
	return len(buffer), err
}
