package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// A process that is dying is fenced as a suspect before it has ended. dyingTime is how long a verdict that hangs on it waits.
const (
	dyingTime    = 2 * time.Second
	dyingRecheck = 10 * time.Millisecond
)

// withSurvivors keeps a subject from being suspected for hosts that were only frozen, cut off or overtaken, or were killed outside its handlers.
// It judges anew at each load, since a process may fall silent some time before it ends.
func (r *Replica) withSurvivors(ctx context.Context, q *pb.Query, answer *pb.Answer) *pb.Answer {
	image := answer.GetImage()
	if image != nil && (image.Authority.GetHolder() == nil || q.Reader) {
		// A host that dies before it has saved a step of the subject leaves no trace in the shard.
		image.AnotherFell = slices.ContainsFunc(r.Roster.Troubled(), func(host *tesselv1.Host) bool {
			return host.Boot != image.Fallen.GetBoot() && r.mayHaveDied(host)
		})
	}
	if image.GetFallen() != nil && !r.mayHaveDied(image.Fallen) {
		image.Fallen = nil
	}
	fateKnown := time.Now().Add(dyingTime) // A subject may have hundreds of trials.
	for _, trial := range image.GetTrials() {
		if trial.Count >= limits.Trials && len(trial.Hosts) > 0 {
			r.awaitFate(ctx, trial.Hosts[len(trial.Hosts)-1], fateKnown)
		}
		var alibis []uint64
		for _, host := range trial.Hosts {
			if !r.Roster.Died(host) {
				trial.Survivors++
			} else if r.hasAlibi(host, trial) {
				trial.Survivors, alibis = trial.Survivors+1, append(alibis, host.Boot)
			}
		}
		trial.Alibis = alibis
	}
	return answer
}

// hasAlibi reports whether a server has come back with its folder, and without the mark that it would have left in the trial's handlers.
func (r *Replica) hasAlibi(host *tesselv1.Host, trial *pb.Trial) bool {
	member := r.Roster.View().Heard[host.GetName()]
	return slices.Contains(trial.Alibis, host.GetBoot()) ||
		slices.Contains(member.GetStoppedBoots(), host.GetBoot()) && slices.Contains(trial.Marking, host.GetBoot()) && !slices.Contains(member.DiedOnTrial, host.GetBoot())
}

// mayHaveDied counts a worker that is a suspect, since its end would show no sooner than its silence.
func (r *Replica) mayHaveDied(host *tesselv1.Host) bool {
	return r.Roster.Died(host) || host.Class == tesselv1.HostClass_WORKER && r.Roster.View().Suspect(host.Name)
}

// awaitFate returns once a host has died or is well again, or has had the time to.
func (r *Replica) awaitFate(ctx context.Context, host *tesselv1.Host, until time.Time) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for !r.Roster.Died(host) && r.Roster.View().Heard[r.Roster.Name()].Doubts(host.GetName()) && ctx.Err() == nil {
		syncx.Sleep(ctx, dyingRecheck)
	}
}
