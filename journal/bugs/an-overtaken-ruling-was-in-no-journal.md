# An accepted ruling was in no journal

**How it showed.** In a browser, a drive was in doubt, its tractor was offline, and its failure had been reported to a server. The row showed only the doubt, so the tester ruled it fulfilled,
and was told that the ruling was saved. After the sync the drive was cancelled. The journal said "took an item from its inbox", with no ruling and no author.

**Cause.** A holder that finds a ruling's commitment settled has no change to make, so it recorded nothing. The shard showed the ruling as a contradiction, but only if the two disagreed, and in no entry.
Refusing that one ruling would not do. A tractor in a lane, a check or a late answer can each settle a commitment after a ruling was accepted.

| Option | Verdict |
| --- | --- |
| The holder records the ruling in the step that takes it | One entry fewer. But a tractor of version 6 would still drop it, and the host would have to know the format. |
| **The shard puts an unapplied ruling back, as an item of a new sort** | Chosen. Only format 7 makes such an item, so hosts need no gate. The screen that keeps newer items from an older tractor holds it for the next holder. |

**The last entry.** The step that overtakes a ruling may retire the subject, which closes the inbox.
The first idea was to defer the retirement, as for rival handlers. But the subject would then take the mail that waits, after it had decided to retire.
So the shard refuses such a step once, and names the rulings, and the host puts them in the last entry. With over 64, the retirement fails as for any obstacle, and is tried again.

**The console** shows a waiting report on a doubt, and offers no ruling. The gateway refuses one too, at any format. That needs no rule in the shard, since a ruling that wins the race is recorded.
The same visit found three more untruths:

- A retired subject's contradiction is in no journal, so its page now lists them, by the new filter `contradicted`.
- `?destination=` was ignored. It is now a filter, and any part of an address that a page does not read is named.
- Dates have their year, and what is settled or in the journal gives a date in place of "in 9 min".

**Cost.** One more entry for each overtaken ruling, and three comparisons for a step that changes a commitment.

**Not covered.** A ruling that finds its commitment settled the same way is answered with that settlement, and is not saved. The dismissal of a contradiction is in no journal.
A ruling that is overtaken before the upgrade is finished is in none either.

| Beside | Test |
| --- | --- |
| An offline tractor | `edge.TestARulingThatATractorOvertakesIsInTheJournal`, `edge.TestNoRulingIsTakenWhileAReportedEndWaits` |
| A takeover, and retiring | `edge.TestARulingIsInTheLastEntryIfWhatOvertakesItRetiresTheSubject` |
| A tractor of version 6, and a dock | `shard.TestAnOvertakenRulingLeavesTheInboxOnlyForTheJournal` |
| A failover, a restore, an abandonment, a full inbox, TypeScript | None of their own. The item is kept like any other, needs no room, and runs no handler. |
| The console | `test.TestConsoleTellsTheTruthAboutReports` |
