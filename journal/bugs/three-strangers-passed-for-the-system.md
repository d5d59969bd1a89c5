# Three strangers passed for the system

A second reader of [which system a call went to](../which-system.md) compared its paths with each other. Each case has a test that failed.

| What happened | Fix | Test |
| --- | --- | --- |
| A target with a `system` took a 200 that lacked the id for done, in the second after the id was last stated. A proxy's default page would fulfil every call under way. `Post` and TypeScript's `post` gave a doubt. | A doubt here too. A refusal with no id still counts, since a proxy's is true, and doubting its 413 would send the call again for ever. | `builtin.TestAStrangersSuccessFulfilsNothing` |
| `0.0.0.0:9000`, `:9000`, `brake.localhost`, `/dev/ttyS0` and `unix:` addresses counted as one system on all machines, so a server's own controller could close a tractor's key. | They count for each machine, as `127.0.0.1` does. | `kind.TestALoopbackAddressIsAnotherSystemOnEachMachine` |
| Before the finish, a target whose `system` changed and whose URL did not was sent a repeat, though the release had a hash of the old id. | That hash now outweighs the URL, as the id does after the finish. | `node.TestBeforeTheFinishATargetThatNamesAnotherSystemSendsNoRepeat` |

**The first has a price.** A stranger that does the work, against the rule that it must answer 421, leaves a doubt which the right system later closes. The work is then done there too.

TypeScript's `post` erred the other way, and put a call in doubt after a proxy's 429 or 404. It now tries again, as the other two do.

**Left.** A release of format 6 has no room for the machine, since version 6 compares the same bits. So a target's loopback URL in such a release is the same system on every machine, as it was in version 6, and stays so after the finish.
