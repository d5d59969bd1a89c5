# Clocks decided whether an import counted

A new key home [waits](a-key-ran-again-at-its-new-home.md) while another site's `begun` is above `imported`. `begun` is a time, so that it rises in a site that has lost its files. Two places compared it with another site's clock, and one with the site's own.

## After an abandonment

**The bug.** An abandonment raised each `begun` to its own time, to [end the imports](a-restore-forgets-whose-keys-a-home-awaits.md) that it may have lost. On a survivor whose clock was an hour behind, that raised nothing, and an invoice was charged twice.
`node.TestAHomeWaitsAgainForAnImportThatAnAbandonmentMayHaveLost` shows it.

| Option | Outcome |
| --- | --- |
| Date the abandonment after every `begun` | Its time also sets epochs and says what is lost, so a wrong clock in another site would move those. Not built. |
| Raise `begun` by one at each abandonment | Each server would do it, again after each restart, and nothing says that it was done. Not built. |
| A field that names the last abandonment before the import | Sound, but a new field. Not built. |
| `imported` is `begun` plus the number of abandonments | Chosen. Both only rise, so the sum rises when either does. No field, and no clock. |

The sum needs three things:

- A restored site counts from none, so a backup has the numbers without the count (`node.TestARestoredHomeWaitsAsItDidAfterAnAbandonment`).
- A server takes an import only once it has stored the abandonments before it. Otherwise it could crash between the two, and the import would seem to follow the next (`node.TestAServerTakesAnImportOnlyOnceItHasStoredTheAbandonmentsBeforeIt`).
- A server reads its list before it first announces whose keys it awaits.

## With no loss at all

**The bug.** I had taken the abandonment for the only case. But south also wrote north's `begun`, by its own clock, on accepting north as the home. With that clock an hour ahead, south became the home and imported.
Both then said `each`, and north charged an invoice. North's new `begun` was below the old import, so south, as the home once more, charged it again.
`node.TestAHomeWhoseClockWasAheadStillNoticesThatAnotherSiteBeganAgain` shows it.

| Option | Outcome |
| --- | --- |
| North takes south's number for itself | North may never hear it: an acceptance needs a link in one direction only. Not built. |
| South adds one, with no clock | North's next number may still be no higher. Not built. |
| South's note is a row of its own, under the inverted place | Chosen. Each number rises in one site alone, and the home waits for both. It costs one more row for each home that a site has accepted. |

## In a site that forgot its number

**The bug.** North began to run keys by clocks that were an hour ahead, and south became the home and imported. North was restored from before that, with its clocks put right, was given `each`, and charged an invoice.
Its new `begun` was below the import, so south charged it again. I had put this in the failure model, and thought that it took a restore and a cut. It needs no cut, and the survivor of an abandonment does the same.
`node.TestAHomeWaitsForASiteThatForgotWhenItLastBeganAndWhoseClockIsBehind` shows all three.

| Option | Outcome |
| --- | --- |
| The home waits when a site tells of a lower number than it holds | A clock that is behind the backup's number only adds one, so the two may be equal. Not built. |
| The site hears the home's number, and goes above it | It cannot tell an equal number from its own, and the home may run a key before the answer. Not built. |
| Add the era to the number | Eras go by clocks too. Not built. |
| The home waits after each restore of another site | It must remember the id, and it stops for a site that has run nothing. Not built. |
| A site notes its use under a name that has its id and its last abandonment | Chosen. After either loss it has a new row, of which nothing is imported, whatever its number. No field. |

It costs up to 17 bytes in each such row, and one more row for each action and system that a site runs after a restore or an abandonment. No row is ever dropped.

## What is left

A site's servers share one number, and take the greatest. One whose clock is ahead starts while it is cut off from the others, and only the new home hears its number, which is then imported.
While it stays away, the rest are given `each`, and begin again with a lower number. The home, when it is that again, does not wait.
`node.TestAHomeThatAloneHeardAServerWhoseClockWasAheadStillNoticesThatItsSiteBeganAgain` shows it, and is expected to fail.

| Option | Outcome |
| --- | --- |
| A row for each server | Built, and that test and the other key homes' passed. But every server announces all rows, and none is dropped. For six sites with 20 actions, 5 KB become 30 KB with six servers each, and 151 KB with 30. At about 200 names in each site's life they pass the 1 MiB over which a server can announce nothing. Taken out. |
| The same, only where a server knows of a named home | Small, but it misses servers that were away for as long as there was a home. Not built. |
| The home tells the site which number it holds | The site may not hear it before it begins again, nor the home the answer before it runs a key. Not built. |
| No clock, only a count | The lone server and the rest then reach the same number, with every clock right. Not built. |
| Beginnings go through a log | One order, and one row. But a site runs keys while any shard has a leader, so it needs a design and a format. Not built. |
