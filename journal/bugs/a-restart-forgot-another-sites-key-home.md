# A restart forgot another site's key home

**The bug.** North named itself the home of a system's keys, and south said `each`. South held its key, as it should, but only its servers' memory had north's word. Once they had all restarted during a cut, it ran the key too.
`node.TestASiteThatRestartsAloneRemembersAnothersKeyHome` showed it.

**A second way.** A guest spoke only for the hosts that were up, and a guest that named nothing lifted the hold. So it was enough that north's one worker stopped, with no cut at all: `node.TestAKeyHomeOutlastsTheAbsenceOfTheHostsThatNameIt`.

| Option | Outcome |
| --- | --- |
| Save what was heard, and no more | A site that drops its home and restarts joins no other site, so the hold would never end. |
| Also have a site that once named a home always join the others | My first plan, which failed on paper and showed the second way. Its servers start before its workers, and would say that it names nothing. |
| Have every host announce `each` too | It would add to every presence of every cluster, and presences already list actions and systems. |
| Keep it in the site's map | Not built. It would outlast the replacement of all servers, but needs a format's rule, so it would wait for the finish. |
| A file on each server, and a home that only a declaration withdraws | Chosen. |

**The fix.** A server saves each site's homes in `key-homes`, and announces the holds from it in its first presence. It saves its own site's too. When a host with that action or system is heard and none names the home, its guests say `each`, and only that or another home ends the hold.
`node.TestARememberedKeyHomeEndsWhenItsSiteWithdrawsIt` changes the settings while both sites restart.

**Cost.** One small write when a declaration changes, and nothing where no home was ever named. A site that once named one goes on joining the others. If a site or its action is gone for good, an operator deletes the files.

**What is left.** A server saves only what it has heard itself. A site that is restored, or replaces all its servers, during the cut is again one that has never heard the other.
If a site's own hosts disagree, it withdraws its home while only those that name none are up.
