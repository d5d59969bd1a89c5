# Version 7 beside its aims

**Question.** Version 7 began with aims for time away, for the fleet's scenarios, and for cost and scale. Which does it meet, and how far is it from version 6?

**Most are missed.** Version 7 meets those for kills, for nine freezes in ten, for the storm's sync in one run, for the drain and the long journal, and for a starved site. It keeps 1.8 times version 6's commitments, where the aim was 2.4.
It is worse than version 6 in needless failovers and in memory.

## The runs

Commit b9677d7c and version 6 (79a66c72) ran three times each, in turn, alone on a virtual machine with 32 AMD EPYC cores and one disk. [The manual](../docs/reference/performance.md#main-figures) has the commands and each run.
Version 6's `bench/failover` was given version 7's `site.go`, so that its faults also come at random moments. Rates are the median run, and faults are pooled. A row that names no other commit is of these runs.

- No answer was wrong. No request failed, except in version 6's three runs at 250,000 a second, which lost 244,000, 310,000 and 541,000 of 6.7 million. The errors that were shown were the client's refusals.
- The aims ask for holds of 40 s and for 30 kills. Only plain commitments were held that long. The other peaks had 10 or 15 s, which leaves out some sealing, and there were 18 kills.
- The host withheld 1.9 and 0.3 cores in version 7's third runs of steps and of commitments, 0.2 and 0.3 in version 6's first two by HTTP, and 3.6 in its third at 250,000. It withheld under 0.1 in all others.
  Version 7's third runs with keys and by HTTP were about a fifth slower with none withheld, and that was not traced.
- Kills left 3, 3 and 2 commitments in doubt that had never started, and 7, 3 and 2 on version 6. Freezes left none.
- In two of version 7's runs of freezes, a request waited 170 and 174 ms at a time that is charged to no fault. Version 6 had 215, 350 and 217.
- [Keeping standbys current](a-failover-at-the-peak.md#what-it-costs) may have cost the peak of commitments 6%. That was not timed here. Commit d327057a kept 158,000 on another such machine, but 2.0 times version 6's best run there.

## Time away

| | Version 7 | Version 6 | The aim | |
| --- | --- | --- | --- | --- |
| A freeze: the median of 30, ms | 51 | 98 | 45 | **Missed** |
| Nine in ten | 60 | 151 | 70 | Met |
| A kill every 5 s: the median of 18; the worst, ms | 54; 90 | 93; 175 | 60; 110 | Met |
| Until the next action after those kills: the median; the worst, ms | 52; 136 | 234; 379 | 130 | Met in the median, and by all but the worst |
| Three freezes 5 s apart at 205,000 a second: each run's first; its longest wait, s | 0.21, 0.10, 0.12; 5.0, 0.84, 1.2 | 17 in each | None was set. | It fell behind in one run of three. |
| At 250,000 | 0.25, 0.27, 0.15; 8.1, 9.4, 8.1 | 23, 23, 31 | None was set. | It fell behind from the second freeze in all three. |
| Needless failovers of a calm, busy site of 20 [apart](a-terminal-apart.md#needless-failovers), at 8d4c6591 | 89 and 86 in 30 minutes | 43 | Two an hour | **Missed, and worse than version 6** |
| One of 20 [apart](a-terminal-apart.md#faults-beside-version-6) loses power, at 8b52b9f2, ms | 186, 186, 513 | 154, 174 | 70 | **Missed** |
| A rack does | 171, 270 | 402, 451 | 150 | **Missed** |
| A rack freezes | 142, 202, 230 | 201, 327, 500 | 150 | **Missed** |
| All lose power: from their start until a busy client is calm, s | 8.5 | 7.4 | 2.5 | **Missed** |

The machines of those last five rows stalled all the time. Version 6's run of the last four failed its check, very probably by the script's fault, so its figures are only a guide.

## The fleet

| | Version 7 | Version 6 | The aim | |
| --- | --- | --- | --- | --- |
| The storm's sync, in one run of each, s | 40.9 | 98.4 | 45 | Met in this run. [One at d327057a](where-the-time-goes.md#the-fleet) took 51. |
| Its bystanders' p99, ms | 50.6 | 134 | 50 | **Missed**. That other run had 76. |
| Bystanders' p99 in the drain; in the long journal, [once each](where-the-time-goes.md#the-fleet) at d327057a, ms | 41; 41 | 346; 135, on a slower machine | 100 | Met |
| The peak's p99, once at d327057a, ms | 20 | 42, on another machine | 18 | **Missed** |
| Its servers' CPU an event, µs | 292 | 317, likewise | 220 | **Missed** |
| The p99 of one of those sites, with cores to spare, ms | Not measured | 13, on another day | 10 | Unknown |
| A terminal [apart](a-terminal-apart.md#the-storm-and-the-drain), at about 50f81884: bystanders' p99 over the calm p99, in its storm; its drain | 1.9; 0.7 | Not measured | 2 | Not shown: stalls raised the calm p99 to 61 and 124 ms. |
| That terminal with ten times its events and subjects | Every promise held, and all synced in 250 s. | Not measured | Every promise, and five minutes | Met, but **missed** with ten times the calls to offline tractors too |

The two storms ran one after the other on a second such machine, and every promise held in both. There was no time for three runs of each. The host withheld 0.1 cores from version 7, and none from version 6.
The six sites' worst 5 s had a p99 of 106, 79, 43, 41, 40 and 42 ms, against 357, 109, 125, 160, 154 and 249. An event took 218 µs of the servers' CPU, against 223.
The generator was late by 13 and 20 ms at its p99, which the waits include. Callers of offline tractors were answered within 669 ms, against 284, where the limit is 1 s.

## Cost and scale

| | Version 7 | Version 6 | The aim | |
| --- | --- | --- | --- | --- |
| Commitments a second | 160,000 | 87,800 | 2.4 times | **Missed**, at 1.8 |
| With chosen keys | 89,900 | 51,400 | 2.4 times | **Missed**, at 1.7 |
| By HTTP, with keys | 58,500 | 36,600 | 2 times | **Missed**, at 1.6 |
| Plain steps | 388,000 | 341,000 | 1.5 times | **Missed**, at 1.1 |
| The p99 at the peak of commitments; of steps, ms | 432; 121 | 692; 387 | 250; 100 | **Missed** |
| One caller's median wait, ms | 0.83 | 1.20 | 0.8 | **Missed** |
| Each server's commitments on 20 [apart](a-terminal-apart.md#the-peak-beside-version-6) over that on three, at 8b52b9f2 | 0.52, 0.40 | 0.46, 0.45 | 0.8 | **Missed**, on machines that stalled |
| The p99 at 70% of that peak, ms | 241 | 208, 214 | 100 | **Missed** |
| [Starved and overloaded](a-starved-site.md): from the load's end until calm, twice at 7c88f4b3, s | 0, 0 | 20 to 30, on another day | 3 | Met |

The further aim was twice a PostgreSQL outbox's commitments. That was not measured again. Beside [its earlier runs](peer-benchmark.md#the-outbox), version 7 keeps 0.77 of them, and 0.49 with keys: **missed**.

## What was not to get worse

| | Result |
| --- | --- |
| A tractor's memory | **[Worse](tractor-memory.md#version-7-beside-version-6):** 38 to 40 MiB at its peak, against 32 to 34. Four of those six were not traced. |
| A server's peak memory under commitments | **Worse:** 1.6 to 1.7 GB, against 1.3 to 1.4, at 1.8 times the rate |
| Flat costs with age, overload, slow servers, the restore of 10 million entries, and rooms | Not measured beside version 6 |
| Time away with TLS, 100,000 open commitments, states of 1 MiB and a cold cache | Not measured again. [Single runs](a-failover-after-another.md#beside-version-6) from before d327057a were about level or better, but for the large states, whose fix has had no clean run at full size. |
