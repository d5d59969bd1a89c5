package render

import (
	"fmt"
	"slices"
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
	lines = append(lines, "Steps saved only on the lost disks vanish, though they were acknowledged. Their positions will be used again.")
	if some(a, tesselv1.PendingWork_PENDING_WORK_ECHOES) {
		lines = append(lines, "An echo starts only harmless actions. Afterwards, see to `tessel commitment list --state in-doubt`, `tessel parked list`",
			"and `tessel subject end-echo --all`. New claims of keys wait for `tessel loss close`, and for a day a caller's own id needs a date.")
	}
	return strings.Join(append(lines,
		"Abandoned servers that still run, or start again with their disks, may save steps that are lost when they hear the others.",
		"So stop them first, and empty their folders."), "\n")
}

// some reports whether that becomes of the pending work of any shard that goes on.
func some(a *tesselv1.Abandonment, work tesselv1.PendingWork) bool {
	return slices.ContainsFunc(a.Shards, func(loss *tesselv1.ShardLoss) bool {
		return !loss.Control && loss.Obstacle == "" && loss.PendingWork == work
	})
}

var pendingWork = map[tesselv1.PendingWork]string{
	tesselv1.PendingWork_PENDING_WORK_REPEATS:    "; its pending work runs again",
	tesselv1.PendingWork_PENDING_WORK_ECHOES:     "; its pending work is an echo",
	tesselv1.PendingWork_PENDING_WORK_PROVED_NEW: ", so its pending work goes on",
	tesselv1.PendingWork_PENDING_WORK_RULED_NEW:  "; its pending work goes on, on your word",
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
	if loss.PendingWork == tesselv1.PendingWork_PENDING_WORK_PROVED_NEW {
		lost = "its witnesses show that nothing more was saved"
	}
	if !loss.Control {
		lost += pendingWork[loss.PendingWork]
	}
	return fmt.Sprintf("%s with %s, from entry %d of the log on %s; %s", verb, Text(strings.Join(loss.Survivors, ", ")), loss.Kept, Text(loss.From), lost)
}
