# Any reporter could settle any work, and any sender fire a timer

- **Found by** a model's reading of the roles.
- **Cause.** A token is no secret, and the role `report` covered the cluster. A command did not say whether callers may send it, so each handler had to check `d.Timer()` or `d.From()`.
- **Fix.** A credential names its systems, by id or as `SITE/KIND/ACTION`. The gateway compares them with the commitment that it reads anyway. A kind marks a command internal, and the host refuses it in the one place that requests, queued requests and tractors all pass.
- **Not taken.** Matching an action's bare name would let one terminal's crane report on another's. Refusing the credentials of version 6 would put all accepted work in doubt during an upgrade, so those still report on anything until they are revoked.
- **Cost.** None for a report. One search of a short list for each request.
- **Tests.** `edge.TestAReporterSettlesOnlyItsOwnSystemsWork`, `pki.TestAReportersCredentialNamesItsSystems`, `tesseltest.TestOnlyTimersAndMessagesSendAnInternalCommand`.
