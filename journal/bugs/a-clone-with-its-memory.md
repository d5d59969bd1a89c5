# A clone of a machine with its memory

**Found** by a model's reading of the code. It was not shown, and it is not fixed.

A virtual machine that is cloned or rolled back with its memory keeps its boot id, its files' inodes and the kernel's copy of its hardware id. A server that is restarted in the clone therefore vouches that the original has stopped,
which spares a successor the wait for the original's lease and calls. Nothing that a process can read on that machine tells the two apart.

A server that is resumed there is worse: it has the same lifetime, so it forgets what the original promised without running the restart rule.
Its peers could notice that, if each new link compared the frames that were sent on the last with those that were received. That was not tried, for want of a rig that can copy a process.
