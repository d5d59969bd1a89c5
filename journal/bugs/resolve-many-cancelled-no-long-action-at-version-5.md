# `resolve-many` cancelled no long action at version 5

**Found by** a model's test run on real processes. No release had it.

**How it showed.** On a site with no upgraded server, all 24 rulings of a saved file failed. Version 5's command made them.

**Cause.** `--save` writes each acceptance's `report_by`, and the client [sends no older server a field that it would ignore](an-older-server-took-a-dismissal-for-a-ruling.md).

**Fix.** When the client refuses for that reason, the command reads the commitment again, checks `report_by` itself, and rules without it. Dropping the field unchecked would let an old file cancel work that was reported since.

**What that missed.** A model's run on real processes had a `WORKING` wait in the inbox of a tractor in a lane. `report_by` was unchanged, so the work was cancelled. The command now reads the inbox first, and refuses if that has such a report, or is too long to show. A second run showed the same on an upgraded site before its finish, so a server makes that check too until its shard does. A report that comes between the check and the ruling can still be overtaken then. `cli.TestNoRulingCancelsPastAWaitingReportBeforeTheFinish` failed without it.

**Cost.** Until the finish, no long action is cancelled while its inbox has over 100 items. The refusal names the ways out. Two more reads for each such row. A report and a whole new wait for the next one could both pass between that read and the ruling. Version 5's own command checks nothing.

**Test.** `cli.TestAFileCancelsALongActionAtVersion5UnlessItWasReportedSince` failed without the fix, and without its second part.
