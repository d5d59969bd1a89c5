# A double click marked two subjects as seen

**Found by** a model, in Chromium on real servers.

**How it showed.** The first click took a row away, and the second landed on the next row's button. There is no undo.

**Cause.** Only dialogs guarded against a double click.

**Fix.** That button ignores the second click of a series, and a tap within 600 ms of the last.

**Cost.** None.

**Test.** `TestConsoleMarksOneSubjectAsSeenForADoubleClick`.
