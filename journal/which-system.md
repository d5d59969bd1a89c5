# Which system a call went to

**The problem.** A system that never saw a key calls it closed, and carries out a repeat. Four fixes had guessed a system's identity from URLs and from which hosts shared them.
Two tests still repeated a lift: a performer that called another system after a deploy, and a new server among hosts that each had a URL of their own. A `check_url` that was added later was believed, and a tractor's address was never compared with a server's.

**The rule.** A release records the system's declared id, and a hash of its address. With an id, only a host that declares the same one may believe `closed` or repeat. Without one, only a host with exactly that address may.
With neither, only the process that made the call may. The guesses are gone: the file `targets`, the addresses that servers had left, and the exception for tractors.

| Question | Options | Chosen |
| --- | --- | --- |
| A performer that declares nothing | Refuse it in `Bind`; trust the same build; learn the address from its requests; trust the same process | The last, with a warning at the start. Refusing stops programs that never have a doubt. The same build reads another URL from its environment. An address is known only after the release is saved, which is too late for a crash. |
| An id in settings that were copied | Take the operator's word; demand the id in a check's answer; demand it before any request | The last. My first design had only the second, and failed on paper: a host with the old id and a new URL makes the call, and a host with the old URL then hears a true `closed` from the old system. |
| How to ask | A check of a made-up key; `OPTIONS` | `OPTIONS` to the very URL, since `url` and `check_url` can differ in whom they reach, and a deduplicated target may have no check. |
| How often | Once for each process; before each call; unless stated within a second | The last. It needs no word on whether a call is a repeat, and a busy target is never asked. |
| Another system's `done` | Believe it always; never | Only if one of the two has no id. A staging system may have the same chosen key. |
| Loopback | As any address; with the machine's name | With the name. A tractor's 127.0.0.1 is its own controller, and a server with copied settings is not. |

A commitment with a chosen key, or a long one, also records the system when it is opened. A restore can lose its release, and a check can still cancel it.

**Lookups** believe `closed` only if each commitment with that key calls the lookup's system. They read those after the answer, from every shard, since no index leads from a sealed key to its holder. My first version took a deduplicated system's `closed` at any age, from a lookup and for a commitment whose release a restore had lost. Both now go by the window too.
A key that nobody has claimed yet is closed only where it was asked about.

**Repeats end.** A deduplicated action must declare how long its system remembers keys, and its first release records a lower bound of the time. Repeats, and belief in `closed`, end at half of the window, by an upper bound. Half needs no second setting for timeouts and clocks. There is no default: any would be a guess at another's table.

**An unfinished upgrade.** At first a release of format 6 recorded nothing of a performer. A seeded day finished its upgrade during a doubt, which then stayed for good. Such a release now has a hash of the id or address in the half of `sent_to` that is for checks, as an odd number, which a server of version 6 takes for a tractor's and passes over. A tractor's performer writes [an even one](bugs/a-tractor-that-went-back-kept-its-doubt.md).

**Cost.** A commitment grew from 288 to 312 bytes in memory, which is the size class of 320. Putting the id's hash into `sent_to` would have spared 16 of them, but would show an operator no name, and the time would not have fitted anyway.
Version 6 kept no released commitment of a target in memory, since `unwrittenRecord.copyFrom` lacked `sent_to`. It has all four fields now, and a test says so.
Three alternating runs of `tessel bench --local --action process --concurrency 1024 --subjects 20000`, with everything on three cores of a busy machine, took 124, 112 and 106 µs of CPU for a commitment before, and 112, 104 and 105 after.
That shows no loss, and is too noisy to show a gain. Chosen keys and HTTP were not timed.

| Beside | Test, or why none |
| --- | --- |
| A failover or restart | `node.TestAfterARestartOnlyThePerformersOwnSystemClosesItsKey`, `node.TestASystemThatHasForgottenAKeyGetsNoRepeatAndClosesNothing` |
| A move | `node.TestANewServerWithAnotherSystemRepeatsNoCallWhereEachHasItsOwnURL` |
| A tractor | The same code as a server's; `kind.TestALoopbackAddressIsAnotherSystemOnEachMachine` |
| A restore or an abandonment | The tests of `backup` and the seeded days, with one system. None changes the system across a loss. |
| Another site | `membership.TestAGuestWhosePerformerCallsAnotherSystemTakesOnlyOtherKinds` |
| An unfinished upgrade | `node.TestADoubtThatOutlastsTheFinishIsEndedAtItsOwnSystem`, `kind.TestATargetKnowsTheAddressThatVersion6Recorded` |
| TypeScript | The SDK's `system.test.ts`. Its host is the same. |
| Retiring, parked handlers, a full inbox, sealed history | A settled commitment needs no system. A lookup that cannot read a sealed one waits. |
