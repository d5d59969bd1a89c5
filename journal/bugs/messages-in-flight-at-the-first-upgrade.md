# A message that the first release had sent was new work to a restored site

- **Found by** a model's test run on real processes, in 6 runs of 9.
- **How it showed.** A site of the first release was stopped for its upgrade under load. The site that it sent to was lost and restored. The one to three messages whose receipts had not been saved came as new work, and the crane lifted twice.
- **Cause.** The first release does not mark a message before it sends it. So they were marked later, as first sent to the restored site.
- **Fix.** At the upgrade, all that waits for a site whose era the shard has never recorded counts as sent in the first era.
- **Cost.** If that site was ever restored, those messages are echoes there, though most had not set out.
- **Test.** `shard.TestMessagesThatWaitedAtAnUpgradeFromTheFirstReleaseMayHaveSetOut`.
