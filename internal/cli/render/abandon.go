package render

import (
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

// Abandonment shows what each stuck shard loses.
func Abandonment(a *tesselv1.Abandonment) string {
	if len(a.Shards) == 0 {
		return "no shard is stuck, so there is nothing to force; to take a server out of its site, remove it"
	}
	var lines []string
	for _, loss := range a.Shards {
		name := fmt.Sprint("shard ", loss.Shard)
		if loss.Control {
			name = "the control group"
		}
		lines = append(lines, name+": "+shardLoss(loss))
	}
	return strings.Join(append(lines, "Steps saved only on the lost disks vanish, though they were acknowledged. Their positions will be used again,",
		"and an outside action that they released may run a second time.",
		"Abandoned servers that still run, or start again with their disks, may save steps that are lost when they hear the others.",
		"So stop them first, and empty their folders."), "\n")
}

func shardLoss(loss *tesselv1.ShardLoss) string {
	if loss.Obstacle != "" {
		return "cannot go on: " + Text(loss.Obstacle)
	}
	verb, lost := "would go on", "nobody knows whether more was saved"
	if loss.Forced {
		verb = "went on"
	}
	if loss.Witnessed > 0 {
		lost = fmt.Sprintf("the log is known to have reached %d", loss.Witnessed)
	}
	return fmt.Sprintf("%s with %s, from entry %d of the log on %s; %s", verb, Text(strings.Join(loss.Survivors, ", ")), loss.Kept, Text(loss.From), lost)
}
