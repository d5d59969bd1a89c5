# A retry after an unsettled receipt ran again after a restore

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A request under the caller's own id was saved, with its action under way. The site was lost, and `client.Again` gave `UNKNOWN`. After the restore the next `Again` ran it anew, and the crane lifted twice.

**Cause.** The client remembered an id's date only after `UNKNOWN`, and a call that had reached no server had no date to remember.

**Fix.** It remembers the date after any receipt that is neither final nor a refusal. A call with no attempt is dated by the last era that the client knew, or by its clock.

**Cost.** The same 131,072 places hold more kinds of id, so a caller with many queued requests turns them over sooner.

**Test.** `TestARetryAfterAnyReceiptThatIsNotFinalSaysWhenItWasFirstSent`.
