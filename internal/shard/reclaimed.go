package shard

import "github.com/tessel-freight/tessel/api/tesselv1"

// A shard that is forced to go on may forget who holds its keys. Its leader finds that out again; see replica/reclaim.go.

func reclaimedKey() rowKey { return restoreTable.key().tag('k') }

// ReclaimedInPart is added to the count of forcings if some commitments were in lost history.
const ReclaimedInPart = 1 << 63

// RecordsReclaiming reports whether a shard that follows these rules takes pb.Command_KeysReclaimed.
func RecordsReclaiming(rules uint32) bool { return reclaimingIsRecorded.isIn(rules) }

// Reclaimed returns the count of forcings after which all of the shard's keys were last claimed again.
func Reclaimed(tables Reader) (forcings uint64, err error) {
	err = guard(func() { forcings = viewOf(tables).reclaimed() })
	return forcings, err
}

func (v *view) reclaimed() uint64 {
	if row, found := v.get(reclaimedKey()); found {
		return decodeNumber(row)
	}
	return 0
}

func (rc *recovery) noteReclaimed(forcings uint64) *tesselv1.Refusal {
	if !rc.follows(reclaimingIsRecorded) {
		return errUnknownCommand
	}
	if forcings&^ReclaimedInPart == rc.forcings {
		rc.put(reclaimedKey(), encodeNumber(forcings))
	}
	return nil
}
