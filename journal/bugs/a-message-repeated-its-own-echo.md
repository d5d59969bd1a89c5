# A message in a newer backup repeated its own echo from an older one

- **Found by** a model's test run on real processes.
- **How it showed.** The older backup had a timer, and the newer had the message that it sent, still waiting. The older was restored first, and the other site took the echo. Then the newer was restored. Its message was applied too, as new work, and the crane lifted twice.
- **Cause.** [`may_repeat`](echo-applied-twice.md) looked only at echoes. Here the echo came first and the original second.
- **Fix.** A receiver's mark says whether its era brought an echo. A message from an earlier era is then parked as `may_repeat`, if the sender's journal lacks that era's messages.
- **Cost.** Each message that waited for that receiver needs a ruling. None does if the older backup's site sent it only new work.
- **Test.** `backup.TestAMessageInABackupThatMayRepeatItsEchoFromAnOlderOneAwaitsARuling`.
