# The manual's step after a restore lifted twice, and the status hid that step

- **Found by** a model's test run on real processes.
- **How it showed.** `end-echo --all` ended the echo of a job that waited for a departure which the earlier site had caught. An operator who left the step out heard of no echo until work fell in doubt.
- **Cause.** The manual told everyone to end echoes, and the help read as if a spent one were safe. Nothing could list them, and nothing counted them.
- **Fix.** The command only lists, unless it is given `--yes`, and then `--all` needs a kind. It and the manual say which echoes to leave. Each shard keeps an index of timers that are echoes, and the status warns of them.
- **Not taken.** Letting `--all` end just the timers that were far off in the backup, since the earlier site may have brought one forward. Making the warning a problem, since it is right to leave a job's echo until it is due.
- **Cost.** One more row for each such timer. A false ruling still repeats work, and [nothing can tell](../a-departure-handed-down.md#why-no-rule-can-end-one) that it is false. The status does not count loops that have no timer.
- **Tests.** `cli.TestExitCodesAndMessages`, `backup.TestAListOfEchoesEndsNone` and `backup.TestTheStatusNamesTimersThatAreEchoes`.
