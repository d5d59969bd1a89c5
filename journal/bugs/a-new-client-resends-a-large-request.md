# A new Go client sends a large request several times

**Found by** a model's test run on real processes. It is open, and no attempt at a fix is on record.

**How it shows.** With no fault, 900 KB went to a worker behind a line of 50 KB/s, through a server that did not lead the shard. It ended `unknown` after 46 s, in 2 runs of 2. Sent to the leader, it was saved in 37 s.
With 120 s allowed and all three servers named, one run saved it after 112 s and five copies. Version 5 was not run.

**Cause,** by reading. The call goes out before the link to the leader is up. That link's coming then passes for a change of leader, and the call is resent after 200 ms, whatever its size.

**Test.** None yet.
