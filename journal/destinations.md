# Destinations, and one executor

## Problem

One action often serves many cranes, and a host had one breaker for it. To find a sound crane behind a dead one, it cut payloads at their commas and gave the next probe to one that looked different.
Twenty files here are about that mechanism. Seven tests of it were expected to fail: with two dead cranes, or one that was slow to fail, a sound one waited up to a minute for each commitment before it.
[Rounds](bugs/rounds-flooded-a-failing-target.md) had cured some, and sent 10,500 calls into an outage that had cost 18. A whole outage and a dead crane look alike until the sound one is found, so no guess can do both.

The queues, slots and breakers were also methods of a subject's incarnation, in six files.

## Choices

The application names the destination. Package `host/executor` has a queue, a breaker, a wait and a [limit](calls-at-once.md) for each. All seven tests now pass, five of them by naming their cranes.
The options in the last column were reasoned about, and not built.

| Question | Chosen | Otherwise |
| --- | --- | --- |
| A destination's scope | One action, on one host | One for all actions would suit a crane with two, but their timeouts and paces differ. One for the site needs agreement before each call. |
| What waits | Subjects, which join when a commitment is due. Within a subject, one that failed goes behind all that were opened before then. | A heap of commitments would copy what the subjects hold, and need word of each cancel and move. |
| When a slot is free | As the call ends | In the subject's next turn, as before. With 4 slots in place of 1,024, one hung handler would stop a destination for 30 s. |
| A release that is not saved in 0.1 to 0.2 s | Stops counting against the limit | A shard with no leader would hold all 4 slots. |
| A subject's 256 calls | For each destination | One that hangs would take them all. |
| An action's file descriptors | A destination leaves as many free as it uses, and a quarter is kept for first calls | Even shares need the number of destinations in advance. |
| More than 4,096 destinations at work | The rest share the unnamed one | A refusal would fail a sound request for what other subjects owe. |

## Commitments that fail by their own fault

This matters more now that [400 is tried again](a-proxys-refusals.md). Two plain rules replace the two lines, the wary window and the memory of recent successes:

- Only a commitment's first failure counts toward opening the breaker. After that its own back-off spaces it.
- Every other probe goes to the commitment that has failed least, and of those the newest. The rest go in turn, so none waits without bound.

Strict alternation failed `TestCommitmentsThatAlwaysFailDoNotHoldUpTheRest`: a new commitment could wait for two probes, a minute, where the test allows one. So the first untried one takes the next probe in any case.

Three strikes were also too few for a target that refuses a share of the payloads. With half of 50 a second refused, on real processes, the sound ones waited 22 s at the median.
So a run of refusals that a success ends now allows twice as many more, up to 64, for a minute. Calls that end in doubt get no such patience.
Their median is now 0.02 s. With four in five refused from the first call on, every probe can fail, and that still looks like an outage.

**Cost.** Payloads that differ no longer help commitments that name no destination. A batch of bad ones opens the breaker every few calls until each has been tried once, and sound ones behind it wait for probes meanwhile.
That test now warms its target up first, since a cold host no longer tries 200 at once.

## What is shown

An open breaker was all that a host reported, so one refused commitment among sound ones showed nowhere. The executor now follows each commitment that fails, and reports five sorts of trouble.
A run of cancellations stays for ten minutes, since a thousand can be over between two scrapes. Metrics have no label for the destination, since applications make those up.

The reason is saved on the commitment with its hand-back. Asking the holder at each read would have needed no new field, but a listing would then ask every host, and a move would lose the reason.
A failed check changes no phase, so it is saved as a `setback`, from the third on and only when the reason changes. Ten minutes of failing checks cost one entry.

## A tractor's `Retry-After`

A tractor keeps a release whose call was put off, so no step had the wait, and a takeover forgot it.

| Option | |
| --- | --- |
| Hand the release back, with its time | The action could not start if the link went during the wait. Putting a call off until the tractor arrives is what kept releases are for. |
| Hand it back and release it again, with the time | The same, between the two saves. |
| A `setback` with the time, which leaves the release | Chosen. It costs a step for each wait of over a second, while linked. |

A tractor's releases are saved ahead, so at first its open breaker held none of them back: a hung target got the other 94 of 100 as the first three timed out. Each call now asks the breaker anew, and 11 were in doubt.

A wait that is heard offline is saved when the link is back. A takeover before that cannot know of it.

The limit on calls at once then made a tractor's burst wait released, and a power cut put 73 of 100 in doubt that were never sent. With no limit on board, a weak or hung target would doubt them in its place.
With releases only for free slots, as on a server, a second job for a busy crane could not start once the link had gone. So 16 may wait released for room, and the rest wait unreleased.

A tractor also asked the site for its last word on a release only after the target's wait, and so could not start it if the link went meanwhile. It now asks first.
`edge.TestAnActionThatWasInDoubtStartsOfflineAfterItsTargetsWait` fails without that.

## Cost for a quick target

`tessel bench --local --subjects 20000 --duration 6s`, with servers and load on four cores of a machine whose load average was 70 to 100, in turns with version 4. So only large differences mean anything.

| | Version 4 | With the executor, and the other changes since |
| --- | --- | --- |
| In the process, 4,096 in flight: thousands a second | 34, 35, 36 | 32, 31, 32 |
| µs each | 106, 101, 95 | 113, 114, 113 |
| By HTTP: thousands a second | 16, 13, 14 | 16, 17, 15 |
| µs each | 181, 220, 201 | 179, 166, 189 |
| One caller's median wait by HTTP, in ms | 2.6, 2.5 | 2.9, 2.4 |
| A server is killed at 3,000 a second: the latest start in eight runs, in ms | 144 to 469 | 135 to 508, and once 1,704 with slow saves throughout |

The first row is 10% lower. Against the commit before the executor it was 30, 31 and 34 to 29, 35 and 26, which tells nothing apart. In a profile the executor's goroutines, with the action itself, are 2.8% of a server's CPU, and taking slots 1%.
On an idle machine of 32 cores the row was 97, 97 and 79 to 101, 102 and 104. The cause was not found.
