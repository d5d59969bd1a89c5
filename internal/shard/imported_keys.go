package shard

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// An imported key is claimed like any other, so every format can hold one. Its holder is no commitment that could give it up.
const (
	ImporterSubject    = "outside/used/keys"
	ImporterCommitment = "imported"
)

// InPlaceOfLost is the value for a row that digests place in a file of keys which was written off. A key that had a holder counts as imported.
func InPlaceOfLost(row []byte) []byte {
	if table(row[0]) != ownerTable {
		return nil
	}
	return pb.Encode(&tesselv1.KeyVerdict{HolderSubject: ImporterSubject, HolderCommitment: ImporterCommitment})
}

// AsksForKeys reports whether an encoded command has a claim.
func AsksForKeys(command []byte) bool {
	if first, _, _ := protowire.ConsumeTag(command); first != deliverField {
		return first == claimsField
	}
	decoded := new(pb.Command)
	_ = decoded.UnmarshalVTUnsafe(command) // The machine refuses what is malformed.
	for _, outboxItem := range decoded.GetDeliver().GetOutboxItems() {
		if outboxItem.GetClaim() != "" {
			return true
		}
	}
	return false
}
