# Tests that fail by chance

## Problem

Twice a whole run of `.ci/run` failed on one test that had passed every time before. With 765 tests, most of which run three times, a rate of 1 in 150 for
a single test is enough. Running the whole once more says little, so each test was repeated by itself.

## What was run

About 319,000 runs, at 1, 2, 8 and 32 threads, and 187,000 of them with Go's randomised scheduler. The cheap tests got most: the median test of `client` ran 1,017 times,
of `consensus` 355, of `node` 65 and of `test` 38. The black-box check ran 20 times, and each fuzz test for 200 s.

## What failed

| Failure | Rate | Cause | Change |
| --- | --- | --- | --- |
| `client.TestWhatTheCallerHears`, `client.TestSeveralSites` | 2 in 300 each | The product. Jitter put a retry just before the deadline, which cut it off. The caller heard unknown of a request that had only been refused. | No retry starts in the last 10 ms, unless an attempt may already have run. Two tests sweep the deadline in steps shorter than a round trip, and failed every time without that. |
| The black-box check | 1 in 20 | The product. An offline tractor said `REJECTED` of a request that it had since forwarded and seen saved. | It says so only if the site lacks the request. |
| `TestConsoleWithAWholeFleetsSubjects` | 1 in 7, on an overloaded machine | The test took it that one server still held a page of subjects. It held five, which fits a failover. | It asks which server does. |
| The collector's test | When repeated | A collection under way counted garbage as live. | It measures at rest. |
| Seven property tests | Not seen | Each run drew a new seed. | `internal/platform/proptest` fixes it, so CI no longer tries new cases. |
| `.ci/fuzz` | With planted faults | It passed an input that hangs, since Go needs 10 s to notice and it gave 8. It failed on a slow start. | Each test has 16 s from when it starts fuzzing. |

## Wrong guesses

- I took fake time to make a test repeatable. It removes the machine's load, but not the product's own jitter, nor the order of goroutines.
- The first correction of the black-box rule for `REJECTED` let any later refusal excuse a false verdict. A second reading caught that, and a test now pins five cases.

## Why 10 ms

The room could follow the last attempt's round trip. But that time includes waiting for a link, which can be seconds, and the client reads no clock for each attempt.
A fixed room covers a site's network. From further away the answer can still be unknown, which is true but less useful.

## Later changes to the script

A reading of the script found three more ways to fail by chance. No rates were measured. The README's command ran beside the benchmarks' tests, which start real sites; it now runs alone.
The tests of the command, the built-in caller, children, S3 and the public hosts use real sockets or processes, and ran beside the sweeps that take every core; they now run with the other real ones.
And the script stopped at the first stage that failed, so a failure in a later one was met only a whole run afterwards. It now goes on, and lists them all at its end.

## What is left

The dear tests ran too few times to rule out a rate of a few percent.
