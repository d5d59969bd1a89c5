package crashguard

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// A suspect names what code was given. It is never 0. An input's is odd.

// EncoderSuspect stands for a state's encoder.
const EncoderSuspect = 2

// EntrySuspect names the entry at a position.
func EntrySuspect(position uint64) uint64 { return position<<3 | 4 }

// SnapshotSuspect names the snapshot at a position.
func SnapshotSuspect(position uint64) uint64 { return position<<3 | 6 }

// RequestSuspect names the request with a digest.
func RequestSuspect(digest uint64) uint64 { return digest | 1 }

// CommitmentSuspect names a commitment's outcome.
func CommitmentSuspect(id string) uint64 { return chain.Digest("", id, nil) | 1 }

// InputSuspect goes by content, since each try of an input may have another id and sequence.
func InputSuspect(subject string, in *kind.Input) uint64 {
	switch {
	case in.Settled != nil:
		return CommitmentSuspect(in.Settled.Id)
	case in.Overdue != nil:
		return CommitmentSuspect("overdue " + in.Overdue.Id)
	}
	return RequestSuspect(chain.Digest(subject, in.Command, in.Data))
}

// LongCallSuspect names a Do that has gone on for longAfter.
func LongCallSuspect(c *tesselv1.Commitment) uint64 { return CommitmentSuspect("long " + c.Id) }

// readSuspect ends in three zeros, as no other does.
func (g *Guard) readSuspect() uint64 { return (chain.Digest("", g.host.Build, nil) | 1) << 3 }

// Unended returns the one that names no suspect, or nil.
func Unended(probes []*pb.Trial, input pb.TrialInput) *pb.Trial {
	return UnendedOf(probes, input, 0)
}

// UnendedOf finds the note of an input and a suspect, or returns nil.
func UnendedOf(probes []*pb.Trial, input pb.TrialInput, suspect uint64) *pb.Trial {
	if i := slices.IndexFunc(probes, func(t *pb.Trial) bool { return t.Input == input && t.Suspect == suspect }); i >= 0 {
		return probes[i]
	}
	return nil
}
