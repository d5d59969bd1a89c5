# A ruling took a rival's work

**The bug.** With [keys in two entries](../keys-in-two-entries.md), a crash can put a commitment in doubt before its claim is decided. Until then every doubt had held its key.
If a rival had used the key, an operator who looked it up found it done, and ruled the loser fulfilled. Or the denial came first and the accepted ruling was dropped. A record of clients under faults showed three cases in two runs.

I had seen that checks wait for the key, and had thought about rulings only as far as whether the claim still leaves its queue. The model has no operator but the importer.

| Option | Outcome |
| --- | --- |
| Refuse rulings while `awaiting_key` | One that is denied with no proof, after a loss, awaits its key for good, and only a ruling can end it. |
| Do not show the doubt until the verdict | A commitment whose call may have started would show as open while a shard is down. |
| Refuse, as `unavailable`, while its claim is in the outbox or its verdict in the inbox | Chosen. |

One that is denied with no proof now names the key's holder in `last_failure`. `describe` shows no token before the grant, so a report cannot be made by hand for a call that was never sent. A call that has started has its token, and its reports count at once.

**After a restore** the same doubt hid its rival. An early release in the backup is in doubt before its verdict comes, and a denial then changed nothing, so it looked like a second holder of the key, though it could start nothing. `backup.TestABackupUnderLoadIsAConsistentCut` failed on that. The denial now gives the doubt a new reason, which names the holder.
Such an echo takes a ruling before its verdict, since claims wait until the loss is closed.

**Tests.** `host.TestNoRulingIsTakenOnAnEarlyReleaseUntilItsKeyIsDecided`, `host.TestAnEarlyReleaseThatIsDeniedAfterALossNamesItsRivalAndTakesARuling`.
