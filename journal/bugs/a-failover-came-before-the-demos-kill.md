# The demo failed on a starved machine

- **Found by** CI, once, beside other heavy work.
- **How it showed.** `tessel demo` said `NOT TRUE the crane has the call but has not answered, so the commitment is open`.
- **Cause.** The demo assumed that no failover comes before its own kill. A server that stalls for a moment is fenced, and its call is then rightly in doubt. Stalling each server in turn gave the same line in 2 of 2 runs.
  The failed run kept no journal, so that this was its cause is an inference.
- **Fix.** If the journal shows a later epoch than the call's, the demo accepts a doubt, says why, and goes on. A doubt with no such epoch still fails it.
- **What failed.** 200 runs at a load of 200 to 300 on 32 cores did not repeat it.
  The first fix still killed the server that had made the call, so the later checks could hold before the kill. A review by another model caught that, and the demo now kills the last holder. If that spares the caller, its own report may settle the commitment.
- **Cost.** None.
- **Test.** `test.TestTheDemoGoesOnIfAFailoverComesBeforeItsKill`.
