# An app's build left out modules that load late

**Found by** a model's test run on real processes, which checked [the fix for JSON](a-build-left-out-imported-json.md).

**How it showed.** An `apply` required a module that nothing had loaded, and a release changed only that. An old snapshot gave a total of 2,784, where replays give 1,200 or 12,000.

**Cause.** The build lists what is loaded when the app's import ends.

**Fix.** A child tells its host of each file that `require` loads or looks for after that, with a hash. The host's snapshots name all such files, and are used only where those are the same.
A host that takes such a snapshot names them in its own, though it may never load them. If two of its children load different forms of one, it exits, as for a changed build.

A build also missed a module with a `sourceURL` comment, JSON that was deleted from `require.cache`, and JSON that was imported with a query. And a script with a made-up filename kept the app from starting. Those are mended too.

**Not taken.** Hashing the app's folder would count its data files. Refusing a late load would break apps that work on version 5. Trusting no snapshot after one would make each failover a replay, and stop a tractor that restarts with no link.

**Cost.** Each such file adds its path and hash to every snapshot.

**What remains.** Node lists JSON that is imported with a query nowhere, so it is found in the importing module's text, and a computed name is missed. A loader hook would see it, but needs a thread in each child and a later Node than the SDK asks for. That was not built. The SDK's "a build covers the JSON that its app imports by a computed name with a query" is expected to fail.

**Tests.** `child.TestASnapshotIsPassedOverIfAFileThatWasLoadedLateHasChanged`, `child.TestAHostEndsIfItsChildrenLoadTwoFormsOfAFile`, and the SDK's `load.test.ts`.

## The first fix stopped a tractor on unchanged files

**Found by** a model's test run on real processes, which checked that fix.

**How it showed.** A handler tried to require a tariff for each of 90 customers. Its tractor restarted with no link, and refused everything until it had one. Version 5 went on.

**Cause.** Callers' data may name the files, so past 256 a snapshot got a random mark in their place, and served only its own process. We took that to cost only a replay, which a tractor with no link cannot do. And each `require` looks for up to three files.

**Fix.** Files that exist are always named, since the release bounds them. Once a folder lacks more than 256, a hash of its names stands for all that those names rule out. A listed name that is no file, such as a broken link, is still named by itself.

**Not taken.** With no bound, callers could swell every snapshot past its limit. A hash of the folder's contents would change with a log that is kept there.

**Cost.** Each file that is loaded late adds about 40 bytes to every snapshot, with no bound but the release. In a listed folder any new or removed name counts as new code, though nothing looked for it: the next process replays, and a host exits if a child loads the new file.

**Test.** `child.TestASnapshotServesOnUnchangedFilesHoweverManyWereSought`. It replaces `TestASnapshotThatDependsOnTooManyFilesServesOnlyItsProcess`, which asserted the bug.
A second reader found it as strict. A model's run on real processes then confirmed the cost: after 90 missing modules in one folder, a new file there stopped a tractor that restarted with no link.
