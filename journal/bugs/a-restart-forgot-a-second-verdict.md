# A restart forgot that a second replica was outvoted

**Found by** a reading of the code.

**How it showed.** In a test, a server was outvoted in two shards, and restarted. An abandonment then objected to its replica of only one.

**Cause.** The file `outvoted` held one shard's number, and was written once.

**Fix.** It holds a set, and is written at each new verdict, by the code that saves copies and disputes. Version 5's file reads as a set of one.

**Cost.** By reading, version 5 takes the new file for shard 0's verdict, and so still rebuilds the store.

**Test.** `node.TestAServerRemembersEveryShardInWhichItWasOutvoted` failed without the fix. At first it slept for the second verdict, and failed once by chance. It now waits for the file.
