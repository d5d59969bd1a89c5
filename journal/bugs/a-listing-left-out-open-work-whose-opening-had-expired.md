# A listing left out open work whose opening had expired

**Found** in [the record](../the-record-of-version-7.md), on its third run with `keep_history`. A tractor's subject stayed on a server, so its on-board commitments waited for longer than the period.
A listing of all states then lacked 294 of them. Listings of open ones had them, and so did the description. Nothing was lost.

**Cause.** A listing of all states finds a subject's plain commitments, open ones too, only from a sparse index entry on. Expiry drops all but the last of those that lead to expired openings.
So an open commitment vanished from it once an opening some 256 entries later had expired. The tests' waiting commitments were all within one such gap of their subjects' beginnings.

| Option | |
| --- | --- |
| Keep each sparse entry that leads to an open commitment | It changes what replicas apply, and something must drop the entry at the settlement. |
| **The listing takes a subject that has a beginning to have an entry for its first ordinal** | Chosen. It changes only a read, which already passes over expired ordinals at no cost. |

**Test.** `expiry.TestOpenWorkIsListedHoweverManyLaterEntriesHaveExpired`, which lists none of its six open commitments without the fix.
