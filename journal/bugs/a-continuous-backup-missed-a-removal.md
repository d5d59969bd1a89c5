# A continuous backup did not know of a removal

- **Found by** following the manual on real processes: a founder was removed, and the site was restored seconds later.
- **How it showed.** `restore` did not refuse the removed founder, and only named it among those that the site would wait for. With two such founders the site never starts. Nothing is lost.
- **Cause.** Only a manifest lists the removed servers, and a continuous backup wrote one about once an hour.
- **Fix.** A removal begins a new series. `backup.TestAContinuousBackupKnowsOfFoundersThatWereRemovedSinceItBegan` fails without it.
- **Cost.** One more copy of the live state for each removal, at 32 MiB/s. The older series goes on meanwhile.

The backup still lacks the removal until that copy is whole. It lacks it for up to an hour if shard 0 changes its leader within 3 s of the removal, since the next leader takes the series for current.
Putting the names in each cut would close both gaps and cost no copy. That changes the format, and was not built.
