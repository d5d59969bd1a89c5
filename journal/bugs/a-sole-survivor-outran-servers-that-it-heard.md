# A sole survivor outran servers that it heard

- **Found by** a model's test run of [the earlier fix](a-sole-survivor-outran-a-later-map.md), on real processes. Version 3 has it too.
- **How it showed.** As there, but the two later servers ran throughout, and the two removed ones ran with empty folders. The survivor went back to its old disk, which took 0.2 s or more to store a map. It led its old history, and hundreds of saved steps were lost, in 10 of 15 runs.
- **Cause.** The earlier fix looked only at the map of the server that answered. The removed ones had taken the old disk's own map, so their answers counted while the later map, from the other two, was being stored. And a sole voter did not wait for servers that it knew nothing of to dial it, as other restarted replicas do.
- **Fix.** A replica of a group with under three voters counts no answer while any server that it hears has a later map with more servers, nor in its server's first 220 ms.
- **Cost.** Such a restart takes at least that long.
- **Left.** If the later servers are frozen or cut off for that moment, the old disk goes on until it hears them, and then halts. That is the stated limit of disks that all go back.
  No step from before its start was lost in ten such trials. But its history could outlive it, and [the fix of that](a-halted-history-lived-on-in-removed-servers.md) replaced this rule.
- **Test.** `node.TestASoleSurvivorsOldDiskWaitsForALaterMapFromServersThatItDoesNotKnow` fails without it.
- **Wrong guess.** The test first passed without the fix, since the later servers still dialled the removed ones and gave them the later map. It now cuts those links.
