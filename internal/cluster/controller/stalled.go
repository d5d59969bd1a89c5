package controller

import (
	"fmt"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

func stalledWarnings(s *tesselv1.Stalled) (warnings []string) {
	add := func(count uint64, one, many, example, advice string) {
		switch {
		case count == 1:
			warnings = append(warnings, fmt.Sprintf("%s (%s); %s", one, example, advice))
		case count > 1:
			warnings = append(warnings, fmt.Sprintf("%d %s (such as %s); %s", count, many, example, advice))
		}
	}
	const list = "see tessel parked list"
	if open := s.GetOpenLosses(); open > 0 {
		warnings = append(warnings, fmt.Sprintf("a loss is open, so new claims of keys wait in %d of the shards; see tessel loss show", open))
	}
	add(s.GetSetAside(), "a subject is set aside for killing its process", "subjects are set aside for killing their processes", s.GetSetAsideExample(), list)
	add(s.GetNotRunning(), "a subject cannot run", "subjects cannot run", s.GetNotRunningExample(), "its work waits until a host has code for it")
	add(s.GetNoPerformer(), "a subject owes an action that its host cannot perform", "subjects owe actions that their hosts cannot perform", s.GetNoPerformerExample(),
		"give the host a target or performer that can, or else cancel the commitment, or rule on it if it is in doubt")
	add(s.GetHungHandlers(), "a handler does not return", "handlers do not return", s.GetHungHandlerExample(), "that host's log has the stack")
	add(s.GetFailingApps(), "a child of the app was started again", "hosts have started a child of the app again", s.GetFailingAppExample(), "that host's log has what it printed")
	add(s.GetParked(), "a message, timer or request is parked", "messages, timers or requests are parked", s.GetParkedExample(), list)
	add(s.GetFailedHandlers(), "a commitment's handler fails", "commitments' handlers fail", s.GetFailedHandlerExample(), list)
	add(s.GetStuckQueues(), "a queue of messages does not move", "queues of messages do not move", s.GetStuckQueueExample(), "see tessel subject describe")
	add(s.GetInDoubt(), "a commitment is in doubt", "commitments are in doubt", s.GetInDoubtExample(), "see tessel commitment list --state in-doubt")
	add(s.GetLate(), "a subject is late", "subjects are late", s.GetLateExample(), "see tessel subject list --late")
	add(s.GetContradicted(), "a settlement was contradicted in the last day", "settlements were contradicted in the last day", s.GetContradictedExample(),
		"see tessel commitment describe, and then resolve --dismiss-contradiction")
	add(s.GetAshore(), "a subject owes an on-board action, and is not on a tractor", "subjects owe on-board actions, and are not on tractors", s.GetAshoreExample(),
		"undock it, or cancel the commitment")
	add(s.GetEchoTimers(), "a timer is an echo of a restore or an abandonment", "timers are echoes of a restore or an abandonment", s.GetEchoTimerExample(),
		"what an echo starts falls in doubt until you rule, so see tessel subject end-echo --all")
	add(s.GetColdKinds(), "a kind lacks standbys on a server", "kinds lack standbys, counted on each server", s.GetColdKindExample(),
		"its failovers are slower until the site has more memory or servers")
	if changed := s.GetChangedKind(); changed != "" {
		add(1, "a kind's apply has changed", "", changed, "its older snapshots are passed over, so each subject replays its journal once")
	}
	return warnings
}
