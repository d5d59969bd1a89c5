# A second abandonment took an epoch back

After an abandonment a subject skips more epochs than the lost steps can have used. That count came from the latest loss alone.
If a second, shorter loss took the very step that had skipped, the epoch fell from 2210 to 457 on real processes, and a crane that fences by it refused every new lift.

The skips were then added up, which seemed to cost only numbers. It [cost more, and the clock replaced them](../epochs-after-a-loss.md).
