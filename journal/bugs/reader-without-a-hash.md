# After a restore, a reader without a hash was led into the new history

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** A reader had read to position 5, and the backup had 1. It resumed with `after=5`, kept four steps that no longer existed, and never saw four that did.
- **Cause.** A cursor was checked only if it had a hash.
- **Fix.** A subject's row records where its journal went on after a restore. The API refuses a bare position past the first such place as `wrong_cursor`, and asks for the hash. A read from the head now gives a hash to go on with. `Load` and the followers send theirs. The console, which only jumps to a page, says `any_history`.
- **Cost.** A position cannot say which history it is from, so right readers without a hash are refused too, for good, on every subject that a restored site has written. Restores by version 3 recorded no such place, and its tractors do not check.
- **Test.** `backup.TestAReaderWithoutAHashIsNotLedIntoTheNewHistory`.
