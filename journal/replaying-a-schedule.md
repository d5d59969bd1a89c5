# Replaying a schedule

## Problem

CI refused half of the recent submissions, for failures that nobody could repeat. A seed fixed a day's faults and load, and fake time removed the machine's load.
But Go still chose by chance among ready channels, tied timers and map orders, and preempted by real time. Three days that were played twice differed all three times.
About 2,800 tests ran two or three times each, so one failure in 10,000 runs was enough to refuse half.

## Options

| Option | Result |
| --- | --- |
| Repeat a failing seed 20 times | What we had. It misses a failure of 1 in 100 four times in five, and cannot show that a fix works. |
| Rewrite the servers as one event loop | Not tried. It would touch every package, and Pebble and gRPC start goroutines of their own. |
| Overlay Go's runtime, for tests alone | Chosen. It changes no product code and no test, and the installed Go is only read. |

The overlay draws all randomness from one stream, turns off what goes by real time, and hashes pointers by serial number, since `context` keeps its children in a map of pointers.

| Run twice | The same digest |
| --- | --- |
| Seeded days 1 to 100, each under the schedule of its number, on a machine with a load above 100 | 98 of 100. After the mend below, the other two were the same in three runs of three. The hundred were not played again. |
| A planted race under 30 schedules, 11 times each | All. It fails under some and passes under the others. |
| One test from two clones in different folders, on one core and on eight | Yes |

`go test -tags long ./test/ci/replay -days 100` repeats the first two.

## What changed from the first trial

- **Edits are exact texts with counts, not a patch.** They need no `patch` program, and one that does not fit names its file. The overlay is also refused on another release of Go, whose runtime may have new sources of chance.
- **The whole process is seeded.** Only bubbles were, so a table of cases in a map ran in any order, and keys that were made before the bubble differed.
- **Each run has its own temporary folder.** A folder's name now comes from the stream, so two copies of a test would pick the same one, and the second would draw again.
- **`-trimpath`, and one CPU whatever the machine has,** so that a failure in CI's clone repeats in another.
- **`t.Parallel` does nothing.** On one thread it only changed the order of subtests, and preemption between bubbles could change that.
- **Even schedules shuffle.** Without the race detector, Go always runs next the goroutine that was last woken, so schedules differed only in `select`, timers and jitter.

## What failed, and wrong guesses

- I hoped that a subtest would go the same way alone as among its siblings. So a new map takes nothing from the stream, and each bubble begins with empty pools.
  It still does not: the first bubble of a process ran Pebble's table writer where later ones did not (64,378 switches against 64,279). A failure therefore prints the command of its whole job.
- I thought of giving every walk of a map between two switches the same order, which would have freed it from the stream too. That would hide a handler that depends on a map's order from any test that runs it twice and compares.
- One test took 11 GB, and I blamed the collector, which ran only when the whole bubble was blocked. I made it run at any switch, with the ready goroutines set aside.
  The test still took 11.6 GB. Its live heap is 5.4 GB, and on Go's own runtime it took 13.6. The change stayed, since a bubble that never rests had no bound at all.
- Days 19 and 75, of about three million switches each, differed. After a collection the overlay yielded until no goroutine was ready. But every 61st yield comes straight back,
  before the scheduler looks for finalizers, which then ran among the bubble's goroutines and moved one in the queue. It now waits for two idle yields in a row. I found that by reading the scheduler, not from a trace.

## What it costs

- One thread that is never preempted hides some races. An old flaky test failed 5 runs of 600 on twelve threads, and none of 400 under the first overlay.
  The README's command still runs on many threads. Tests that need the tag `long` do so only in `.ci/shake` and `.ci/search -threads`, where before they did in every run of CI.
- A fixed schedule makes the verdict of one commit repeat. Nearly any change deals the schedule anew, so a rare failure can still first show on an innocent commit. It then shows every time.
- For the same reason a line of `.ci/finds` keeps a day's faults, but seldom the order that exposed the bug. A fix still needs a test of its own.
- Each release of Go needs the edits looked at again.
