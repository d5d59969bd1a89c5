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
The release keeps its own, for a commitment that was opened before its target had the setting. What version 4 opens itself is plain, and no other host can know better.

## A tractor could not sync after its site went back

Its steps are listed without what format 4 lacks. That cleared fields, but not the values of enums, so a settlement's new basis failed the screen for ever. `GIVEN_UP` did the same.

## A screened report stayed in the inbox

A tractor reads on from the last item that it had, and version 4 had gone past the report. Reading from the start again would need the mirror and the host to take items out of order.
The shard gives screened items new sequences instead, in the step that begins the upgraded run.

## A report overtook an offline release

It got a final refusal, and the release was then saved and fell in doubt. Keeping it in the inbox was the other option, but a tractor stops stocking at an item whose commitment it lacks,
so one wrong token would block the inbox, and such items would have no bound. The answer is `unavailable` while the token is ahead of a journal that a tractor holds. A takeover makes it final.

## Silence did not show while a tractor was away

The alarm only left a notice for the holder. It now also marks the row, as a run's end does, and any word clears the mark. It leaves alone work whose ending waits in the inbox, and on-board actions.
A ruling on that doubt stands even if the tractor had word meanwhile and never recorded one. The model has that.

## A restore made a stray of a first call's token

Earlier calls were distrusted in any echo, since a restore uses positions again. But a deduplicated echo is never released anew, so all that comes before its release is in the backup.
