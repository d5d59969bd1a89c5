# A damaged backlog ended a running tractor

- **Found by** a model's test run on real processes.
- **How it showed.** One bit of a lane's steps flipped on the disk. When the link came back the tractor exited, and the whole steps waited until somebody started it.
- **Cause.** Only a start salvaged the spool. To the uploader, every error was fatal.
- **Fix.** The spool is salvaged while it is open, and the upload passes over the damage. If the site has the damaged steps already, the chain goes on.
  Otherwise it lists the later ones as rejected, the callers get their verdicts from its journal, and the tractor takes its subject up again. A segment that is unreadable, cut short or missing counts as damage too.
- **Not chosen.** Ending the chain at once, as a start does, would tell waiting callers that steps were rejected which the site then saves.
- **Cost.** None. A damaged step that was never uploaded is lost, as after a start.
- **Tests.** `edge.TestARunningTractorSalvagesItsBacklog`, `edge.TestDamageToStepsThatTheSiteHasCostsARunningTractorNothing`.
