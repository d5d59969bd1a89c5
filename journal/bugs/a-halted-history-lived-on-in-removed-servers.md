# A halted history lived on in removed servers

**Found by** a model's test run on real processes. A former sole survivor went back to its old disk while the two later servers were frozen. Two removed servers ran with empty folders, took its map, and copied its shards.
It then heard the later ones, and halted. The removed two were a quorum, and went on saving steps that the site would never have.

It was the fifth loss by a former survivor's old disk, after [one](a-sole-survivor-went-on-alone-again.md), [two](a-sole-survivor-did-without-the-last-server.md), [three](a-sole-survivor-outran-a-later-map.md)
and [four](a-sole-survivor-outran-servers-that-it-heard.md). Each fix had the restarted survivor ask more servers, or wait longer for them.

## Three causes

1. **No answer can show that a survivor's disk is current.** Every server that it knows may have been removed since. The losing run and a plain restart beside two emptied servers have the same disks and the same messages.
   A group of three waits for an operator when two are empty. A forced group did not, so one old disk was enough.
2. **Only the server that halts hears both sides,** and it left without a word.
3. **Nobody dialled a removed server.** If all of a history's servers had been removed, the two sides never met.

My first guess was that the first cause was all. But a server that is removed while dead has an old disk by nature, so the other two need no survivor at all. `spec/removed.pml` has one planted bug for each cause, and each is found with the other two mended.

## The fix

1. A forced group with under three voters lasts only while one of them keeps running. After that it catches up from a later copy, or waits for `abandon`.
   That deleted the rule that discounted answers while a later map was heard, its 220 ms wait, and the hook by which Raft looked at other servers' maps.
2. A server that halts sends the stranger's presence to the servers that it hears, and stops saving meanwhile. Each judges that by its own map, as if it had heard the stranger.
   A bare order to halt would also stop a server whose map is an ancestor of both histories.
3. Each server dials one removed server every 2 s, in turn.

None of it changes what is stored. The new frame goes only on links of version 5, so it works before an upgrade is finished.

## Numbers

Real processes, one run of each, with a step sent every 50 ms. The later servers are frozen for 8 s. The figures are the acknowledged steps that the site lacks: from those 8 s, and from 6 s some time after the thaw.

| Started again | Version 4 | With 2 and 3 | With all three |
| --- | --- | --- | --- |
| The sole survivor's old disk, and two removed servers with empty folders | 141, and 113 | 143, and 0 | 0, and 0 |
| Two old disks and an empty one, of which two servers were removed | 139, and 113 | Not run | 138, and 0 |
| The same, and all three were removed | 142, and 113 | Not run | 142, and 0 |

Under version 4 the second figure grows for as long as the removed servers run. Now all three have exited 0.2 s after the thaw. What is left is the stated limit of several disks that go back while no server that knows better is heard.

## Options

| Option | Why not |
| --- | --- |
| Only 2 and 3. It is the commit "End a second history on removed servers too, and keep its workers". | Survivors still restart by themselves, but one old disk loses steps, and the special rules stay. |
| Count no empty disk's answer for a survivor. | One more rule, and removed servers with their last disks would still pass. |
| Seed three voters, offline, as a restore does. | A site could no longer run on one server while others are fetched. |
| An operator's word for every empty disk. | Replacing one disk is common, and safe. It does nothing about old ones. |
| A generation id on links. | The old disk has the same one. |
| Dial removed servers as often as silent ones, so that a restart hears the site before it saves. | Ten dials a second for ever, at addresses that may be someone else's. A cut or a freeze defeats it all the same. |

## Cost

Survivors that restart before the site is whole need a second `abandon`, even if every other server is back. They needed one already while any was away. It cannot prove that nothing was lost, so it puts pending work in doubt unless the operator says otherwise.
An operator who gives it to an old disk chooses that history: the later servers then halt, with their data.

Ten tests had survivors go on by themselves after such a restart. Their runs look to the survivors just like the losing one, so each keeps its faults and assertions, and now waits for the status to ask and gives the word.

## Tests

`node.TestOneOldDiskBeginsNoHistoryWithRemovedServers`, `node.TestAHistoryThatHaltsDoesNotLiveOnInRemovedServers`, `node.TestASiteFindsAHistoryOfServersThatWereAllRemoved` and `node.TestServersThatAreHaltingSaveNothingMore` each failed without their part.
The second used to begin its history from one old disk, which no longer can, so it now uses two.
