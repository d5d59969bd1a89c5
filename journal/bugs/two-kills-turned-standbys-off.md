# Two ordinary kills could turn a server's standbys off

Found by reading. A server that ended twice in a row under the follower's mark kept no standbys for an hour, or until its next start.

At 50,000 events a second the mark is set for 8% of the time, and for 15% with a kill every 5 s. Before [following became cheaper](../weighing-and-following.md), the first figure was 19%.
In three runs of 20 kills, 1, 1 and 3 met the mark, and never twice in a row on one server. So it does not explain their slow kills. At 15%, about one such run in four should meet it.

| Option | Verdict |
| --- | --- |
| Allow more deaths, or begin with a short rest | Deadly code would cost more processes. |
| Mark only calls that last | Code that exits at once would never be blamed. |
| Mark each call alone | The writes would take about as long as the calls. |
| **Let the second mark name its shard** | Chosen, and the only one built |

After two deaths only that shard rests, and after a third all do. One deadly subject costs what it did, and code that kills in several shards costs one more process.
Only a process that follows one such death writes the mark for each shard. If two goroutines are under the mark at the second death, it names no shard, and all rest as before.

`host.TestTwoDeathsAsAHostFollowsLeaveItsOtherShardsWarm` failed before. No gain in time away was measured.
