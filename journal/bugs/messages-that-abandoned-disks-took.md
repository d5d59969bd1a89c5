# Messages that only abandoned disks had taken were not sent again

**Found by** a model's test run on real processes.

**How it showed.** One site sent three messages to another. Two servers there took the second, and were abandoned. The receiver had the first and third, and nothing reported the gap. The same held between two shards of one site.

**Cause.** A sender sent again only when the receiver's site had a new era, and only a restore makes one.

**Fix.** A forced shard now opens the same gap in a queue as a restore does, and the same code closes it from the sender's journal.

- Each batch carries its shard's count of forced recoveries, and each delivery names the count that its sender knows. A delivery under another is refused, so no message overtakes a lost one. Earlier releases name none, and are served.
- Within a site, each queue now has the row that says which part of the journal it has delivered.
- What is sent again is an echo, so its actions are in doubt. It lasts from the time of the sender's entry, so no shard needs to know when its lost history ran.
- An echo's own messages may repeat those of the lost step, at a receiver that lost nothing. So each journal records where it went on, and a receiver whose mark is beyond that parks the echo's message as `may_repeat`. The first design missed this.

**A second bug.** That test run had also seen tractors' messages applied twice, and on real processes it repeated, action and all. A tractor uploaded a step again that only the abandoned disks had saved. Its message then had new leaps, and passed for new. Now a receiver parks such a message, if the tractor's chain went on unbroken and the position is one that it has had.

**Cost.** Each delivery within a site reads and writes one more row, and live state has one more for each pair of sender and receiver. That was not measured.
After an abandonment, each queue to a forced shard waits for one question to its receiver, and each new leader looks through those rows.
A queue whose lost messages are in a segment that cannot be read waits, and the status says so. So does one to a forced shard whose site is half upgraded.
A receiver that heard from lost steps parks every later echo from that sender, and the sender's other messages wait behind them: 1,650 in a run with two abandonments under load.

**What it leaves.** Work that was still pending in the surviving state runs again as new work, as before: an inbox item, a timer, or a message whose delivery its sender had not yet recorded.
Deliveries from before format 4 are not listed, unless they were still kept for another site.

**What was dropped.** Marking each message as it sets out, as between sites, would cost a round of the log for each. Marking it when it is written would make echoes of all that waited for a stuck shard.
One count for the whole site would miss a shard that is forced a moment after another.

**Tests.** `backup.TestAMessageThatOnlyAbandonedDisksTookIsSentAgain`, `backup.TestAMessageThatIsSentAgainAfterAnAbandonmentRepeatsNothing`, `backup.TestMessagesAreSentAgainAfterEachAbandonmentAndARestore`,
`backup.TestAShardThatWentOnEmptyIsSentItsMessagesAgainByTheOthersOfItsSite`, `shard.TestAMessageThatAnAbandonedStepMayHaveSentAwaitsARuling`.

**Fixed later.** [A tractor's new message was held](a-tractors-new-message-is-held.md), and [pending work ran again](../pending-work-after-an-abandonment.md).

**The wait behind a lost segment was looked at again,** and kept. Going on would move the receiver's mark past the lost messages, so a copy that is put back from a backup could never deliver them.
A model then tried it in memory, in "Try closing a gap past a segment that has no copy". The new message arrived. The segment was put back, and two minutes later the older message had still not come.
Without the change both arrived, in order. A first try changed nothing, since a plain read of a journal does not tell a lost segment from one that is away.
Going on thus turns a wait, which the status shows, into a loss. It needs an operator's word for each such gap, which [`loss close --write-off`](../one-record-of-a-loss.md#lost-files) now gives. `backup.TestALostSegmentHoldsUpNoNewMessageAfterTheReceiversAbandonment` tests that.
