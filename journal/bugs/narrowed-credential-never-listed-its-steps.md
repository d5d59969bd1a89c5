# A tractor whose credential was narrowed never listed its steps

- **Found by** a reading of the code.
- **How it showed.** Steps from under a wider credential sent a message that the new one forbids. They and all later steps were neither saved nor listed, even after a takeover. Only a wider credential ended that.
- **Cause.** The relay refused such an upload itself, so the shard never saw that its writer had lost the subject.
- **Fix.** The relay marks the upload as forbidden. The shard saves none of it, and lists it once the subject is taken over. The tractor can then be undocked.
- **Not done.** Rejecting the steps at once. A credential that is too narrow by mistake would cost all later offline work, so they wait for an operator's choice.
- **Cost.** Each try, once a second, now goes through the shard's log.
- **Test.** `edge.TestATakeoverListsTheStepsThatACredentialNoLongerAllows`.
