# A call that had sent nothing counted as sent

**Found** by a model's test runs on real processes, against a target whose handshake took 5 or 6 s. A call left 5 s after its cancel. Another got 4 s of its timeout of 10, and ended in doubt. A proxy's 308 put 24 of 60 in doubt.

**Cause.** The host took a call for started once it had called the performer, and one deadline covered both connecting and answering.

**Fix.** The last look at the lease fails once a cancel, ruling or report has overtaken the release. The timeout starts at the first byte. A 307 or 308 leaves the commitment open. See [Sending a call once](../sending-once.md).

**Cost.** A call can now hold its slot for twice the timeout.

**Tests.** `host.TestACallThatIsCancelledWhileItConnectsIsNotSent`, `conformance.TestNoCallIsSentTwiceAndOneThatSentNothingIsNotInDoubt`.
