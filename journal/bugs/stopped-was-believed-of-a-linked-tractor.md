# `takeover --stopped` was believed of a tractor that the site heard

**Found** by a model's reading of the manual, and then shown on real processes. The tractor's downlink had stalled, and `host list` said `linked`. The crane got calls under epochs 1, 2 and 1.

**Cause.** Only a docked tractor's run was checked for silence.

**Fix.** The gateway refuses the word while it hears a tractor that holds the subject, or thinks that it does. So it does for a server with a release, if no tractor is in question.
It listens for 2.8 s first, since a host that was just switched off still counts as heard. A wiped tractor that waits for its own earlier run can be vouched for as before.

**Cost.** Such a takeover can take 2.8 s longer.

**Test.** `edge.TestNobodyCanVouchThatATractorHasStoppedWhileItIsHeard`.
