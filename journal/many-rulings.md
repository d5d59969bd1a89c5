# Ruling on many doubts

An outage or a restore leaves many commitments in doubt for one reason, and each needed its own command.

**The command lists, and then rules on each.** A call that ruled by filter inside the shards would be quicker, but would rule on whatever had come into doubt since the operator looked, and
could show no list first. The command had the same gap between its dry run and its real run, until [filters only made a file](bugs/ruling-on-more-than-the-dry-run.md).

**Neither the dry run nor the real one is the default.** A ruling is final. A filter that is empty, as from a script's unset variable, is an error for the same reason.

**Age is read from the journal.** A commitment stores the position of the entry that opened it, and no time. A new field would have missed every commitment of the first release.

**A file's separator comes from its header**, whose names are known, so nothing is guessed. A blank ruling is an error even if the command line gives one, since it more likely means undecided.

Two samples were each rewritten in 51 ways that people and spreadsheets save files. None was misread. Seven of each were refused with the line and the cause, among them `fulfilled.` and a
Markdown fence. One, with accents stored as separate characters, found no commitment and did not say why. It now does. Names are still compared exactly, since two subjects may differ in just that way.
