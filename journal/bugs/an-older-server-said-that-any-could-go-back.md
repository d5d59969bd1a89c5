# Through an older server, the status said that any server could go back

**Found** by a model's test run on real processes. Answered by a server of version 5, `tessel upgrade status` said so of a site whose finish was cut short, and of a finished one. The server that was taken back then refused its folder.

**Cause.** The command made up the state of the upgrade from who runs which version, and took what it had not heard for "not begun".

**Fix.** Unless the site is well and every server is heard to run an older version, it says that it does not know, and whom to ask.

**What failed.** The first fix passed its test and not the case that had shown the bug. A server that the site has shut out lists only itself.

**Cost.** During a rolling upgrade that line depends on the server that is asked.

**Test.** `cli.TestAnOlderServersAnswerPromisesNoWayBack`.
