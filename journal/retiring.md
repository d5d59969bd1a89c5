# A finished subject retires

## Problem

A site makes a subject for each job. One that was done kept its snapshots, the entries since them and its holder for good. Nothing said that it was done, so a late request or message started it again.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where is it recorded? | In a last entry. So restores, abandonments, tractors' syncs and feeds need no new rule: a subject is retired exactly while its journal ends so. | A flag in the shard, which each of those would have had to carry. |
| Who writes an operator's? | The shard, in an epoch of its own. No subject is woken, and its kind need not be hosted. | A request to each subject, which would load them all. |
| Who refuses a request? | The shard, where it answers retries. So a retry of the last step still gets its receipt. | The host, which would have to keep the subject, and has forgotten its request ids. |
| A message is in the inbox behind the last step. | It is parked, as one that came a moment later would be. | Refusing the step. The host cannot see what is on its way, and has already decided. |
| A report contradicts a ruling afterwards. | The commitment shows it, with no entry. | An entry after the last. |
| Its state is read. | The journal is replayed. One of over 1,000 entries keeps its snapshots for that. | Dropping all snapshots, which made the long ones unreadable. |

## What it costs

Three servers on four shared cores. Each round made 50,000 subjects, and `tessel subject retire` then took 9 to 15 s for them.

| Round | Hosts' heap in all three, awake | Retired |
| --- | --- | --- |
| 1 | 97 MB | 62 MB |
| 2 | 106 MB | 66 MB |
| 3 | 112 MB | 48 MB |
| 4 | 86 MB | 70 MB |

What remains is mostly buffers, and does not grow with the number retired. None stayed awake. Of 100,000 standbys on one server 1,771 stayed, probably because an overloaded follower skips batches. Those go as any idle standby does.

A tombstone is the name in table `n`, and a head whose `SubjectRow` takes 5 bytes. Each sender's mark stays too, so that a repeated message is not shown as a late one.

## Evidence

Two bugs were planted: the inbox dropped at a retirement, and a retry refused. Each failed 4 of 8 seeded days, and the black-box check.
