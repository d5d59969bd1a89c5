# Handlers that hang, or kill their process

## Hanging

A handler that never returned held its subject for good, and nothing named it. One that called `runtime.Goexit` also cost its shard a
goroutine's place for good.

Starting a second incarnation beside the stuck one was rejected by reading: both would be the same run, and the new one would hand back
releases whose actions the old one was still running. Instead another goroutine takes over the same incarnation. The draft counts its calls
into the application, and whoever ends a call by compare-and-swap owns the subject; a handler that returns too late ends its goroutine.
`Goexit` takes the same way out.

That is four atomic operations a step. `BenchmarkHandle` with 200,000 subjects took 1,457 to 1,609 ns before and 1,447 to 1,569 after, and with one
subject 2,406 to 3,173 before and 2,687 to 3,074 after, in three alternating runs on a busy machine. A stop of a real server with a hung handler took 0.44 s.

## Killing

A timer whose handler overflowed the stack killed each server that took its subject up, without end.

| Option | Verdict |
| --- | --- |
| Read the crash report at the next start | Workers have no disk, and the kernel leaves no report for want of memory. Not built. |
| Count the fences of a subject's holders | A successor dies before its first step is saved, so the shard never hears of it. Not built. |
| Save a note before suspect handlers run, and take it back after | Chosen. It is a command, so journals gain no entry. |

A note costs a round, so only suspects get one: a subject whose holder was fenced, or any that a process takes up in its first 30 s. A request's
first attempt never does. On real servers the timer now costs five deaths, and then none.

The first version condemned a sound subject in a seeded day of ordinary kills (seed 1212). I had expected that to need four kills, each within a round trip.
The log showed counts rising 100 ms apart on different servers: during a run of failovers, hosts overtook each other's notes, and the end of an
overtaken one was ignored. Now any end clears the count. From the second trial on, a host also waits 0.5 to 2 s, runs one trial at a time, and begins
only when a majority has just answered.

A subject that is set aside is not tried again on a timer. Each try of a deadly one kills a server and puts its actions in doubt, so only a new build or an operator asks for one.

## Silence is not death

Three real servers at 50,000 steps a second, frozen in turn for 6 s, had 55 to 166 subjects on each wait for the sole trial, and their requests took 3 to 5.4 s.
No process had died. Any note that a successor found counted as a death, even one whose host was about to end it.

A note now lists the hosts of its trials, and the shard's leader counts only those that it knows to have ended: heard under another boot, or refusing
connections. A worker's silence has to do, as nobody dials it. Judging once, at the next trial, was rejected by reading: a process that runs out of memory
may be silent before it ends, and would never be counted. So each load judges the whole list. A failover from a server that is only silent now has no trial at all.
The deadly timer still cost five deaths, in three runs of three.

A trial in which the inbox moved on is not counted either. Four ordinary kills had set aside a subject with 100 requests of a second each, after it had handled 22.

## A host that is still dying

Once a busy server could be fenced as a suspect, the test on real processes failed 3 runs of 8, with a sixth death after the subject was set aside. A stack overflow takes
about 150 ms to end its process, and the successor had loaded the subject by then. It counted its predecessor as a survivor, and so ran one more trial. The leader now
holds back that load, for 2 s at most, until the last host has died or is heard again. It does so only when there have been enough trials to set the subject aside.
The test then passed 12 runs of 12, with five deaths in each.

## An inbox that was empty

A young host put every inbox item on trial, even one that came after the load. The extra round delayed cancellations, and `TestCancelling` failed 215 runs of 1,800
under the race detector, against none before trials existed. An item that no earlier host saw cannot have killed one, so an inbox that was empty at the load is no longer
a suspect. The unchanged test then passed 1,800 runs of 1,800.

That round had hidden a race. A timer that is due at once could be handled before the result of the step that set it, and if its handler hung, that step's caller
waited until the handler was given up: 3 runs of 120 in `TestAHungHandlerIsNamedAndThenLeftBehind`. A timer now waits for that result, and 480 runs of 480 pass.
