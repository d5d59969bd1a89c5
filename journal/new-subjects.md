# New subjects

Every real job is a new subject, and `tessel bench` made them all before it measured. In a scenario that sends 6,000 requests of 3 KiB a second to 20,000 new subjects
on five servers, version 4 once had a p99 of 0.8 s, and of 3.6 s when 5% were repeated. The limit is 100 ms.

`tessel bench --new` now has each request create its subject. All figures here are from four cores of a virtual machine of 32 that was busy with other work,
so CPU means more than waits.

## The stall

No wait was found that only new subjects have. Stalls of that size came only when the cores ran short, and the burst costs about 500 µs a request, or three cores.
The first runs' machine was not measured again, so this is the likely cause, and not a proven one.

| The scenario's worst p99, ms | Version 4 | Before the changes below | After |
| --- | --- | --- | --- |
| The machine at its quietest | 36 | 21 | |
| With 12 threads for each server | 267 | 100 | |
| On two cores | 171 | 3,741 | |
| Load average about 200, in turn | 409, 1,938, 95 | 1,602, 191, 1,418 | 77, 74, 851 |
| The servers' CPU an event in those runs, µs | 187, 186, 170 | 190, 187, 192 | 165, 172, 181 |
| Load average about 280 | | | 2,382, 5,167, 202 |
| The same, in turn, with subjects that exist already | | | 1,418, 250, 64 |

"After" also has other changes of the same hour. In most of version 5's runs that took over 0.8 s, a starved server was fenced. None was in version 4's.
With one server paused for 300 ms, version 4 had a p99 of 73 ms and version 5 of 604, in one run each while the load average rose to 100. Neither was traced.

On a machine of 32 cores that ran nothing else, version 5 later passed with a worst p99 of 14 ms, and fenced nobody. That is one run.

Wrong guesses:
- Trials of repeated requests on a young host. Version 4 saves a note for each, and passes all the same when it has its cores.
- Huge pages. The first touch of 2 MiB took 0.07 ms at some times and 5 ms at others, so a heap that grows is costly here, and clearing memory is 12% of the profile.
  But small pages took 1.1 ms, and with `GODEBUG=disablethp=1` 15,000 new subjects a second cost 139 and 144 µs, against 140 and 135.

## What a new subject costs

At 6,000 a second, the three servers spent 378 µs on a new subject, and 166 on a step of one that exists. At the peak they spent 101 µs:
30% in applying, 17% in the load, 13% in turns, 11% in placing, and 5% in following it as a standby.

The leader searched its disk for the missing head three times: to place the subject, to load it, and to apply its first step. A chosen request id made that four.
The load also looked for its forms, and each miss of the machine's cache cost a panic.

| `--new --concurrency 4096 --server-cores 1`, in turn | CPU, µs | Thousands a second |
| --- | --- | --- |
| Before | 97, 111, 101 | 18.0, 17.9, 17.1 |
| Placing leaves the absence in the machine's cache, and a miss does not panic | 81, 108, 92 | 18.4, 20.5, 20.8 |
| The goroutines that place subjects also stay, with their stacks | 95, 82, 80 | 21.0, 22.4, 25.6 |

The first took the load from 17% of the profile to 9%. A missing head also gets no room for chunks now, which was 5% of all bytes allocated, and was not timed by itself.

Not built:
- Looking on the disk first, so that placing never waits for the applier. A takeover would then read a cold disk for subjects that the machine has in memory.
- Making the first state without an errand, about 4%. A kind's `New` is the user's code, and may hang or end its goroutine.
- No standby until a subject's second step, 5%. A job with one step and an open commitment is just what a successor must have.

What is left is that a new subject travels alone, through a lookup, a load and an errand, where others go in batches. Each follower also searches its disk once.

## Messages and timers

At 4,000 steps a second that each send messages or set a timer, both profiles are flat. Applying is 25 to 30%, and Raft's loop 14 to 16%. The largest parts that are their own:

| Part | Messages | Timers |
| --- | --- | --- |
| Taking delivered parcels off their queue | 7% | |
| Firing what is due | | 5% |
| The host's read of the inbox | 5% | 5% |
| Putting a message in the inbox | 5% | |

An inbox whose items span up to eight sequences is now read by lookups, since a scan puts every subject's recent items in order and searches the disk too.
`BenchmarkATimerIsSetFiredReadAndTaken` went from 43, 37 and 44 µs of CPU to 40, 36 and 42, and from 175 allocations to 157. That is too little to show in a whole site.
A message is four commands in two logs, and one trip for each pair of subjects. Only carrying many queues in one command, as [claims](claims-in-batches.md) are, would change that much.
