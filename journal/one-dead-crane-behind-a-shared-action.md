# One dead crane behind a shared action holds up the others

**Found** by a model's reading of the code, in [breakers.md](breakers.md), and shown by the test below. It is **not fixed**.

**Cause.** A breaker is for a whole action. Each untried commitment for the dead crane takes one probe, up to 30 s apart, so a sound one behind 50 of them waits for over 20 minutes.

**Why it stays.** Until it has called a sound crane, a host sees the same as in an outage of the whole target: every call fails. To find the sound commitment it must try them all.
In a real outage that is what the breaker is there to prevent, since each call that gets a 503 is in doubt. Any other order of probes has an order of commitments that defeats it.
A fix needs the application to name each commitment's destination. Today it does that by giving each an action of its own.

**Test.** `host.TestOneDeadCraneBehindASharedActionHoldsUpNoOther`, which is expected to fail.
