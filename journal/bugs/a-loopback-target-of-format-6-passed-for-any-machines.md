# A loopback target of format 6 passed for any machine's

**The bug.** A release of format 7 mixes the machine's name into the mark of a loopback URL. One of format 6 left it out, so that version 6 would know the mark, and every machine took that mark for its own, after the finish too.
Another machine's system could then call the key closed, and the action ran again. It was found by reading, and `kind.TestALoopbackTargetOfFormat6IsAnotherSystemOnEachMachine` failed.

| Option | Outcome |
| --- | --- |
| Believe the old mark only on the host that made the release | My first plan. A commitment's release has a run and an epoch, and no host's name, so each check would have to search the journal. |
| Believe it only until the finish | Not built. It repeats the call for as long as the upgrade is unfinished. |
| Keep the old mark, and put the machine in the half for checks | Not built. Version 6 would still end those doubts, at any machine's system, and the `check_url` would go unrecorded. |
| Record the machine at format 6 too, and believe no mark that lacks it | Chosen. The field is the same, and to version 6 it is only another address. |

**The fix.** `Address.Has` takes one mark. The mark that version 6 made of a loopback URL counts only through `moved_from`, which is an operator's word that the system is the same.

**Cost.** Where a loopback target's doubt crosses between the versions, `closed` is not believed and no repeat is sent, even on one machine. A check that finds the work done still ends it.
Version 7 has `moved_from` for that. After going back to version 6 it takes a ruling. A tractor of version 6 compares no mark of version 7, as before. Other URLs record what they did, and a release does no more work.
