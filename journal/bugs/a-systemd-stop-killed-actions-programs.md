# Stopping the systemd unit killed the programs that actions ran

**Found** by a model's test run on real processes, which sent the signals that systemd would. Half of 12 commitments fell in doubt.

**Cause.** By default `SIGTERM` goes to the whole control group.

**Fix.** `KillMode=mixed`. It costs nothing. It was not run under systemd itself.

**Test.** `manual.TestTheSystemdUnitSignalsOnlyTheServer`.
