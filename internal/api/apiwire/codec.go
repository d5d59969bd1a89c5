// Package apiwire holds what the two ends of the public API must agree on: the
// gRPC codec, the form of errors, the bounds of a stream, and journal cursors.
package apiwire

import (
	"fmt"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
)

const (
	// Heartbeat is the longest that a server leaves a send stream quiet.
	Heartbeat = 100 * time.Millisecond
	// FollowHeartbeat is the longest that a server in touch with the shard leaves a follower without a page.
	FollowHeartbeat = time.Second
	// PendingAfter is how long a server lets a decision or a report wait for the holder before it is called pending.
	PendingAfter = time.Second

	// BatchItems bounds a batch of requests or receipts.
	BatchItems = 4096
	// BatchBytes ends a batch, once it holds one item.
	BatchBytes = 256 << 10
	// RequestMessageBytes bounds a gRPC message to a server, and an HTTP body.
	RequestMessageBytes = 2 * limits.RequestBytes
	// ReplyMessageBytes bounds a gRPC message from a server, such as a page with a snapshot.
	ReplyMessageBytes = 4 * limits.SnapshotBytes
	// WindowBytes is the HTTP/2 flow-control window. Fixing it spares a ping for each batch.
	WindowBytes = 4 << 20
)

// buffers has a size for each power of two. gRPC's own pool clears 1 MiB for any message over 32 KiB.
var buffers, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20) // Only a huge exponent fails.

// Codec is gRPC's "proto" codec on the generated fast paths. It is passed to
// each server and connection, so that the rest of the program keeps its own.
type Codec struct{}

type fastEncoder interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type fastDecoder interface{ UnmarshalVT([]byte) error }

// Name is the content subtype.
func (Codec) Name() string { return "proto" }

// Marshal encodes a message.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case fastEncoder:
		size := m.SizeVT()
		if mem.IsBelowBufferPoolingThreshold(size) {
			buffer := make(mem.SliceBuffer, size)
			_, err := m.MarshalToSizedBufferVT(buffer)
			return mem.BufferSlice{buffer}, err
		}
		buffer := buffers.Get(size)
		_, err := m.MarshalToSizedBufferVT(*buffer)
		return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}, err
	case proto.Message:
		encoded, err := proto.Marshal(m)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	return nil, fmt.Errorf("%T is not a protobuf message", v)
}

// Unmarshal decodes into an empty message, which keeps no reference to data.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	buffer := data.MaterializeToBuffer(buffers)
	defer buffer.Free()
	switch m := v.(type) {
	case *tesselv1.SendBatch:
		return decodeBatch(buffer.ReadOnlyData(), m)
	case fastDecoder:
		return m.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), m)
	}
	return fmt.Errorf("%T is not a protobuf message", v)
}
