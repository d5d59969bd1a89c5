# A comparison's batch missed the leap of inbox sequences

- **Found by** a model's reading of the code. It was shown on a shard in memory, and not on real processes.
- **How it showed.** A retry was due when a shard was forced to go on. A comparison fired it, and it got the sequence of an abandoned item, which an offline tractor may have taken.
- **Cause.** A comparison's batch sets no limit on alarms, which means 512. It bears no term either, and the [leap](an-abandoned-items-step-took-a-new-one.md) goes by the term.
- **Fix.** From format 4 on, such a batch fires nothing. Earlier formats have no leap, and replay as they did. The only other batch without a term is a restore's, which leaps by its own time.
- **Cost.** A timer or retry that falls due as a comparison is applied waits for the shard's next batch. That was not measured.
- **Tests.** `shard.TestAComparisonAfterAnAbandonmentReusesNoSequence`, `shard.TestAComparisonOfAnEarlierFormatStillFiresRetries`.
