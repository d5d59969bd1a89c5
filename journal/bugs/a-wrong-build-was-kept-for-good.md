# A wrong build was kept for good

**Found** by reading the manual beside the code. It said to mend a wrong `apply` within the period. But the running build makes the beginnings, of entries that are a period old, and on a busy site some expire every minute.
In a test, a build that added each number twice ran for 5 s and was rolled back. Its states stayed.

**Cause.** The only guard was a host's own: ten minutes after a load had found a difference. A sleeping subject is not loaded, and after those minutes expiry went on, whether or not anyone had looked.

| Option | Why, or why not |
| --- | --- |
| Only a build that has run for a whole period makes beginnings | A site that deploys weekly would never expire. |
| Each deploy needs a confirmation | Every deploy then warns, and nearly none changes an `apply`. |
| A digest of the state in each segment, to compare with | It would show every change. It costs an encoding for each subject and seal, and a new format. |
| Compare each subject's newest snapshot, wherever it is | A sleeper with entries in many spans is replayed whole for each of them. |
| **A new build waits an hour** | Most wrong deploys are rolled back by then, and the awake subjects have been loaded and compared. A server keeps this in memory, so its restart costs an hour too. |
| **Compare the snapshot that a beginning replaces** | Its entries are in the span, and at hand. It also covers a TypeScript snapshot, which a load passes over without comparing. |
| **A difference holds expiry until an operator confirms again** | The shard has both times already. Nobody else can say which build is right. |

**Cost.** One more replay, of a subject whose snapshot is another build's and is about to go. No step pays, and no format changed.

**Clocks decided the hold at first.** It compared the time of the difference with that of the confirmation. After one confirmation by clocks that were ahead no difference held anything, and one that such clocks had found could not be confirmed.
A shard now dates a difference that is news to it after the last confirmation, and a confirmation after all that it has (`expiry.TestNoClockDecidesWhetherAChangedApplyWasAgreedTo`). A flag in the shard's row would have needed a field.

**What stays.** A changed `apply` that runs for over an hour and that no snapshot shows: in journals too short for one, behind a new version's upgrade, or in TypeScript if every subject wakes first.
That cannot be told from a build that is right, so the failure model has it. The digests would end it.

**Tests.** `expiry.TestAWrongBuildThatIsSoonRolledBackLeavesNoMark` and `expiry.TestAChangedApplyMakesNoBeginningUntilAnOperatorAgrees`.
The first passed without the fix at first, which showed [another bug](a-quiet-shard-never-expired-between-restarts.md).
