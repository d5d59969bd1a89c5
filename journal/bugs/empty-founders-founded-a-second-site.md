# Empty founders founded a second site

**Found** by a reading of the code, and shown by a model on real processes. After a power cut three founders came back empty, 5 s before the servers that had the data. They founded a new site, and gave out saved positions again.

**Cause.** A second of silence counted as proof that no site exists. To the founders it is the same as a first start, so no timer can be right.

**Fix**, in three parts:

- A server that may listen beyond loopback founds only after `tessel server found`. That leaves a file in the first founder's folder, which goes before the map is used, and is lost with the disk.
  A flag or a setting would stay in a unit file. A call to the API would need a role and a running server, where a file works before or after the start.
- No site is founded while its archive has a segment or a backup of it, or cannot be read.
- A site that was not restored halts when it hears a server of an older one, if that server is not in its map. A server that is in its map has only been given the wrong disk, and is refused as before.
  The older site's later servers no longer exit when they are outnumbered, since they are the evidence.

**Cost.** One step for each new site with a credential or `insecure_network`. A new site waits for its archive. A forgotten server of a site that was given up on purpose halts its successor.

**Tests.** `node.TestASiteThatCanSpanMachinesIsFoundedOnlyOnAWordThatIsUsedUp`, `node.TestNoSiteIsFoundedThatItsArchiveAlreadyHas` and `node.TestFoundersThatWentOnWithoutALaterServerStopWhenTheyHearIt`. Each failed without the fix.

**What is left.** On loopback, with nothing in an archive, the second site saves until it hears the first. "Older" goes by the founders' wall clocks.
