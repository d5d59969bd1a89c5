# Safe defaults for a site

Three unsafe settings passed unasked, and only a note in the manual guarded each. A review ran the first: a site with no backup said `all is well`.

| Before | Now | Not chosen |
| --- | --- | --- |
| A site with no archive, or with one and no `continuous_backup`, looked well. | The status warns until `archive` is set, to `none` if need be. An archive brings the continuous backup. | To refuse to start would stop every site of version 6 that has no archive. A problem would make `tessel status` exit 1, which rolls wait on. |
| Founders on loopback founded a site unasked, unless a file beside the data folder showed an earlier one. That file goes with a container. | Every site needs `server found`. The file and its three special cases are gone. | |
| `rooms relax` lasted for ever, so a room lost a year later put two replicas in one room unasked. | It ends when three rooms are back. | A field in the map for "a room has been missing". The planners remember that themselves, and the worst that a restart costs is ten minutes. |

`relax` is also given while all three rooms are there, just before the last server of one is removed. To end it on the mere sight of three rooms would undo that at once, so an unused one lasts ten minutes.

The continuous backup uploads every step a second time; [its journal](continuous-backup.md) has the cost. `continuous_backup` became a pointer in Go, since a plain `false` could not be told from a field that was left out.
In a roll from version 6, shard 0 may pass to a server that keeps no backup. Until the finish that is a warning and no problem, or the roll would wait for itself.

A local cluster gives the word only if none of its servers has a data folder. Only `dev` and the demo say `none`, since benches and tests also run earlier programs, which refuse that word.
The simulators still found unasked, which is the harsher case: it is an operator who gives the word at every start.
