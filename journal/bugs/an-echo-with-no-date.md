# An echo with no date

- **Found by** a model's test run, with real tractors of version 3 on today's servers.
- **How it showed.** After a restore, such a tractor's echo opened a commitment. Its subject was docked, or the tractor upgraded, and an operator ruled it fulfilled. The handler set a timer that was no echo, and a crane lifted a box twice.
  So did a site that was never restored, on a message from that tractor.
- **Cause.** An echo with no `echo_until_unix_ms` runs out. The [earlier fix](an-echo-ran-out-on-an-older-tractor.md) dated only the timers that an older tractor set itself. Its commitments and messages passed the undated echo on to newer hosts.
- **Fix.** The shard dates the timers and messages of every undated echo, whoever took the step. Only a timer's wait uses an echo up, so this also covers one that came through a commitment, a parked item or a message that was sent again from the journal.
  In the same run each of ten boxes was lifted once, and no step was rejected.
- **Not done.** Dating the commitment's row looked simpler. But by a reading of the code, a ruling could then end the holder's undated copy of a harmless one and not the row, and the shard would refuse the holder's next step.
  So a ruling still took an undated harmless commitment as outlived, however soon after the restore it came. Now [the ruling brings the date](a-ruling-brings-its-own-date.md).
- **Cost.** An echo from a restore that version 3 or earlier made also stops running out, if it sets a timer once the site is upgraded. It then takes a ruling like any other.
- **Tests.** `shard.TestAnUndatedEchoDoesNotRunOutOnANewerHost`, `shard.TestAnOlderTractorsEchoLeavesItsSiteWithADate`.
