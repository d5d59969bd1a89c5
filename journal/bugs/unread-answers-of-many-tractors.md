# Tractors' unread answers had no bound over all of them

- **Found by** a model's reading. Its first suspect, the 96 MiB of calls that each tractor may hold, already had a bound of 1 GiB for all, but no test of it.
- **How it showed.** 24 tractors that each asked for four pages and read none took 110 MiB. Each could have taken 64.
- **Cause.** Unread answers were counted only for each tractor.
- **Fix.** They are added up too. Past 1 GiB, a tractor with over 256 KiB unread loses its link.
- **Cost.** While that much is unread, a sound tractor on a slow link loses it too when it asks for a large page.
- **Test.** `relay.TestManyTractorsTogetherTakeABoundedPartOfAServersMemory`, with the bound at 16 MiB. It was not run on real processes.
