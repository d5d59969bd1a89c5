# A check of hosts and their links

## Problem

The [black-box runs](independent-check.md) never filled a link's queue, slowed a link, or had a subject that outweighed its host's memory.

## Runs

The code was read for what happens at those sizes. Each suspicion was then tried on fake time, most of them on whole sites in memory through the Go client.

| how | before | after |
| --- | --- | --- |
| Two messages of 1 MB to another site: 50, 100 and 200 KB/s, round trips of 0 to 300 ms, with and without TLS | In 9 of 30 runs neither had arrived after 60 s | All arrived |
| 120 steps of 1.9 MB at once on a worker, over 100 MB/s | 6 answered in 12 s, for 1,145 MiB sent | All in 2.3 s, for 217 MiB |
| 220 requests of 1 MB at once from four clients to that worker | None answered in 10 s, for 1,831 MiB sent | All in 2.3 s, for 319 MiB |
| 16 loads of 16 MiB, 5 ms apart, between two routers | 7 answered in 10 s | All |
| One request of 1 MB to a worker, over 100 KB/s | | It ran once, and its caller heard `unknown`. The [limits](../docs/reference/limits.md#a-site) now say so. |

After the fixes, one run used three servers and two workers as real processes, with `cache_mib` at 16. Four subjects, one with 9 MiB of state, each opened 8,000 commitments
with deadlines, half of them with keys, and set 960 timers. Each outcome sent a message. Meanwhile a worker was killed four times and frozen four times, and the subjects were asked to move eight times.
Every action ran once and was fulfilled, and the counts of timers and messages were exact. The 220 large requests were then all saved.

## Faults

Each has a test that fails without its fix.

1. **With TLS, a large frame could never cross a slow link.** The detector counted bytes above TLS, which holds them back until it has a record of 16 KiB.
   That passed for silence, the link was replaced, and the frame began again. It now counts them below TLS.
2. **"I do not hear you" outlived its truth.** The heartbeat that withdraws it can wait behind a large frame, and the receiver then dropped a link that worked.
   With a long round trip every new link begins so. The word now lapses after 100 ms, and an end that is still deaf repeats it.
3. **A link whose queue had overflowed did not recover.** A loss makes both ends repeat all that is unanswered, and the repeats caused the next loss.
   Commands, forwarded requests and the answers to both now stop short of a full queue. A command that finds no room waits its turn, and those before it are not sent again.
4. **A commitment in doubt was never checked if its subject did not fit in memory.** The subject left during the 250 ms before its first check, and each load began that wait anew.
5. **`runtime.Goexit` in a performer left its commitment open, and in a check ended the checking.** In an `apply` during a restore it ended the process.
6. **A server could be called safe to stop on what an earlier drain had found,** if a slow pass over its subjects outlasted an undrain and the next drain.
7. **Messages to a site that had died held up all the others of their shard,** and claims of keys, since they filled one shared budget. Each site now has its own.

## Not reached

A relay decrypts whole records before it passes them on, so fault 1 may remain for a relayed link with a slow leg. A direct link replaces one as soon as it can.
By the code, subjects that message each other in a cycle stop once their inboxes and outboxes are all full. Only dropping a message could end that, so it is a stated limit. It was not tried.
