# The console gave no hint of keeping an echo

**Found by** a model's comparison of the console with the command.

**How it showed.** After a loss, its form offered only `fulfilled` and `cancelled`. For work that had failed, the second [can pay a refund twice](failed-work-had-no-true-ruling-after-a-loss.md).

**Cause.** `--keep-echo` was added only to the command and the API.

**Fix.** For a commitment with `echo_ms`, the form says when to use the command. It still cannot make that ruling.

**Cost.** Not measured.

**Test.** `TestConsoleTellsOfKeepingAnEchoOnlyAfterALoss` failed without the fix.
