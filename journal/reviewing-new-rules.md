# A second reading of the new rules for commitments

Someone who wrote none of them read the rules for releasing again, repeats, breakers, leases, lookups, held-back uploads and the spool's spare.
Each report, check and ruling was imagined late or repeated, each host frozen, each tractor old, offline or rebooted, and each queue full.
No way to run an action twice was found, apart from the first limit below. Six other faults were, and each had a failing test before its fix.

## Found

| Fault | Missing rule | Fix |
| --- | --- | --- |
| A tractor's large backlog of messages was never uploaded if their receiver answered each. With 325 of 512 KiB, 64 steps still waited after 20 minutes. | The steps that take the replies are behind the held ones. Messages to itself were only the shortest such cycle. | Nothing is held back while the subject's inbox, or what it has parked, is over half of one sender's share. That replaces the rule for messages to itself, which lifted the limit even with an empty inbox. |
| A commitment that never ran was cancelled. A host that was cut off checked it, which closed its key, and its step that recorded the doubt was lost. The next step to record it took the key for unasked, so the late "unstarted" report released it under that key. | A check can follow a doubt that is never saved. | A key counts as perhaps closed if this host has asked about it, or if any epoch lies between the release and the present one. |
| A harmless action was cancelled after an outage. The check that follows the eighth repeat closed its key, the answer was lost, and the next repeat was refused. A restored one needed no lost answer, since it cannot get a fresh key. | A refusal after a check may be of the key. | Such a refusal leaves it in doubt until a check answers. A restored one is not checked between repeats. |
| A deduplicated on-board action stayed in doubt for good after a takeover. The server did not check it because it would be repeated, and did not repeat it because it is on-board. | Only a host that may repeat an action can rely on that. | The server checks it. |
| A tractor of the first release would cancel a restored commitment on finding its key closed, though the earlier site may have run it under a fresh one. | Its steps cannot be refused, but it can be told. | Its copy marks the commitment as reopened, which that release never cancels on evidence. The test is of what it is told; its reaction was read in that release's source. |
| The freight example failed a job when the crane turned a tractor away for a key that was closed by a question whose answer never came. | That refusal is the same proof as a closed key. | The job goes on under its next key. |

## Options that were not taken

- **Check only once the doubt is saved.** A tractor must check offline, so it would have needed the rule about epochs as well.
- **Always take a fresh key if the action has a check.** It is simpler, but every late refusal would be sent a second time.
- **Have servers check harmless on-board actions too.** The first fix did. On reading it again, a server would close the key of a restored one, and the tractor's repeat would then cancel it.

The model could not have found the second and third. It knows exactly whether a key may be closed, where a host must guess, and it lets a harmless action be cancelled for any reason.

## Left as it is

- A tractor of the first release makes no `Confirm`. If a server takes a commitment out of doubt and the tractor takes the subject before a waiting ruling is applied,
  the tractor drops the ruling and starts the action. This was read and not reproduced. Putting the move behind the ruling would not cover a takeover or a crash. It was [fixed later](rulings-for-first-tractors.md).
- A tractor's `GetOutcome` says `SAVED` for an id that a queued request had too. That is true for the caller on board, who would otherwise never get a receipt.
- An overdue check may close the key of a tractor that was taken over and is still at work. That costs the call, and cannot repeat it.
- A deduplicated action goes on under a fresh key once its own is closed. No call under the old key had an effect or can have one.
- A late refusal of a chosen key that a check has closed has the basis `REPORT`, not `KEY_CLOSED`.

## Read, with nothing found

The `Confirm` that puts rulings first, on servers and tractors. Leases that grow, through fences and takeovers. Slots and tickets, also when a handler is given up.
Reports that are salvaged from rejected steps. `tessel.Lookup`. The spool's spare under torn writes, and its salvage. `behindHeldBack`.

## Tests that had been changed

Each change to an existing test of the shard, host, edge, spool, backup, built-in kind, `tesseltest`, the root package and test/ was compared with the first release's.
One had lost an assertion, that no retry stays due once a failed handler has succeeded. It is back. The rest follow behaviour that changed on purpose, or are stricter.
