# A sole survivor outran a later map

- **Found by** a model's reading of [the earlier fix](a-sole-survivor-went-on-alone-again.md), and shown by a test of whole sites and on real processes.
- **How it showed.** Two of three servers were abandoned, two new ones joined, the first two were removed, and more was saved. The removed ones were started again, and the new ones stopped.
  The survivor went back to a disk from when it was alone, and that disk took a second to store a map. On real processes it acknowledged 108 steps in a journal that lacked a saved one. In the test, 200 ms was enough.
- **Cause.** It asked the two servers that its own map had. They had witnessed nothing, and only their map told of the others. A map is stored before it is used, so their answers came first.
- **Fix.** A replica of a group with under three voters does not count the answer of a server whose presence shows a later map with more servers, or no map yet. It asks again every 50 ms, and once it has that map it waits for those too.
  A map that is postponed counts as seen, since it may wait for that very shard.
- **Cost.** Such a restart waits for the map's write. No format or message changes.
- **Test.** `node.TestASoleSurvivorsOldDiskWaitsForALaterMapThatIsSlowToBeStored` fails without it.
- **Wrong guess.** I first refilled the two servers, and moved the shard away from them afterwards. That lost nothing, however slow the disk. It takes servers that were removed before they came back.
