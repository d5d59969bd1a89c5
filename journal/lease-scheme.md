# The lease scheme

## Problem

The shard's check stops a stale host from saving, but it cannot stop that host from calling a crane. A successor must not
start an action while an earlier run may still start one. Yet it must save at once, and a failover has under a second in all.

## Options

These were compared on paper. Only the last was built.

| Option | Cost | Why not |
| --- | --- | --- |
| A lease for each subject, renewed on a timer | 203,000 subjects every 3 s are 68,000 writes/s | That is more than the peak load, for a lease that is too long. |
| A lease for each run and shard, renewed on a timer | Steady traffic from every host to every shard | A takeover ends one subject, not the run, so each grant must also list the subjects lost, and the host must apply that list before it acts. |
| No lease: ask the shard before every action | One more round trip for each action | The answer is old by the time that it arrives, so the successor still needs a bound on its age. That bound is a lease. |
| The accepted step is the lease | Nothing, as a rule | Chosen. |

A lease matters only at the moment when an action starts, and that is nearly always just after its release was accepted.

## The scheme

- The acceptance of a release lets its action start until `lease_ms` after the host **first asked**, by `CLOCK_BOOTTIME`. The
  shard accepted the step after that moment and before any fence, however late or often the answer comes.
- If that time has passed, the host sends a `Confirm` that names the subject, and counts from when it asked again. If the shard
  refuses, the action never starts, and the run reports that.
- The lease belongs to one attempt. Sharing it across a shard would let a step on one subject vouch for another that was taken over.
- A fence or takeover that finds unsettled releases sets a barrier of one lease, plus 1% for drift, on the shard's clock. The successor
  saves at once, and neither releases nor checks anything until the barrier has passed. With no such release there is no wait.
- The successor may fold a release into its first step, on the word of an image that could be stale. So the result of that step
  carries the quiet time too, and a release that turns out to be early is handed back unstarted.
- A tractor's lease is long, and an operator can lift its barrier by stating that it is stopped. A subject that waits for more
  than 5 s therefore loads again every 5 s.

A run that freezes between its lease check and its call can still send once, late. No lease closes that gap. The outside system can,
by refusing the old epoch or a closed key.

## What it costs

The first version read the clock for every step, and again whenever a subject went idle. `CLOCK_BOOTTIME` is a real system call in Go,
and those reads took 7% of the CPU in `BenchmarkHandle`. Now only a step that releases something reads it.

## Evidence

`TestALapsedLeaseIsConfirmedFirst` fails with the lease check taken out. `TestAQuietTimeThatTheImageMissedStillHolds` fails if the host
ignores the quiet time in its first step's result.

## When saves are slower than the lease

With every flush 380 ms slower, one of ten actions ran: no `Confirm` came back within the 500 ms that it granted. A longer lease for
everyone would slow every failover. So a `Confirm` now asks for twice as long as the last answer took, and the shard logs the latest end with the run.
One slow answer may be a freeze, so a request is at most four times the one before, and 30 s in all.

The lease was also checked before the dial, which can take seconds. The built-in kind now asks again once it has connected, and Go performers can too.
