# One queue for CI

## Problem

CI took 45 minutes on 32 cores. Seven stages ran in turn, and each waited for its longest job: one played four days under the race detector with 28 cores idle,
one test ran 1,200 seeds in series, and so did the 21 short scenarios. The aim was 20 minutes, with nothing dropped. That is 38,400 core-seconds.

## Design

`test/ci` builds each package once in each way, and runs about 5,600 jobs from one queue, longest first. A job holds one core, or several of its own if it has deadlines in real time.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Cores for real processes | Each test is pinned to its own, taken from the common pool | Eight reserved cores, shared by several tests. That wastes less, but one test's `go build` can then start another's failover, and the reserve idles once they end. |
| A wide job that does not fit yet | Nothing passes it | Filling the gap with narrow jobs, which would keep it out until the end |
| Splitting long tests | By patterns of subtests' names, and one more job that skips just those patterns | A helper in each test. The last job makes the split whole whatever the names become, and no test changed. |
| Jobs of unknown cost | In the middle of the queue, and earlier if wide | Last, where one new long test would end the run alone. Listing the brief ones too would take 4,000 more lines. |
| Ending what a job leaves | A process group, and its descendants | A session, which I built first. Linux's autogroups give each session its own share of the CPU, so `nice` would have had no effect on the run. |
| The limit of a test in memory | CPU time, kept by the queue | The test's own timer, which a loop that is never preempted would starve, and which a busy machine can trip |

## Where the time goes

Measured beside other work, at a load of 100 to 400, so only CPU times mean much.

| | CPU seconds |
| --- | --- |
| Building the tests, in a fresh clone | 1,900 |
| `go test ./...` | 1,640 |
| The linters of Go, with no cache | 650 |
| The installation, with its cross builds | 540 to 860 |
| The longest test in memory, under the race detector | 311 |

Most of the rest is the race detector, which costs 8 to 10 times the CPU. In a profile of one test that was spread over its reads, writes and clocks, with nothing to switch off but checks.
Its second of sleep at each exit would have idled a core for 2,800 s, and is off where there is one thread.

Tests of real processes mostly wait, so their cost is the cores that they hold. With two cores each, 407 of 408 passed, the 21 scenarios among them.
The site that grows to twenty servers needs 3.3 cores on average, and fell 26 s behind on two. It has eight.

## The first whole run

**It missed the aim.** It took 36 minutes, the first half of them beside other work, and held 61,000 core-seconds. On an idle machine that is about 30 minutes. The estimate had been 21 to 24.

| Part | Core-seconds |
| --- | --- |
| The race detector, in memory | 24,400 |
| Real processes, with and without it | 12,700, of which 6,900 were used |
| Long tests in memory | 7,900 |
| Days | 4,900 |
| `go test ./...` | 4,300 |
| Examples | 3,500 |

Four jobs that spun account for 2,300. No order of the queue reaches 20 minutes. Fewer idle cores for real processes would give up to 5,000, and the rest must come from cheaper tests under the race detector: the recorded releases alone take 1,000.

**The disks in memory are a quarter of the race detector's part.** Pebble's `MemFS` copies a whole file at each flush, and a log's segment is written full of zeros first. In two tests of `node`, checks of whole ranges took 23 and 28% of the CPU,
and 83% of the copying was that flush. A disk that copies only what has changed would end it. Telling the detector to clear its shadow memory in place (`clear_shadow_mmap_threshold`) gave 25 s against 28, in one run.

## What failed

- Two tests of uploads spun for ever under the overlay. Their loop waited for the spool's flush without blocking, and nothing preempts it there.
- A test of the threads was racy on exactly two cores, which it had never been given.
- Two tests of the collector's tuning failed under the overlay, which takes the collector over. They run on Go's own runtime.
- A test of a known bug passed under schedule 1, so its mark failed it. Such a test must show its bug under every schedule.
- The first limit on one job's memory was half of the machine's. Two tests need 12 GB, which on a machine of 24 would have failed them.

## No test vanishes

Twice a new file had overwritten an old one and its tests. The check counts names, so that a test may move, but one of two with the same name may not go. Within half an hour it caught two removals with no reason.
It cannot see a test that keeps its name and loses its assertions.
