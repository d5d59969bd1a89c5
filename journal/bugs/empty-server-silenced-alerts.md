# A server with no map silenced the alerts

**Found by** a model's test run on real processes.

**How it showed.** After a power cut only one server came back, with an empty disk. Nothing could save, and no alert fired in an hour.

**Cause.** With no map it counted no shard as leaderless and no server as silent. The rules take the least over a site, so its zeros won. The backup's age had the same fault.

**Fix.** Such a server leaves those gauges out and sets `tessel_site_unknown`. An alert pages when that is so of all that answer.

**Cost.** None.

**Test.** `TestAServerWithNoMapSilencesNoAlert`, and a case in `deploy/alerts_test.yml`.
