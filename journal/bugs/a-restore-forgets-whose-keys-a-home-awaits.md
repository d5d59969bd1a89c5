# A restore forgets whose keys a home awaits

**Still open.** North was the key home, charged an invoice, and was destroyed. South was made the home, and [waited for north's keys](a-key-ran-again-at-its-new-home.md). South was then restored, and charged the invoice again.
`node.TestARestoredHomeStillWaitsForTheKeysOfOneThatIsGone` shows it, and is expected to fail.

**The cause.** The wait is in each server's `key-uses` file, which no backup has. A site that lives tells of its uses again, but one that is gone cannot.
By the code, an import that was completed after the backup is lost in the same way. No test shows that.

**Two wrong guesses.**

- That the open loss guards it. Claims do wait for `tessel loss close`. But that asked only for keys seen since the backup, and refuses another site's. The test's operator says truly that there are none, and the key runs twice.
- That no system can tell. The test's backup is taken while south knows of the wait. Only a backup from before south ever accepted north cannot know.

**What was done.** The command's help, the runbook and the manual now say to import the old home's keys before closing the loss. That works: `node.TestARestoredHomeRepeatsNoKeyThatIsImportedBeforeTheLossIsClosed`. A form in which the key was claimed before the backup passed too, and was left out for its cost.
It is a remedy and no fix, since nothing stops an operator who forgets.

| Option | Outcome |
| --- | --- |
| Every restored home waits for `keys import --complete` | Safe with any backup. But there is no site to name, and it adds a step to each restore of each home, nearly always for nothing. `node.TestAKeyHomeThatWasAcceptedNeedsNoOtherSiteUntilItIsRestored` expects none. Not built. |
| Wait only if the restored home has no other site | It misses a cluster of three that has lost one. Not built. |
| Take the other sites' notes of third sites | It helps only while a third site lives. Not built. |
| Put the notes in the backup | The design to build. It changes the stored format, and needs tests of each way to restore, so it is no small fix. |

**The design.**

1. A backup carries `pb.KeyUses`, once the upgrade is finished. Read them before the cut, so that a backup never says "imported" of keys that it lacks.
2. A restore writes them to `key-uses`. The site's other servers take them as they do now, and `--complete` ends the wait as before.
3. Let each site keep what others say of third sites' beginnings too, but never of their imports.
4. A backup from before the old home was accepted still knows nothing. Give that case a row in the failure model, and keep the manual's step for it.
