# The record of version 7

## Problem

Version 7 rebuilt the host, the shard's records, keyed commitments, the log's flush, tractors' request ids and the failure detector, all at once. Their own tests share their authors' assumptions.
So a model that wrote none of them recorded what clients sent and got while real processes failed, and checked that against [the promises](../docs/reference/promises.md).

## Method

The rig is that which judged version 6, and is not in this repository. It runs servers, workers and tractors behind proxies, with a crane that logs each call and an operator who rules truthfully from that log.
A run has about a minute of uneven load and faults, with a fresh seed. The runs followed the main branch as it changed, on cores that were shared with much else, so most were starved at times.

| Runs | Requests | Entries | Commitments | Reads | Faults | Finds |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 1,474,430 | 2,517,206 | 671,505 | 1,010,822 | 3,240 | 4 |

77 runs passed, 4 of them only once the checker had been corrected as below. 6 showed the finds. The last were of "Give a host of version 6 the verdicts on its keys" and just after, so **later fixes, of which keys have two, still need a record**.

The faults were kills of one server and of all, freezes, cuts, moves, takeovers and drains; old, empty and damaged disks; a spoiled end of the log after a kill of all; the same on tractors;
restores from continuous backups and single ones; abandonments that lose steps; lost rooms; and rolls from version 6 forward, back and forward.

## Finds

| Find | Seen | Outcome |
| --- | --- | --- |
| **A wrong answer.** After a failover, a release that still awaited its key showed as in doubt, and took a ruling. A rival had used the key, so the operator found it done at the crane, and fulfilled a commitment that never ran. | Three times, in two runs | Fixed by "Put off a ruling on an early release until its key is decided". The 7 runs on keys since then passed. |
| **A stall.** After `upgrade finish`, each verdict on a key had a field of version 7, so a tractor of version 6 was given none, and its keyed commitments waited for ever. | In four upgrades, one of them calm | Fixed by "Give a host of version 6 the verdicts on its keys". A calm and a rough upgrade then passed. |
| A `not-started` ruling that is given to the API of a tractor of version 6 is recorded as a plain cancel. | Once | That program drops the field, and cannot be changed. [The guide](../docs/jobs.md#an-action-never-started) now says to give it to a server. |
| A second restore asked for `--backup` when the replaced site's last backup had been taken by hand. | Once, in a run that was stopped unjudged | Fixed by "Let a replaced site's last backup be of any kind". |

No run lost a confirmed step or repeated an action outside the promises' limits.

## What changed in the checker

It is stricter in four ways. After a loss, an undated retry that runs again, or a key that is granted again, is now a failure. A commitment that loses its key needs a rival that had not freed it.
A restore must have all up to the time that it states. Listings by label and due time must match the journals.

It allows more only where the manual now does:

- A keyed commitment may have one release, in its opening entry, without its key. No call may come of that.
- An abandonment may withdraw a cancel that its cut-off survivor wrote. The subject's handlers hear no more of it unless the work was done.
- A `not-started` ruling may be overtaken by a repeat, if the journal records that.
- After an upgrade, the operator rules on doubts about calls of version 6, which no system can close.

Three of its older exceptions had missed a case: a deduplicated repeat that is put off returns to its doubt, a tractor that restarts on an old disk may begin an epoch that is never saved, and such a tractor may start a harmless offline action again.

## Runs that did not pass, and were no find

| Runs | Why |
| --- | --- |
| 7 | The checker or its operator did not know one of the above, or that a lookup needs a date after a loss. Two of them broke a rule that I had added wrongly, that each called key has an entry that grants it. |
| 4 | The machine's disk filled. The sites refused writes as `disk_full`, and the runs ran out of patience. |
| 2 | Kills from outside were blamed on a performer or a handler, which then [rested](../docs/reference/kinds.md#when-a-handler-fails) for longer than the rig waits. One came back after 104 s, and the other was not seen to. |
| 1 | A request ran 0.6 s after a lookup had denied it. It had been 5 s on a Go client's stream to an overloaded server, while later ones for its subject ran, so I take it to have been "on its way". |
| 1 | After an abandonment, a deduplicated call of the sole survivor stayed in doubt, as [`remembers_keys`](../docs/reference/configuration.md#targets) says. The operator now rules on those. |
| 2 | Unknown. My script for judging kept records again read an exit code that was always 0, and deleted them unread. They were an upgrade and a run on tractors, on the first build with keys in two entries. |

Runs that the rig itself spoiled, by a taken port, a bad setting or labels that the build did not have yet, are not counted.

## A second record

This one was of "Say in the architecture what a busy shard does", which had sealing from memory, stops and questions, and the restart rule redone in place. The rig uses no stop or question. Its cores were starved throughout.

| Runs | Requests | Entries | Commitments | Reads | Faults | Finds |
| --- | --- | --- | --- | --- | --- | --- |
| 34 | 511,222 | 835,066 | 213,363 | 352,700 | 1,232 | 1 |

27 passed. The checker was not changed for the other seven:

| Runs | Why |
| --- | --- |
| 1 | **A find.** The site [waited for an operator](bugs/a-copy-that-rejoined-was-lost-again.md) that it did not need. |
| 3 | Eight requests ran up to 1.4 s after a lookup had denied them. In the three that I read, a Go client had given the request up unanswered, during or just after kills. The manual allows 10 s "on its way", and the checker one. |
| 1 | An abandonment withdrew cancels that were saved 80 ms before two servers were killed. [The failure model](../docs/failure-model.md) has that case, and the checker looks back only a second from the abandonment's start. |
| 1 | A note of an overtaken ruling waited in the inbox of a tractor of version 6, which is given no newer item. |
| 1 | Kills from outside rested a performer for longer than the rig waits. |

After that fix, 13 more runs had one failure. A backup was cut while a tractor was docked, and the rig's operator did not undock it again after the restore, so its on-board work waited.

## A third record

The rig was adapted again, and now also has questions, stops, labels, due times and expiry. The runs followed the main branch to shortly after "List open commitments however many later entries have expired", on cores that were starved throughout.

| Runs | Requests | Entries | Commitments | Questions | Stops | Reads | Faults | Finds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 71 | 731,244 | 1,392,158 | 268,247 | 72,592 | 7,155 | 831,953 | 2,065 | 3 |

49 passed as they ran. No run lost a confirmed step or repeated an action outside the promises' limits, and no question ended twice.

| Find | Outcome |
| --- | --- |
| **A wrong answer.** A listing of all states [left out open commitments](bugs/a-listing-left-out-open-work-whose-opening-had-expired.md) whose openings had expired. | Fixed |
| **A subject that stopped for good.** A report on [a rejected step's commitment](bugs/a-rejected-steps-commitment-was-called-expired.md) could not be taken once the entry at its position had expired. | Fixed |
| A `WORKING` that still waited [was not called pending](bugs/a-report-that-still-waited-was-not-called-pending.md). | Open, and a known issue. The checker now only notes that case. |

| What is new | How it is judged |
| --- | --- |
| Questions | They are answered at once or later, refused, withdrawn, parked and discarded, among tractors and subjects that retire. Each handler records what it heard, and each reply is unique to its step. A question must end once, and a reply must reach one handler. |
| Stops | A fifth of the long work that is not repeated ends only when it is stopped, and the crane fails three stops in ten. So a stop that is not sent, or not sent again, leaves work at the end. |
| Labels and due times | Each description and listing must match the journal, and a listing must have each subject that matched throughout. |
| Expiry | 13 runs had a period of 25 s. A scribe copies each journal first, and every other rule judges that copy. No entry may go early or come back, and each beginning must be the sum of its entries. |

Each new rule noticed a fault that was forged for it. The 22 runs that did not pass:

| Runs | Why |
| --- | --- |
| 3 | The finds. |
| 10 | The checker lacked a case that the manual states: a withdrawn cancel, after which no overdue handler runs either; a report on a call that started offline, or its repeat from an old disk; a discarded return; the Go client's refusal of an undated id; and a step that is rejected after an abandonment, whose commitments are not listed. |
| 5 | The rig's operator did not follow the manual. It gave a lookup no date after a loss, retried a possible repeat unread, started two servers on folders that were known for copies, and twice did not abandon again after a kill of the sole survivor. |
| 3 | The rig misread a beginning's encoding, and expected a retired subject's labels to outlast its entries. |
| 1 | In a calm upgrade, a server was suspected 40 ms after its `SIGTERM`, and 7 calls fell in doubt. Six servers shared two cores at a load of 90, and their logs have 28 suspicions. Two of those came with a `SIGTERM`, which is more than chance: a stop's burst of work may silence a starved server. Two later calm upgrades passed. |

## The last record

It was made after the last change to the product, at e54c8a6f: 22 runs, with 253,534 requests, 102,763 commitments, 31,377 questions, 3,496 stops and 641 faults. Nothing was lost or repeated.
19 passed. The checker was not changed for the other three, which had these four cases:

| Case | Why |
| --- | --- |
| A dated request was refused as `needs_date`, where `superseded` was due. | Its date was the very millisecond of an abandonment. Go clients of version 6 give that date unmarked, so it counts as none. Both answers say that it may have run, but the advice to add a date is wrong. It was left. |
| A request that was first sent after an abandonment was `superseded`. | Its tractor had not heard of the abandonment, and its step was rejected. `mayHaveLost` dates such a request before the loss on purpose. |
| A tractor answered `needs_date` to the undated retry of a saved request. | The site had saved it during a takeover, so the tractor did not know the id. A lookup gave its receipt. |
| A parked message was left at the end. | Its handler failed 18 times in about a second, so its next try was ten minutes off. By the rig's code, its operator retries a subject once for each item that is parked there. |

The first was confirmed by the servers' logs, and the others by reading. The scripts of all 235 earlier finds were right on that commit, each at its first run.

## Not tried

Unflushed writes that a power cut loses, which only the seeded days have; wrong clocks; clones; revocations and lesser roles; TypeScript; `message discard`; named key homes; and loads high enough to pack proposals.
The third record also lacks restores from continuous backups, a spoiled end of the log and the ruling `not-started`, which the first had, and expiry together with a restore or an upgrade. After a loss it judges only that a question ends once, and no stop or label.
