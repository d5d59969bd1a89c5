# Changing `quote_key` during a doubt repeated the action

**Found** by a model's reading of the manual, and then shown on real processes. The check asked about the quoted key, heard `closed`, and the lift ran again under a fresh one.

**Cause.** Each call and check spelt the key by the present setting.

**Fix.** From format 6 a release records its spelling, and checks and repeats keep it. A release after a call that did nothing takes the new setting, or a target that insists on quotes would refuse waiting work for ever.
Where none was recorded, a host with `quote_key` believes `closed` only once the bare key is closed or refused too.

**Left.** For releases from before the finish, turning the setting off is not covered, and nor is a repeat.

**Cost.** 3 bytes in each release to a target, and that second check.

**Tests.** `builtin.TestAKeyKeepsItsSpellingThoughTheSettingChanges`, `node.TestARepeatKeepsTheSpellingOfItsKey`.
