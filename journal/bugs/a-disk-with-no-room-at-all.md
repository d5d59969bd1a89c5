# A disk with no room at all held up the rest of its site

- **Found by** a model's test runs on real processes. Another program kept taking every free byte of one server's disk, its ballast too.
- **How it showed.** On a site of three, a restart of a second server stopped all writes. And the full server kept its old map, so `server remove` through it hung, or said "undrained meanwhile".
- **Cause.** A write waits for room. Each save of `lifetimes` and of `site-map` made a new file, and nothing went on until it was done.
- **Fix.** `lifetimes` must be flushed first, so it needs no room: it is padded to 64 KiB, and written over a spare that then changes places with it. A map need not be,
  so a server whose disk is full takes it up at once and stores it when it can. Any other server still stores it first, since it may start replicas by it.
- **Cost.** 128 KiB, and a write of 64 KiB for each start of another server.
- **A file system that copies on write,** or has no hard links, still needs room for `lifetimes`. So while that save waits, a server now goes on following the others' lifetimes, and answers a restarted replica's ask and nothing else.
  It does so only in groups without witnesses. There its own restart needs every voter's answer, so it hears again of whatever it forgot. Groups with witnesses can do without it.
- **Tests.** `node.TestABrimfulServerLetsAnotherRestart`, `node.TestABrimfulServerFollowsTheMap`, `node.TestABrimfulServerThatCopiesOnWriteLetsAnotherRestart`.
