# A drill's empty server joined the live site

A drill copies the live settings. Its restored server knew that it was a drill, but an empty server or a worker did not until it heard that one, and joined the live site through `contacts`.

| Option | |
| --- | --- |
| Refuse `contacts` in the restore's settings, and dial none once the drill is known | Version 6. It could not see the other processes' settings. |
| An id in the data folder | An empty folder has none. |
| Another `cluster` | Chosen. It is in every process's settings, and the handshake refuses other clusters already. Three special cases for contacts went. |

A drill's map and its backups name the live cluster. Otherwise a drill of a drill could take that name, and a restore of its backup as the real site would look for records of losses, and for signs of life, under the wrong one.

A drill also added its segments and a mark to the live archive. Their names harmed nothing, but nothing ever deleted them. A drill now writes to no archive, by a guard in the store that all of a server's writes go through.
It could have been let write to an archive that has nothing of the site, but a share that is not mounted looks just like that. So a drill from a file needs room for the whole history.

**Tests.** `backup.TestADrillsEmptyServerThatStartsFirstStaysOutOfTheLiveSite`, `TestADrillInTheLiveClusterIsRefused` and `TestADrillChangesNothingInTheLiveArchive`.
