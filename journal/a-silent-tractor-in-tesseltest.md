# A silent tractor in tesseltest

**Problem.** `Site.Silence` only changed what the timers on a tractor's presence saw. The subject went on as if linked. So a test of "halt at the deadline,
even in a lane" passed, and on a real tractor, whose timers wait for the link, the vehicle drove on. The freight example's own tests had a silent tractor report to its job.

**Options.**

| Option | Why not |
| --- | --- |
| Start a real tractor at `Silence`, and undock to it | The usual test falls silent during an action. That call would stay with the server, so its end would wait in the inbox, where a tractor handles it at once. |
| A real tractor for every subject | The rig's clock jumps a day in one step, and a tractor's leases and links run on elapsed time. |
| One shard, with the subject's inbox hidden and its outbox held | The site would see provisional steps, as when a key's holder is cancelled on board, and a takeover could not reject them. |
| **A second copy of the shard, and a spool** | Chosen. |

Only the last was built. It has a tractor's own structure. At `Silence` the rig replays its log into a copy, which takes the subject's steps and gives no inbox. `Hear` applies them to the
site, and a takeover or a lapse drops them. One hook in the host, `MayStart`, holds new releases back. It replaced a rewriting of each promise's `on_board`.

**How they are kept alike.** Fourteen stories run both in the rig and on a real tractor with three servers, against one expected result. Seeded days of eight random steps are compared after each step.

**What those found.** I had a tractor put its actions in doubt as it restarts offline. It does so only when the site's notice reaches it. Then 17 of 300 random days differed, in four ways:

- The rig has one run for all hosts, so a crash fences the tractor's too. I first uploaded the spool before the fence, and a later takeover then rejected nothing.
  Now the steps stay on board, and `Hear` applies the log again with them ahead of the fence.
- A takeover of a tractor that is heard must put in doubt what it has put off, since it keeps those releases.
- A tractor that falls silent after its takeover must not report.
- The host kept its view of a subject whose every step had been rejected.

After that all 300 agreed. 24 of them are in the tests.

**What differs still.** After a power cut offline, the rig's notice of doubt comes ahead of the messages that arrived later, where a site's comes behind them.
After a takeover or a lapse, a request goes to the server, so a test cannot go on recording on a tractor that has yet to hear of it.
