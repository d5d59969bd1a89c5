# An echo applied a message a second time at another site

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** A timer in a backup fired and told another site. After the restore it fired again, and the receiver recorded the box twice.
- **Cause.** Everything from a later era was new to the receiver.
- **Fix.** A sender says where its journal went on after each restore. If the receiver took a message that this journal lacks, it parks each echo from that sender as `may_repeat`, with no try to come. An operator discards it, or retries it as new. Echoes to receivers that had nothing from the lost history are applied as before.
- **Cost.** The sender's later messages to that receiver wait behind it, since their order is promised. Each such echo needs its own ruling, also after later restores.
- **Test.** `backup.TestAnEchoThatMayRepeatAMessageAwaitsARuling`. `backup.TestMessagesBetweenARestoredSiteAndAnother` asserted the repeat, and now rules on it first.

Dropping an echo with the content of a lost message was considered. A caller may have caused an equal message after the backup, so that could drop one that never came.
