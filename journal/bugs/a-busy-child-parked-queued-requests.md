# Queued requests that only waited for an app's child were parked

**Found by** a model's test run on real processes.

**How it showed.** A worker came back to 600 queued requests of 100 ms each. 280 were journaled as failed and parked before they ran.

**Cause.** The child's queue took any command with no sender or timer for one whose caller can try again, and refused it after 10 s.

**Fix.** The one function that can park a command marks its input as accepted, and such an input waits for its place.

**Cost.** Its subject waits as long.

**Tests.** `child.TestRequestsThatFindNoPlaceAreRefusedForNow`, which now has queued requests too.
