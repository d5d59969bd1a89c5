# A reader was led into the history that followed an earlier release's restore

- **Found by** a model's test run on real processes.
- **How it showed.** Version 3 restored a site, a subject wrote, and the site was upgraded. A position from the lost history, with no hash, read on in the new one.
- **Cause.** Only format 4 records where a journal went on after a restore.
- **Fix.** A restored site's epochs count from the clock, so an entry's epoch says whether it follows a restore. A cursor with no hash is judged by the entry at its position. The same missing record hid from other sites that an echo may repeat a message, and a second test run saw one applied twice. Such a sender now calls all of its journal new, so its echoes are parked.
- **Cost.** On a restored site, such a read fetches one more entry.
- **Test.** `shard.TestAReaderIsToldOfARestoreThatAnEarlierReleaseMade`.
