# An earlier site's disk joined the restored site

**Found** by a model's test on real processes. A server of a restored site started on its disk from before the restore, with one bit of `site-map` flipped. It took the new site's map,
kept its old log, won elections with its higher terms, and replaced every step saved since the restore.

**Cause.** Only the map held the site's id. A comment said that the log and the store did too.

**Fix.** `identity.json` records the id before any replica runs, from the first map that the disk has. Such a disk takes no other site's map, and exits when most founders are of another site.
A disk that has a log, but neither the id nor a map, does not start.

**Cost.** A server that loses both files, or that meets this version with a damaged map, needs an operator to empty its folder.

**Test.** `node.TestAnEarlierSitesDiskThatHasLostItsMapIsRefused`, which failed without the fix.

The log and the store got [labels of their own](an-earlier-sites-log-stopped-the-site.md) later.
