# A restore drill cancelled the live site's lift

**Found** by a model's reading of the manual, and then shown on real processes. A backup was restored at other addresses, with the same targets. Its check closed a chosen key, so the live site's call got 410.

**Cause.** A restore could not tell a drill from a replacement, and only the manual warned. A drill's messages would likewise shut the live site's out of other sites, and [its continuous backup](a-drill-became-the-default-backup.md) could pass for the live one's.

**Fix.** A restored site's map marks it as a drill, unless `restore` has `--replace`. Its hosts call no performer, its guests dial no other site, and it keeps no continuous backup. A command that ended that [was removed](a-drill-was-not-kept-apart.md).
A backup has a hash of its taker's boot, host name and address. A founder in that very place cannot run beside the earlier site, so it needs no flag. That [proved wrong](a-restore-in-an-old-place-went-live.md).

Three other ways were weighed, and not built:

- Refusing a restore with no flag breaks the drills that the manual describes, and they would then pass the flag.
- Asking the earlier servers proves nothing by silence: the live site may be restarting, or behind a firewall.
- The same addresses alone prove nothing either, on loopback or in another namespace.

**Tractors.** At first a tractor whose `uplinks` named a drill acted as usual. The drill rejected its unsynced steps, as any restored site does, and handed it the subject with every doubt, which it then checked.
A drill's servers now refuse the link before they say anything, and so does a server that does not know its site yet. That costs one look at the map for each link.

- Having the tractor compare cluster names would not do. One without a credential has none, one with the drill's credential has the drill's, and a real restore may change the name.
- A flag on the link would leave tractors of version 6 as they were. The refusal covers them too.
- A drill whose servers run version 6 cannot be told from a restored site.
- **Test.** `edge.TestATractorTakesNothingFromADrill`, with and without credentials.

**Cost.** A real restore takes one more flag. Without it, calls and messages wait, and the status says so.

**Tests.** `backup.TestADrillTouchesNothingOutsideUntilItReplacesTheSite`, `backup.TestADrillLeavesNoBackupForALaterRestoreToTake`.
