# After an abandonment, a tractor's new message is parked as a repeat

[Format 5](../pending-work-after-an-abandonment.md) fixes this: the retry is refused before it runs, so its message needs no hold. What follows is about format 4.

- **Found by** a model's test run on real processes.
- **How it shows.** Six requests on board each sent a message to another site, and those steps were abandoned. The tractor took its subject up again, and the message of a new request was parked as `may_repeat`. It was first seen after a reboot, but needs none. Nothing is lost or doubled.
- **Cause.** `noteCut` takes the Begin of a new chain for a reboot that is uploaded again. So the receiver holds every message from a position that it has had.
- **What failed.** A build in which no Begin resumes a chain let the new message through, on real processes. But when the caller retried one of the six, the tractor ran it again, and the crane lifted twice. Today that message is held.
  A word from the tractor that its chain is new would do the same. The surviving shard has no record of the lost ids, so a new request and a retry look alike to it. So do a new message and one from [pending work](../pending-work-after-an-abandonment.md).
- **Not built.** The tractor could keep the ids of the lost chain, and vouch for each step. That needs new records in its spool and checkpoint, and fields in uploads and parcels. It would still not know the requests that a server ran in the lost history.
- **Tests.** `shard.TestOnlyAStaleTractorsMessagesAreHeldAsRepeats`, and for the retry `edge.TestATractorGoesOnAfterStepsThatItUploadedWereAbandoned`.
