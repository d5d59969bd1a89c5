# A ruling on one doubt cancelled the next

**Found by** a model's test run on real processes.

**How it showed.** An operator found that a silent tractor had never called the crane, and saved a dry run. The tractor returned and handed the commitment back. It was released again
under the same key, the crane lifted, and its answer was lost. The saved file then cancelled it for good.

**Cause.** A ruling [named a key](ruling-on-another-key.md), but a hand-back and a repeat both keep that.

**Fix.** A ruling may name the position of the release that was looked into. The dry run, the gateway and the shard refuse it if there is a later one. A saved file and the console always name it.
A ruling that names none stands for the first doubt under its key, as one that names no key stands for the first key. So a commitment notes that it was handed back from a doubt.
A ruling that the work was done still passes after a repeat, which cannot undo that.

**Cost.** A script that rules by id alone is refused after a hand-back, or if it cancels after a repeat, and must name the release. A harmless action is exempt, since it may be cancelled after calls anyway.
A deduplicated action that keeps failing is repeated every 30 s, so a file that cancels it soon goes out of date. Cancel the commitment first, which stops the repeats.

**Test.** `TestASavedRulingDoesNotCancelALaterCallUnderTheSameKey`, `TestConsoleDoesNotCancelACallThatCameAfterItsForm`, `shard.TestARulingOnOneDoubtDoesNotLandOnTheNext`.
All three fail with the check of the release taken out. The first and the last also fail if a ruling that names none passes, and the second if the console names none.

The first fix took a ruling that named no release as before, which left a plain `commitment resolve` as it was.

## A hand-back from before format 4

**Found by** a reading of that fix. Old logs must replay as they did, so such a hand-back is not noted, and a ruling that named no release still landed on the later doubt.

**Fix.** In a shard that has run an earlier release, the server reads the journal from the commitment's opening to its release before it posts such a ruling. Refusing all those rulings would have turned away every first doubt under a chosen key.

**Cost.** That read, which needs the archive if the entries are only there. Past 100 pages the ruling must name its release. A dry run does not make the read, so it can plan a row that then fails, and `--save` adds no release to such a row.

**Test.** `edge.TestARulingOnADoubtFromBeforeAnUpgradeDoesNotLandOnTheNext`.
