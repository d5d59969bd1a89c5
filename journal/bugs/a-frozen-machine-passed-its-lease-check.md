# A simulated lift began late on a frozen machine

**Found** by a model's run of 2,900 fresh seeded days. On day 202444 a lift began 11 ms after its latest start. It was taken for a fault in a tractor's upper bound on the time, until the freeze was read.

**Cause.** The rig's. A frozen machine's clocks stand still, but its goroutines run. So the check passed by a time that no real process could read, 16 ms into a freeze.

**Fix.** A simulated lift waits for the thaw before its check, which must then refuse it. The checker is unchanged. It costs the product nothing.

**Test.** The seeded days. A seed does not fix a run, so that day cannot be relied on to show it.
