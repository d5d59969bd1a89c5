# A subject's outcomes shut out its inbox and its requests

- **Found by** a model's test run on real processes.
- **How it showed.** A subject polled 100 sensors, and each outcome owed the next reading. It never took a message, and refused every request.
- **Cause.** The sorts of input had fixed priorities, and the inbox was read only when no step was left. On a tractor, a busy inbox likewise kept timers and deadlines from firing.
- **Fix.** The sorts [take turns](../order-of-inputs.md), and the inbox is read as a turn begins. The same run's message is applied after 2.6 s.
- **Cost.** Not measured by itself. [The order of inputs](../order-of-inputs.md#cost) has that of the whole change.
- **Tests.** `host.TestALoopOfOutcomesShutsNothingOut`, `host.TestAHaltStartsOnTimeBesideABusyInbox`.
