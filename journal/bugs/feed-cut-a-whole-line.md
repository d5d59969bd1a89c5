# A resumed feed cut a whole last line

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** The output file had lost its last line break in an editor. The next run took that line off, and its cursor was already past it.

**Cause.** [Any tail with no line break](torn-feed-lines.md) was taken for a torn write.

**Fix.** Only a JSON object that is cut short is taken off. Anything else gets its line break.

**Cost.** A torn line of the readable form stays, on a line of its own.

**Test.** `TestAFeedsFileHasOnlyWholeLinesAfterAKill`.
