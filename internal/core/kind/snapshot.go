package kind

import (
	"errors"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/version"
)

// CheckSnapshot says why a snapshot must be passed over for the journal, before its data is decoded.
func CheckSnapshot(k Kind, snapshot *tesselv1.Snapshot) error {
	switch {
	case chain.Checksum(snapshot.Data) != snapshot.Checksum:
		return errors.New("its checksum is wrong")
	case version.Of(snapshot.TesselVersion) < k.ExactSince():
		return errors.New("an earlier version of Tessel took it, and it may differ from the journal")
	}
	return nil
}

// IsStart reports whether a snapshot, which may be nil, has no entries before it. Such a one must never be passed over.
func IsStart(snapshot *tesselv1.Snapshot) bool { return snapshot == nil || snapshot.Beginning }

// Beginner is a Kind that reads a beginning otherwise than a snapshot, for which it could replay the journal.
type Beginner interface {
	Begin(version uint32, data []byte) (State, error)
}
