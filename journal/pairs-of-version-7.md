# The pairs of version 7, tried by another

Most past bugs took two features at once, and so far each feature's author had tried its pairs. This is what someone who wrote none of them found, in about an hour, mostly of [expiry](expiry.md).

## What did not hold

Three of the four came from reading the manual beside the code, and asking who else reads a beginning. The seeded days have one build and no program of version 6, so they could not show those.

| Expiry beside | What happened | File |
| --- | --- | --- |
| A deploy that is rolled back | A wrong `apply` that ran for 5 s stayed in the states for good. | [A wrong build was kept for good](bugs/a-wrong-build-was-kept-for-good.md) |
| A tractor's new build | One that had been idle for a period refused every request, for good. | [A tractor could not reach its beginning](bugs/a-tractor-could-not-reach-its-beginning.md) |
| A tractor of version 6 | It could not have its subject back after a dock. | [Expiry took subjects from tractors of version 6](bugs/expiry-took-subjects-from-tractors-of-version-6.md) |
| Frequent restarts | A quiet shard never expired, and the status named no hold. | [A quiet shard never expired between restarts](bugs/a-quiet-shard-never-expired-between-restarts.md) |

Some words were false too.

- The guide to deploying and the reference of kinds said to give a changed state or `apply` a new `Version` with no `Upgrade`. That stops every subject that has a beginning.
- A rollback was said to read all that the later release wrote. It cannot read a later beginning, unless it reads the state ahead. `expiry.TestAStateThatWasReadAheadCanBeRolledBack` now has that.
- `tessel history expire --yes` answered that no operator had confirmed the period, for each shard. Those reasons were from its last look.
- `tessel subject replay` counted expired entries among those that it had replayed.

The 77 days with expiry among seeds 1 to 400 passed after the fixes.

## What held

Each ran once, and none was kept as a test: what it rests on is a row that expiry never touches, or it has a test in parts. "Expired" means that every entry of the subject had gone.

| Tried | Where | Seen |
| --- | --- | --- |
| Three open questions, all expired, through a restore, more expiry and a restart | In memory | One reply and two timeouts, once each. The late reply and the one to the retired asker returned. |
| Labels and a due time, expired, through a restore or an abandonment | In memory | Still listed as late |
| Accepted keyed work, expired, then cancelled, and expired again while its stop was unanswered, through restarts | In memory, ashore and on board | One stop with the call's token. `FAILED` settled it, and a `DONE` after more expiry was a contradiction. |
| A doubt, expired, ruled `not-started`, and expired again | In memory | A late `WORKING` was a contradiction. |
| A tractor that ran an action offline, and came back after a takeover, a restore or an abandonment, a ruling and expiry | In memory | The action ran once, its offline step was rejected, and it got its subject back. After the takeover its report contradicted a ruling of `cancelled`; the other two were ruled `fulfilled`. |
| A tractor whose steps were saved and expired before it heard of that | In memory | None was rejected or repeated. |
| Another site, restored after a message's entry had expired at its sender | In memory | Each message came once and in order, from the deliveries that the sender keeps. |
| The same, with more than those deliveries | In memory | The sender's site listed the gap and held expiry back. After a write-off there, the rest came. |
| A period on an unfinished site, the finish, and a restore from before that | In memory | The confirmation was refused, and nothing went early. |
| A wrong `apply`, mended behind a new version with an upgrade | In memory | A short journal's state was right. |
| A TypeScript kind: a new version with an upgrade, a rollback without reading ahead, and one with it | Real servers and a tractor, after the fixes | Every sum was right. Without reading ahead the subjects stopped and said why, and a queued request ran later. |
| Keyed long actions, cancels and stops: from version 6, forward, back, forward and finished, with a cancel on an offline tractor | The released program and this one | Each action was called once, and the cancels outlasted going back. Labels and `not-started` were refused until the finish. |

In that last run the stops of version 6's calls reached the crane, but counted as unanswered and went on repeating. The target had a loopback URL, and neither version takes the other's calls to one for its own. The status named the remedy, `moved_from`.

## Not tried

- Traces, and discarding, beside anything. They were only read.
- Questions, stops and labels in TypeScript beside expiry, a restore or another site; and any TypeScript app on a tractor of version 6.
- Questions across sites beside expiry.
- Keys in two entries beside an abandonment or another site.
- A commitment that folds after its seven days, beside expiry.
- The hour's wait, and the other holds, at a real period.
