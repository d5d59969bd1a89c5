# A listing that left out an older backup destroyed it

**Found** by a model's reading of the code, and then shown on real processes. An older series' points were missing from the listing for a few seconds. It was listed again, but had no parts.

**Cause.** Parts went for want of a point in one listing, if [that had the newest series](falsely-empty-listing.md). A single backup of over 90 days could go in the same way, and so could a series of which `backup delete` took one cut.

**Fix.** A series with no point is given notice, by an object in the archive, so that keepers may change meanwhile. Any listing with one of its points withdraws the notice.
It lasts ten minutes if the pruner itself deleted the last point that it saw, and otherwise a week. `backup delete` lists twice, since no pruner may follow it.

A list of all points in one object was weighed. Two keepers, a single backup and `backup delete` would all write it, and a store has no compare-and-swap.

**Left.** A store that hides a point from every listing for the whole notice, or from both of `backup delete`'s, is believed.

**Cost.** Pruned copies stay ten minutes longer, and copies that broke before their first point stay a week. Each pruning lists one more folder.

**Tests.** `backup.TestABackupThatListingsLeaveOutKeepsItsParts`, `backup.TestACutThatIsLeftOutAsAnotherOfItsSeriesExpiresKeepsItsParts`, `backup.TestDeletingACutSparesThePartsOfOneThatAListingLeftOut`.
