# One empty listing could prune the parts of kept backups

**Found** by a model's reading of the code.

**Cause.** Parts are deleted for want of a point, and the listing of points was believed.

**Fix.** Nothing is pruned unless the listing has the series that was just published.

**Left.** A listing that leaves out only older points was still believed, until [a later fix](a-short-listing-pruned-an-older-backup.md).

**Cost.** Pruning waits for a listing that has that series. It was not measured.

**Tests.** `backup.TestAListingThatIsFalselyEmptyPrunesNothing`.
