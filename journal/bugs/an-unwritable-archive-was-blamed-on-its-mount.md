# An archive that refused writes was said to be unmounted

- **Found by** a model's test run on real processes, with a store that denied every write.
- **Cause.** Only the first shard's leader tries to make the mark, and the status gave the first server's failure, which was that the mark is missing.
- **Fix.** Any other failure goes before that one.
- **Also.** Servers that find the same bad object each count it, so the status now says "up to".
- **Cost.** None. A script that matches the start of the status's line on bad objects must allow for the two new words.
- **Test.** `archiver.TestTheStatusSaysWhyTheMarkCannotBeMade`.
