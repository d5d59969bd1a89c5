package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
)

// Verdict is what the comparison of replicas has found of one. Every other survivor takes a copy
// of the replica that a shard goes on from, so that must be sound, or the only one.
type Verdict int

const (
	// Sound is a replica that has not been found to differ.
	Sound Verdict = iota
	// Outvoted is one that gives no copy.
	Outvoted
	// Disputed is one that takes none. It may be wrong, too.
	Disputed
)

const (
	outvotedReplica = "was outvoted, and gives no copy"
	disputedReplica = "is disputed, and takes no copy"
)

// obstacle names the operator's two ways on, and whatever else the survey had against forcing.
func (v Verdict) obstacle(server string, surveyed error) string {
	finding := outvotedReplica
	if v == Disputed {
		finding = disputedReplica
	}
	text := fmt.Sprintf("the replica on %[1]s %[2]s; to go on without it, and lose what only it holds, stop %[1]s and name it too; to go on from it, stop and name the shard's other servers", server, finding)
	if _, better := errors.AsType[multiraft.BetterCopyError](surveyed); surveyed != nil && !better {
		text += fmt.Sprintf(" (%v)", surveyed)
	}
	return text
}

// heedVerdicts refuses to go on with a pair of which one is disputed: the shard would wait for ever for that one to take its copy.
// Of several obstacles it prefers a verdict, which may be the cause of the others.
func heedVerdicts(chosen *tesselv1.ShardLoss, found []*tesselv1.ShardLoss) *tesselv1.ShardLoss {
	for _, loss := range found {
		if loss.Shard != chosen.Shard {
			continue
		}
		disputed := strings.Contains(loss.Obstacle, disputedReplica)
		if chosen.Obstacle != "" && (disputed || strings.Contains(loss.Obstacle, outvotedReplica)) ||
			disputed && len(chosen.Survivors) == 2 && slices.Contains(chosen.Survivors, loss.From) {
			return loss
		}
	}
	return chosen
}
