# One dead crane behind a shared action holds up the others

**Found** by a model's reading of the code, in [breakers.md](breakers.md), and shown by the test below. It is **only partly fixed**.

**Cause.** A breaker is for a whole action. Each untried commitment for the dead crane takes one probe, up to 30 s apart, so a sound one behind 50 of them waits for over 20 minutes.

**What was done.** Probes now come from both ends of the line in turn, so a sound commitment that is among the newest is found within a minute or two. One with many dead ones on both sides still waits.

**Why the rest stays.** Until it has called a sound crane, a host sees the same as in an outage of the whole target: every call fails. To find the sound commitment it must try them all.
In a real outage that is what the breaker is there to prevent, since each call that gets a 503 is in doubt. Any other order of probes has an order of commitments that defeats it.
A fix needs the application to name each commitment's destination. Today it does that by giving each an action of its own.

**Test.** `host.TestANewCommitmentDoesNotWaitBehindADeadCranesBacklog`, and `host.TestOneDeadCraneBehindASharedActionHoldsUpNoOther`, which is expected to fail.
