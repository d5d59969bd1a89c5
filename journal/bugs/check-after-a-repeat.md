# A check after a repeat did not wait for the first call

**Found by** a model's reading of the code, and then shown in a test and on real processes.

**How it showed.** A subject was taken over during a slow call of a deduplicated action. The new holder repeated it, the target refused the repeat, and the key was checked at once.
The first host was heard and still at work, so the check could close a key that was in use.

**Cause.** A check asked only the host of the latest release, and nobody if that release was its own. A repeat replaces the release, so every earlier caller was forgotten.

**Fix.** Before the check of a commitment that has been repeated, every server and worker that is heard is asked, this one too. A tractor has its server do that.
Keeping the earlier runs in the commitment would ask fewer, but changes stored rows and knows nothing of old ones. Holding back the repeat is not enough, since a host may be heard again later.

**Cost.** One message to each host for such a check. A host that is heard and does not answer in a second puts the check off.

**Test.** `node.TestACheckAfterARepeatWaitsForTheHostOfAnEarlierCall`.
