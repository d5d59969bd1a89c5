# A restored site awaited a docked tractor for good

- **Found by** a model's test run on real processes. It came with [the list of awaited tractors](a-restored-site-hid-its-silent-fleet.md), and was never released.
- **How it showed.** After a restore, three subjects were docked before their tractors had linked. The tractors linked, and were later switched off. Status called them silent holders,
  and in that false outage a fourth tractor's lease never lapsed.
- **Cause.** A run left the list only if a tractor took its subject up, or on a fence or a takeover. A tractor that links to a pinned subject after its lease has passed causes none of those.
- **Fix.** The leader strikes the run as soon as its tractor is linked, which is what the manual says. It does so with a plain fence: the restore has ended that run, so the fence lifts no barrier.
- **Not chosen.** Striking at an operator's move would hide a tractor that really has not linked.
- **What failed.** The first test passed without the fix. It had the default lease, and showed the bug only with one that passed before the tractors linked.
- **Cost.** At most a few commands for each tractor, once after a restore.
- **Test.** `edge.TestARestoredSiteAwaitsNoDockedTractorThatHasLinked`. The find's script passes too.
