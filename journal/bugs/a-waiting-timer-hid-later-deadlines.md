# With a full spool, a waiting timer hid every later deadline

- **Found by** a model's test run on real processes.
- **How it showed.** A halt started 31 s late, when the link came back.
- **Cause.** The tractor looked only at its earliest alarm, and a timer waits while the spool is full. A timer whose own step was not yet flushed did the same for a moment.
- **Fix.** The search for the next alarm passes over the timers that must wait.
- **Cost.** Not measured.
- **Test.** `host.TestATimerThatWaitsForRoomInTheSpoolHoldsUpNoDeadline`.
