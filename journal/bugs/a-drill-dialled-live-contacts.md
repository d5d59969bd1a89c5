# A drill dialled the live servers under `contacts`

**Found by** a model's test run on real processes. [The first fix](a-drill-was-not-kept-apart.md) checked only the settings that `restore` reads.

**How it showed.** A drill's founder took the name of a live one that was rebooting, at each contact, and kept it out. A contact on a new disk joined the drill, and said `SAVED` of steps that the live site never got.

**Cause.** Every process dialled its contacts, and sent its map to any that had none. The live site has no address of the drill, so each such link began at the drill.

**Fix.** A process with a drill's map takes only the founders' addresses from its settings. The drill's own later servers dial those, and are then found by the map.
That was not enough: an empty founder has dialled its contacts before it gets the map. So it then ends its links, and the dials that are under way, before it passes the map on.

**Not built.** Refusing every link between two sites. A real restore's survivors learn over those links that they must stop.

**Cost.** In a drill, `contacts` cannot correct a later server's address. A drill's process with contacts links twice as it joins.

**Left.** An empty process that hears live contacts and no server of the drill joins the live site. Its disk and settings are those of a new live server whose founders are gone, which is what contacts are for.

**Tests.** `backup.TestADrillShutsNoLiveServerOutOfItsContacts` and `backup.TestADrillTakesInNoEmptiedContact` failed without the fix, and the second with only its first half.
`backup.TestADrillGrowsByAServerThatIsNamedLikeAContact` guards a sound use. `backup.TestADrillsEmptyServerThatStartsFirstStaysOutOfTheLiveSite` is expected to fail.
