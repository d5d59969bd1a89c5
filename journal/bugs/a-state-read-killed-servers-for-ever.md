# A state read killed servers for ever

**Found by** a model's test run on real processes.

**How it showed.** A release's `apply` overflowed the stack on an old event. Each `tessel subject state` killed servers: 20 in 28 s, with no end. A request in its place cost four.

**Cause.** A read ran the kind's code on no trial, since counting a death is a write.

**Fix.** A read has a trial of its own, for each build. It is saved only once there is a suspicion:

- A server marks each read on its disk, and tells the site if it comes back with a mark.
- A worker has no disk. It is told by the server that lost it during that read, or by a leader that has lately lost any host.
- A tractor counts its reads on its disk until one has ended well.

After four deaths on trial that subject's reads rest, and the status says so. The same run now costs six servers.

**What failed, or was not taken.** Sharing the count of loads would set aside a subject that is well on its holder, and a sound load would clear the count of a deadly encoder.
A power cut loses a server's mark, as the first test showed by mistake. That is right, since the code did not cause it.

**Cost.** Two small writes to a file for each read on a server, and two saved commands for a suspected one, which fails while its shard cannot save.
A retired subject has trials only from format 6. Before the finish, one whose read was blamed is refused.

**Tests.** `node.TestAReadThatKeepsKillingServersIsSetAside`, `node.TestAReadThatKeepsKillingWorkersIsSetAside`, `edge.TestATractorRestsAReadThatKeepsKillingIt`.
