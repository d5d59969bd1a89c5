# A restore forgot whose keys a home awaits

**The bug.** North was the key home, charged an invoice, and was destroyed. South was made the home, and [waited for north's keys](a-key-ran-again-at-its-new-home.md). South was then restored, and charged the invoice again.
`node.TestARestoredHomeStillWaitsForTheKeysOfOneThatIsGone` showed it.

**The cause.** The wait is in each server's `key-uses` file, which no backup had. A site that lives tells of its uses again, but one that is gone cannot. An import that was completed after the backup was lost in the same way.

**Two wrong guesses.**

- That the open loss guards it. Claims do wait for `tessel loss close`. But that asks only for keys seen since the backup, and refuses another site's. The test's operator says truly that there are none, and the key ran twice.
- That no system can tell. The test's backup is taken while south knows of the wait. Only a backup from before north last began cannot know.

| Option | Outcome |
| --- | --- |
| Tell operators to import the old home's keys before closing the loss | It works, but nothing stops one who forgets. It stays for the backups that cannot tell. |
| Every restored home waits for `keys import --complete` | Safe with any backup. But there is no site to name, and it adds a step to each restore of each home, nearly always for nothing. Not built. |
| Wait only if the restored home has no other site | It misses a cluster of three that has lost one. Not built. |
| Take the other sites' notes of third sites | It helps only while a third site lives. Not built. |
| Put the notes in the manifest | A continuous backup writes that once an hour, so its points would miss a home that began since. Not built. |
| Put the notes in each cut | Chosen. Files, single backups in an archive and continuous ones all end at a cut, so there is one path. |

**The fix.** `Cut.key_uses` is read just before the cut, so a backup never says "imported" of keys that it lacks. A restore writes `key-uses`, and the other servers take it from there. A cut without the field restores as before.
The cost is about 40 bytes in each cut for each site and action, and nothing on a site that has always been alone. A restored home also no longer asks again for an import that its backup has.

**That was not enough, twice.** Both were found by reading, and then shown by a test that failed with the notes in the backup.

- A server that came back empty, heard of the import, and then left for the restored site brought "imported" along. The greater number counts, so it ended the wait for all. It now forgets its imports as it leaves (`node.TestAServerThatLeavesForARestoredSiteBringsNoImportAlong`).
- Restored servers know the uses, but not the names of their homes until a host says them. They save those before they announce the wait, and a worker could release first. With several sites a host waits for that announcement anyway. On a site that is alone, hosts are now told the uses and compare for themselves (`node.TestAWorkerThatIsQuickerThanItsRestoredServersWaitsForTheKeysToo`). Tractors run the same check, with no test of their own.

**An abandonment had the same fault.** "Imported" travels by presence and the keys by the log, so a survivor may have only the first. `node.TestAHomeWaitsAgainForAnImportThatAnAbandonmentMayHaveLost` makes that state by copying the file, and the key ran twice.
Each abandonment now ends all imports, and one `--complete` ends the wait. The notes do not say when an import was made, so it asks for old ones too. At first that went [by the clock](clocks-decided-whether-an-import-counted.md).

**So did a backup from before `upgrade finish`.** The cut had the notes only from format 7 on, by the rule that a site writes no new field until then. `node.TestAHomeRestoredFromBeforeTheFinishWaitsForTheKeysOfOneThatIsGone` charged the invoice twice.
The rule is there so that version 6 can take over, and version 6 skips this field, as it does the manifest's addresses. So the gate went.
`release.TestTheLastReleaseRestoresBackupsThatSayWhoHasUsedKeys` has the real version 6 restore and run such a file, a single backup in an archive, and a continuous one.

**What is left.** A backup from before the old home last began cannot know of it. Nor can one that version 6 took or restored, since that knows no homes. The failure model has the row, and the manual the step
(`node.TestAHomeWhoseBackupCannotTellOfTheOldOneRepeatsNoKeyThatIsImported`).
