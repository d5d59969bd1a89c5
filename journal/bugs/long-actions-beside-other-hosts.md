# Long actions beside older and absent hosts

Real processes of versions 4 and 5 showed six faults that the seeded days could not: a day with an upgrade has no long actions, and none repeats one or starts one offline.

## Version 4 fulfilled held work

Before the finish, a server of version 5 opened six long actions and held them. It was stopped, and version 4 called all six with no token and took each 202 for success.
The hold was one host's setting, and nothing in the journal.

| Option | |
| --- | --- |
| Go on holding, with a mark that version 4 obeys | It obeys only an action's name that it lacks, or `on_board`. Either would stay in the journal, and be false. |
| Refuse to open one until the finish | Chosen. Destinations and terms do so, and accepted work is parked. |

The promise now has the span too, so an older tractor is not given a subject whose long action is yet to start, and a host that lacks the setting still sends a token.
The release keeps its own, for a commitment that was opened before its target had the setting.

I first thought that no other host could know better about what version 4 opens itself. That was wrong for the kind `log`, whose requests name their targets.
With one server of three upgraded, 24 appends through that server were all passed to version 4, and fulfilled by 202s. Now none is. An old tractor did the same on a finished site.

| Way to version 4 | What stops it |
| --- | --- |
| A request that a server forwards or queues | That server reads the `append`, and refuses it. It looks the id up first, since a retry may have run while the target was plain. |
| A tractor's step that opens and releases the call | It calls only once that is saved, so the upload waits. Rejecting it would lose the later steps. A quiet time would stop every action too, but only until it ran out. |
| A tractor's later release | It asks leave first, and is told `unavailable`. After a final refusal it would hand the release back and try again, at two steps a try. |
| A request or message that meets only servers of version 4 | Nothing. In the same trial, 24 of 24 through such a server were still fulfilled. |

For that last way I looked for anything that version 4 obeys. It has no shared settings, and must go on running what it could before. It retries every parked item, except one whose handler hung twice:
to claim that would be false, would need an operator for each item, and would miss those that it takes first. Refusing to start with the setting would leave the target's 202 just as it is,
and would keep a site that was restored to before its finish from starting. Only the target can tell, by the missing token.

Go kinds are left alone. An old build's performer cannot answer `Accepted`, so what it calls done is done by its own code.

## A tractor could not sync after its site went back

Its steps are listed without what format 4 lacks. That cleared fields, but not the values of enums, so a settlement's new basis failed the screen for ever. `GIVEN_UP` did the same.

## A screened report stayed in the inbox

A tractor reads on from the last item that it had, and version 4 had gone past the report. Reading from the start again would need the mirror and the host to take items out of order.
The shard gives screened items new sequences instead, in the step that begins the upgraded run.

## A report overtook an offline release

It got a final refusal, and the release was then saved and fell in doubt.

| Option | |
| --- | --- |
| Put it in the inbox | A tractor stops stocking at an item whose commitment it lacks, so one wrong token would block the inbox. The model's `BUG_UNMATCHED_IS_QUEUED` has that. |
| Answer `unavailable` until the tractor syncs | The first fix. It narrowed the promise: the reporter had to go on repeating for as long as the lane lasted. |
| Keep it beside the inbox, by its release's position | Chosen. It moves to the inbox once the journal reaches that position, or the tractor's run ends. The tractor needed no change, and plain steps pay nothing. |

A report that then has no commitment must still be shown, and its caller is gone, so the subject lists the last 20. Reports on one release keep their order:
keyed by what they say, as in the inbox, a later `DONE` would have gone before the `FAILED` that it contradicts. `spec/early.pml` holds in 1,040 states, and finds its four planted bugs.

## Silence did not show while a tractor was away

The alarm only left a notice for the holder. It now also marks the row, as a run's end does, and any word clears the mark. It leaves alone work whose ending waits in the inbox, and on-board actions.
A ruling on that doubt stands even if the tractor had word meanwhile and never recorded one. The model has that.

## A restore made a stray of a first call's token

Earlier calls were distrusted in any echo, since a restore uses positions again. But a deduplicated echo is never released anew, so all that comes before its release is in the backup.
