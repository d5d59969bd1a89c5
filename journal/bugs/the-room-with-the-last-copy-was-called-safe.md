# The room with the last copy was called safe

Two of three rooms came back on empty disks, so no shard had a leader. `rooms status` said of every room, even the one with the only copy, that without it every shard goes on and loses nothing.
It said the same of a room for which restarted replicas were waiting.

- **Cause.** A replica counted unless its leader listed it as behind. With no leader that list is empty, so the worse the site's state, the better it looked. The test for loss counted voters, and not their copies.
- **Fix.** A replica counts only on a leader's word. A room may hold the only copy whenever it has one and none elsewhere counts.
- **Not chosen.** Counting only reports of lost copies would miss an old disk, which does not know that it is old. The price is that a shard counts against every room during an election.
