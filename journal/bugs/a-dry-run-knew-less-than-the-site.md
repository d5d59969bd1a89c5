# A dry run of `resolve-many` knows less than the site

**Found by** a model's reading of the code, and shown by tests. It is open, and rules on nothing wrongly.

**How it shows.** A row that names no release, report or abandonments is `planned`, and may then be refused. And `--save` leaves the ruling blank for every commitment of a shard that was ever abandoned.

**Cause.** The gateway judges such a row by what only the shard tells it: whether the commitment was opened after the last abandonment, whether a report ended a doubt, and whether hand-backs were noted. The API shows none of those, and has no dry run of a ruling.

**Not built.** Failing every such row in the dry run would refuse sound files. Filling in every row without an echo would cancel work that lost steps did at format 4, or under a wrong `--nothing-lost`. A right fix adds to the API.

**Tests.** `cli.TestADryRunPlansNoRowThatTheSiteRefuses` and `cli.TestADryRunFillsInARowThatWasOpenedAfterTheLastAbandonment` are expected to fail.
