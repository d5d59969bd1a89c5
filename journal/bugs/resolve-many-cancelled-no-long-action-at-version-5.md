# `resolve-many` cancelled no long action at version 5

**Found by** a model's test run on real processes. No release had it.

**How it showed.** On a site with no upgraded server, all 24 rulings of a saved file failed. Version 5's command made them.

**Cause.** `--save` writes each acceptance's `report_by`, and the client [sends no older server a field that it would ignore](an-older-server-took-a-dismissal-for-a-ruling.md).

**Fix.** When the client refuses for that reason, the command reads the commitment again, checks `report_by` itself, and rules without it. Dropping the field unchecked would let an old file cancel work that was reported since.

**Cost.** One more read for each such row. A report and a whole new wait for the next one could both pass between that read and the ruling. Version 5's own command checks nothing.

**Test.** `cli.TestAFileCancelsALongActionAtVersion5UnlessItWasReportedSince` failed without the fix.
