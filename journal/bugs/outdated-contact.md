# An outdated contact kept copies from a server

**Found by** a model's test run on real processes.

**How it showed.** A server came back empty at a new address. It was heard, but never caught up.

**Cause.** Copies were dialled to its entry in `contacts`, which outranked all else.

**Fix.** [Its own word](two-new-addresses.md) outranks that entry while it is heard.

**Cost.** A later server must advertise an address that every process can reach.

**Test.** `node.TestAnOutdatedContactKeepsNoCopyFromItsServer`.

**Left.** A founder is still dialled where `servers` says, which may be a proxy or differ between machines. Its new address must be put there.
