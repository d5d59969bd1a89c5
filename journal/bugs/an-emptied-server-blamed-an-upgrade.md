# A server on an empty disk blamed an upgrade

**Found by** a model's recorded load under random faults. Version 5 has it too.

**How it showed.** A tractor's read of its state was refused for good, as waiting for the finish of an upgrade that never was.

**Cause.** A server that has not reached its site assumes the oldest format. The API waits for the site, but a tractor's link does not.

**Fix.** Such a server answers `unavailable`.

**Cost.** None.

**Test.** `edge.TestAServerThatHasYetToReachItsSiteBlamesNoUpgrade` failed without the fix.
