# A dry run guessed the site's verdict

`resolve-many --dry-run` judged each row by the commitment alone. The gateway also reads the journal, and knows when the commitment was opened. So a row with no `abandonments` was planned and then refused, and one that was opened after the last abandonment was left blank for nothing.

Copying those checks into the command would have needed three more fields in every commitment, and would drift again. A ruling now takes `dry_run`, which runs the gateway's own checks and stops before the post. Its answer also says whether the work follows a loss.

A server of version 6 ignores fields that it does not know, so over plain gRPC it would take a dry run for a ruling, which is final. A call of its own would avoid that, but the Go client picks an upgraded server by a request's fields, and not by its method. So a dry run must leave `by` empty, which every older server refuses.

It costs one call for each row of a dry run, 256 at a time. With no upgraded server in reach, a dry run is refused.

**Tests.** `cli.TestADryRunPlansNoRowThatTheSiteRefuses`, `cli.TestADryRunFillsInARowThatWasOpenedAfterTheLastAbandonment`, `cli.TestADryRunRulesOnNothing`.
