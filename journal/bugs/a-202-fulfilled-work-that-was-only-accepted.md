# A 202 fulfilled work that was only accepted

**Found** by a model's reading of the manual, and then shown on real processes. Whatever followed by `after` could start early.

**Cause.** Without `report_within`, every 2xx meant done.

**Fix.** Such a 202 leaves the commitment in doubt, with words that name `report_within` and the new `accepted_is_done`. It is not repeated, whatever its action allows, since each repeat would be accepted too.
The host knows such a doubt by its words, which needs no new format. A Go or TypeScript performer's undeclared acceptance takes the same way.

**Cost.** A target whose 202 does mean done needs the setting.

**Tests.** `node.TestAcceptedWorkThatCannotReportIsInDoubtAndNeverRepeated`. `builtin.TestStatusDecidesTheEndingAndNoRedirectIsFollowed` had the old answer as right, and the test of an early 202 now gives the setting.
