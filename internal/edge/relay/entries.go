package relay

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/edge/uplink"
	"github.com/tessel-freight/tessel/internal/pki"
)

// An upload that is refused here is neither saved nor rejected. Its tractor keeps the steps, says why, and tries again.

var messagesField = new(tesselv1.Entry).ProtoReflect().Descriptor().Fields().ByName("messages").Number()

// checkSizes keeps an entry that no host would write from every replica, each of which would decode it.
func checkSizes(upload *pb.Upload) *tesselv1.Refusal {
	for _, entry := range upload.GetEntries() {
		if len(entry) > limits.EntryBytes {
			return refusal.New(refusal.TooLarge, "an entry has %d bytes; the limit is %d", len(entry), limits.EntryBytes)
		}
	}
	return nil
}

// confineMessages says why an upload may not be saved, if its steps send a message that the tractor's credential does not allow.
func confineMessages(upload *pb.Upload, id pki.Identity) *tesselv1.Refusal {
	check := func(number protowire.Number, value []byte) error {
		if number != messagesField {
			return nil
		}
		var message tesselv1.Message
		if err := message.UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		if message.Answer != nil {
			return nil // The shard lets it reach only a subject that has asked.
		}
		return id.CheckMessage(message.To, message.Command)
	}
	for _, entry := range upload.GetEntries() {
		if err := uplink.EachField(entry, check); err != nil {
			return refusal.New(refusal.Forbidden, "%v", err)
		}
	}
	return nil
}
