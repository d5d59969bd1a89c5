# An archive that was switched on one server at a time failed the status

- **Found by** a model's reading, and shown on real processes.
- **How it showed.** After the first restart `tessel status` exited 1, so an operator who waits for 0 between restarts never went on. It also advised making the mark by hand.
- **Cause.** Only the first shard's leader marks the archive and keeps the continuous backup, and it did not have the setting yet.
- **Fix.** While that server lacks the setting, a missing mark and a backup that has not begun are left to the warning that names it.
- **Cost.** A site whose settings stay mixed has no backup, and only a warning. A backup that did begin, and is then old, is still a problem.
- **Test.** `archiver.TestAnArchiveCanBeSwitchedOnOneServerAtATime`.
