# Tractors before version 4

**Problem.** Three known issues were faults on board old tractors, which no server can mend. Serving those tractors took special cases in
the relay, the shard's answers and the host, and one of them had just broken something else: before it hurried a hung handler for a move, a host asked
which version the next tractor ran. A tractor may not ask that, so its dock waited 30 s.

**Choice.** Servers refuse a tractor before version 4 at its greeting.

- *Refusing alone would lose steps.* A refused tractor is silent, so its lease would lapse, a server would take its subject, and all that it recorded
  meanwhile would be rejected. So the fleet lets no lease lapse for a holder that is too old. The version comes from the run's own row, which
  each leader reports, so it outlasts restarts. Such tractors count towards no outage either, or a few would stop the lapses of all others.
- *Letting it introduce itself first* would name docked ones too, since the greeting has no name. Rejected, from reading its link: it would count
  itself online at every redial, so its callers would wait and get `unknown` where they now get `offline` at once. A docked one has no step at stake.
- A server of version 4 still relays for it during a rolling upgrade. So the shard gives it no subject, and no move may name it.

**What stayed.** I expected to delete about 350 lines, and less than half could go. Whatever decides a verdict or a row must stay, since logs of
formats 2 to 4 hold such tractors' steps and an upgraded tractor uploads more: `shelveTries`, undated echoes, `noteExactness`, `behindHeldBack`.
So must the quotes of an `Idempotency-Key` while a first-release tractor holds the subject: a retry that is queued at the site without them would
run beside the one in its spool. What only shaped answers went: `markOtherKeys`, `holdForRulings`, `takesOnPutOff`, and the branches of the relay.

One of the three faults lives on in old spools: a failure that such a tractor recorded uses up a queued copy when it syncs. It syncs before
the upgrade can be finished, so under format 4, whose verdicts are fixed.

**Old servers.** The client probed for the first release before each listing with a newer filter. Other fields are ignored by old servers too, such as
the doubt that a ruling names. It now refuses any server before version 4, once for each link. Servers say their version from 5 on. One that says none is asked
for a dry run of `EndEcho`, which came with 4. That probe goes when version 4 does.
