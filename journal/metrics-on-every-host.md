# Metrics on every host

## The problem

Workers run the application's code, and had no port for a probe. A tractor's `/metrics` was 404. `tessel_steps_total` left both out, nothing was counted by kind, and there was no dashboard.

## Where the figures are served

| Option | Result |
| --- | --- |
| Send them to the servers with each presence | One place to scrape, but a worker that cannot reach its site shows nothing, and it still has no probe. Stalled work is already shown that way. |
| A tractor's own API | It needs the token that also lets a caller write. |
| Mutual TLS on a new port | A worker's credential names no address, and a kubelet has no certificate. |
| **A plain port, closed unless `metrics_listen` names it** | It gives only counts, and no profiles. Chosen. |

A server has the setting too. Its port belongs to the process and not to a lifetime, since the API is closed while a server waits for room on its disk, and a liveness probe there would kill it for that.

At first it took 8 connections, and left the rest waiting. Then 100 idle ones would have held a probe up for 25 s, and a kubelet would have restarted a sound server. Now a new one closes the oldest.

A test forbids a tractor to link Prometheus's library, for its memory. So a host's metrics are defined once as plain values. Servers and workers hand those to the library, and a tractor prints them in 25 lines,
which `promtool check metrics` reads in the test.

## Counts by kind

| Option | Result |
| --- | --- |
| A counter for each kind, added to at each step | Every core would write one cache line. |
| Count in the shard | It could give what is open by kind, but every replica would parse a kind out of each step, and keep a row for it. |
| **Plain sums in a turn's scratch, added to a line for each shard and kind when that is flushed** | No allocation, and no line that shards share. Chosen. |

`BenchmarkKeptCommitment` could not tell the count from noise on a busy machine (30 µs before and 26 after, each ± 70%), and the budgets of `test/cost` did not move.
They have new names, since a label on `tessel_steps_total` would have changed what existing queries give. What is open is still only known for a whole shard.

## Small faults, from a review of what the code assumes

- `tessel_requests_unsaved_total` had no series before its first count, so `rate` missed a first burst. Each of the runtime's codes now starts at 0.
- `TesselNotScraped` was silent if one site of several left Prometheus's targets. `TesselSiteGone` compares with the last day.
- `TesselSiteDown` went by `up` alone, so a worker with the label `site` would have silenced it. It now needs a server's own metric.
- `memory.max` sized the caches, but Go's collector did not know of it, and `memory.high` was not read. The lesser now sets the limit, at 90%. That was tried on made-up files, not in a real cgroup.
- A CloudEvent's source for the name `..` changed under normalising. `%2E%2E` was the first idea, but normalising decodes that first. A comma follows the name, and other names' commas are escaped.
- The table of codes paired `UNAVAILABLE` with "did not run", though gRPC gives it bare for a broken connection. The page now says so.

## Every pair

Metrics decide nothing, and are not stored. `TestEachKindIsCountedOnTheHostThatRunsIt` has a worker with no site, a failed handler, a doubt and a lost server.
`TestEveryQueryOfTheDashboardHasDataFromARealSite` has real servers, a worker and a tractor that goes offline, under a real Prometheus. TypeScript kinds are counted by the same host code.

## Next

No Grafana could be installed here, so open the dashboard in one. Guests' hosts are not counted.
