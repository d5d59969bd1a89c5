# One host library for tractors too

## Problem

A tractor must decide steps with no network, and the shard must later accept every one of them. A step that the shard refused an hour
later would take all later steps with it. Yet a step that only the tractor has accepted must never start an action.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Leave steps in flight until the shard answers | The host holds each in memory, stops at 4,096, and cannot answer or reload meanwhile. |
| A whole shard on the tractor, with its store | It fires timers and numbers notices of its own, which the real inbox would contradict. |
| The real state machine over a few rows in memory, which makes nothing up | Chosen. |

## Decisions

- **The mirror's inbox holds only copies.** Its timers never fire, and a reboot posts no notice there. So offline timers wait.
- **The host never begins an epoch on a tractor.** On a server the first request rides on that entry. On a tractor it would be rejected
  whenever an undock lost a race. The tractor writes a bare entry, and after an undock records nothing until that is saved.
- **Nothing is released offline.** A release in the spool would be safe, since the action waits until it is saved. But after a reboot in
  the lanes it would be saved for a run that has ended, and so be in doubt without ever having started.
- **A release is kept when nothing was sent.** A server hands it back and makes another, which a tractor cannot do offline. This is also
  how a release is made ahead of need.
- **Only a logged `Confirm` gives a lease.** If any accepted step did, as on a server, a successor would have to wait a whole lease from
  the takeover: 30 more minutes after a lapse. Logging the time of every step would cost each a row.
- **The shard rejects, in the command that tries the steps.** It stores them, ends their runs and turns settlements into reports at once.
  Done by the tractor in a second command, a late copy of the upload could be accepted after it was reported as rejected. An upload can
  overtake an earlier one in a change of leader, so only one that the tractor marks as having nothing ahead of it is rejected.
- **A reboot says whether it can vouch for the earlier run.** The shard used to assume that this run had stopped. A clone's original has not.
- **Who is due a subject back is in the log.** It is the last pin: a dock or takeover pins to a server, and a lapse does not.

## What the tests found

- A request that came just after a tractor's first link was answered "queued", because its wake reached a leader that had not yet heard
  of the link. A server now wakes each tractor once after reporting it.
- A reader was not told that a provisional entry was withdrawn. It read the new holder's entry at that position a moment before the
  tractor had its own verdict, and its cursor moved past. The saved page now decides first.

One hole was found by reading, and has a test since. A request that ran on board while a copy waited in the inbox would have run again
after a dock. The shard now lets such a copy leave only as refused.

## Evidence

`go test -tags long -run Breaks ./internal/edge` passed 600 seeds, each with 12 link breaks or kills at random points of uploads, docks and
undocks. On fake time with a 10 ms round trip, the longest wait was 12 ms in a dock and 71 ms in an undock.
