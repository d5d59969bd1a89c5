# A clone of a machine with its memory

**Found** by a model's reading of the code. It was not shown on a real machine, and it is only narrowed.

A virtual machine that is cloned or rolled back with its memory keeps its boot id, its files' inodes and the kernel's copy of its hardware id. A server that is restarted in the clone therefore vouches that the original has stopped,
which spares a successor the wait for the original's lease and calls. Nothing that a process can read on that machine tells the two apart.

A server that is resumed there is worse: it has the same lifetime, so it forgets what the original promised without running the restart rule.

**Fix.** Each hello between servers now says how many frames the sender has had from the other's lifetime. A process that has sent fewer has gone back. It makes no more links, and restarts under the restart rule.
The process judges itself, since a peer that compared the counts could be overtaken by frames on the old link.

**Cost.** Two counters for each frame.

**Test.** `transport.TestAServerThatWentBackWithItsMemoryLearnsOfItAndLinksNoMore` takes back the counters, and not a whole process.

**Left.** It goes unnoticed for as long as the process reaches only servers that have heard nothing from it since the snapshot, or have restarted. To those it is a process that was frozen, which must be able to go on.
A server that is restarted in a clone still vouches for the original: its machine shows just what a restart in place does. Never to vouch would cost every restart a lease.
`transport.TestAServerThatWentBackIsNoticedByOneThatWasAwaySinceTheSnapshot` shows the first, and is expected to fail.
