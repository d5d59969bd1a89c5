# A tractor that went back kept its doubt

**How it showed.** `release.TestEveryPromiseHoldsThroughARoughUpgrade` left one commitment of a tractor in doubt. By its position, the tractor had run version 7, been killed with the call released, and come back as version 6.

**Cause**, found by reading. Before the finish, a release records its performer's system as an odd mark, which a server of version 6 passes over. A tractor of version 6 takes odd marks for its own, found that this one differed, and believed no `closed`.

**Fix.** A tractor's performer writes an even mark. No value suits both classes of version 6, so each host writes the one that its own class passes over: the usual heir of a tractor's doubt is that tractor.

**What stays.** A doubt that crosses both classes and versions waits until its holder runs version 7, or for a ruling. So does one of a target with a `system` on a tractor that goes back.

**Test.** `kind.TestAPerformersMarkIsOneThatVersion6PassesOverOnTheSameClassOfHost`.
