# A tractor that did not hold its subject misjudged the requests that an abandonment lost

- **Found by** a model's test runs on real processes.
- **How it showed.** After a takeover, a tractor forwarded an undated retry that it had refused as superseded, and the crane lifted twice. A docked one said `SAVED` of a lost step, even after a reboot.
- **Cause.** Only a new base told a tractor of an abandonment, and only a tractor with a chain looked at its memory of ids.
  Reading the code showed two more cases: a takeover in the lost steps, and a base that is too short to reach back to the lost positions.
- **Fix.** The memory says two things, and only the second needs trust: that a request has run, and where its step is.
  A request that the tractor saw saved is now forwarded with a date before any loss, so the site gives its first result or refuses it. A lookup that the site cannot answer is `superseded`.
  The shard tells every tractor of a forced recovery, so a docked one stops answering from memory. Of an id that a base did not bring back, the site is asked first if it may have it.
- **Not taken.** Giving a docked tractor a base. That fetches a day's ids for each of them, and a retry could still be forwarded before it came.
  Waking docked tractors was built, and changed nothing: a link ends once its shard has had no leader for 1.5 s, and the next link asks at once.
- **Cost.** Until it holds its subject again, a tractor that was docked at an abandonment answers retries only with a link, as after a restore.
- **Test.** `edge.TestATractorNeitherRunsNorConfirmsALostRequestWhereverItsSubjectIs`. Four of its five cases failed.
