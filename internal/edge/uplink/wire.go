// Package uplink is a tractor's end of its link to the site, and what both ends must agree on.
package uplink

import (
	"errors"
	"fmt"
	"time"

	"github.com/minio/minlz"

	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	// Heartbeat is how often a tractor says how it stands on the link that it uses.
	Heartbeat = time.Second
	// SpareHeartbeat is how often it checks its second link.
	SpareHeartbeat = 5 * time.Second
	// Beat is the longest that a server leaves a link quiet while a call is open.
	Beat = 100 * time.Millisecond

	// MaxCalls bounds the calls that a tractor opens on one link.
	MaxCalls = 1024
	// MaxCallBytes bounds one call. Those that are open may come to twice that.
	MaxCallBytes = 3 * limits.SnapshotBytes
	// CreditBytes is about how much of its spool a tractor sends for one credit.
	CreditBytes = 32 << 10

	pieceBytes    = 64 << 10
	compressBytes = 1 << 10
)

// split makes the messages for a call, all but their tags.
func split(call *pb.Call, onCredit bool) (pieces []*pb.Up) {
	body, compressed := pb.Encode(call), false
	if len(body) >= compressBytes {
		// Only a body of many megabytes fails, and goes as it is.
		if packed, err := minlz.Encode(nil, body, minlz.LevelFastest); err == nil && len(packed) < len(body) {
			body, compressed = packed, true
		}
	}
	for ; len(body) > pieceBytes; body = body[pieceBytes:] {
		pieces = append(pieces, &pb.Up{Body: body[:pieceBytes], More: true})
	}
	return append(pieces, &pb.Up{Body: body, Compressed: compressed, OnCredit: onCredit})
}

var errTooLarge = errors.New("a call is too large")

// Joiner puts calls together again.
type Joiner struct{ body []byte }

// Add takes a message with a tag, and returns the call and its size in memory if that was its last piece.
func (j *Joiner) Add(up *pb.Up) (call *pb.Call, size int, err error) {
	body := up.Body
	if j.body != nil {
		j.body = append(j.body, body...)
		body = j.body
	}
	if j.body = nil; len(body) > MaxCallBytes {
		return nil, 0, errTooLarge
	}
	if up.More {
		j.body = body
		return nil, 0, nil
	}
	if up.Compressed {
		// A block unpacks to 8 MiB at most.
		if body, err = minlz.Decode(nil, body); err != nil {
			return nil, 0, fmt.Errorf("a call cannot be unpacked: %w", err)
		}
	}
	call = new(pb.Call)
	weight, err := weigh(body, call.ProtoReflect().Descriptor())
	if err != nil {
		return nil, 0, err
	}
	size = len(body) + weight
	if size > MaxCallBytes {
		return nil, 0, errTooLarge
	}
	if err = call.UnmarshalVTUnsafe(body); err == nil && call.GetCommand().GetUpload() == nil {
		// Any other call's names may be kept for long, and must not pin its body.
		call = new(pb.Call)
		err = call.UnmarshalVT(body)
	}
	return call, size, err
}
