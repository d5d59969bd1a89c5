# Sites that never met both ran a key

**The bug.** A site held its keys only once it had heard another name a different home. Two that disagreed and had never been linked, or of which one was restored during a cut, each ran the key. The failure model called this undecidable, which it is not: silence was taken for agreement.
`node.TestSitesThatDisagreeAndNeverMetDoNotBothRunAKey` shows it.

| Option | Outcome |
| --- | --- |
| A home waits until each other site has saved its name | My first plan. A site that says `each` runs a key during the cut, the cut heals, it saves the home, and the home runs the key again. |
| Sites that say `each` wait for each other too | It would link every server of six terminals to every other site, and stop a restored terminal's own keys while another is down. |
| A home waits until each other site has saved its name, and hears no host that says otherwise | Built, and a test failed: servers start before workers, and accepted for a worker that had said `each`. |
| The same, and a site that has ever had the action or system must name the home itself | Chosen. |

**The fix.** A server announces the homes that it accepts. The home's guests hear that, and its servers save it in `key-homes`. Hosts start nothing under a named home until some server says that all have accepted, so a host that has heard nothing yet waits too.

**Cost.** A new or restored home depends on every other site once. So does a home in a cluster that is partly on version 6, which heeds no home. Each keyed release under a named home looks up two names.

**Tests that changed.** Where south says `each` from the start, north used to run the key and now waits, so `TestSitesThatDisagreeOnAKeyHomeRunNoKeyOutsideIt` expects no charge. Three tests of remembered homes now agree first, and disagree afterwards.

**What is left.** Keys do not move with a home, so [a new one waits for them](a-key-ran-again-at-its-new-home.md). A site that accepted a home, and is then restored during a cut with its settings changed to `each`, runs keys of its own, as it was told to. Carrying `key-homes` in backups would narrow that to backups from before the home was named.
