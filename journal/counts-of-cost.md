# Counts of cost

**Problem.** Version 6's fixes cost a third of the peak and doubled the storm's sync, mostly by three accidents that no test saw. Timed tests cannot gate a change: one build varies by up to a half on a shared machine. Each accident would have shown in a count.

**Decision.** `test/cost` runs eleven sorts of work on a site in memory, and holds six counts of each against one file of budgets.

## The three accidents

They were counted before their mends. The first two have since gone, and their budgets have fallen with them, so putting either back fails.

| Accident | Count | With it | Without |
| --- | --- | --- | --- |
| A lagging call threw away earned slots, so releases took an entry of their own | Entries of `commitment-uneven` | 2.99 | 2.00 |
| The address of an HTTP call kept its commitment off the path in memory | Rows of `commitment-http` | 6.23 | 0.23 |
| Each offline step makes a lane of request ids | Rows of `offline-upload` | 1.01 | About 0.1, as for `step` |

The third is still there, and its budget has it. Once it is mended, the test demands the lower budget.

The counts also showed one cost of the stated bounds on calls: 500 subjects at a target with the default of 64 take 2.2 to 2.3 entries, where they took 2.0. A release that has no slot needs its own entry, and `max_calls` ends that. A long action is the dearest work by far, with 24 rows and 710 allocations.

## Options

| For | Tried | Result |
| --- | --- | --- |
| Flushes and rounds | Counting calls of `Sync`, and Raft entries | Not built. Those count work side by side too, and the site's upkeep. |
| | **Making each take 10 ms of fake time, and dividing a lone caller's wait** | The same whole number in every run. It also shows the second replica's confirmation of a grant, which has no entry. |
| Rows | The store's count after a backup | A backup writes back only one replica's rows. Thirty idle seconds make each replica do so, for its comparisons. |
| Bytes | Bytes allocated | 15,000 for a step, mostly the disks in memory as they grow, and it varied by 15%. Dropped for bytes on the links, which vary by under 1%. |

## What went wrong

- The upload's allocations varied from 13 to 26. The tractor's random wait before it dials again was in the count, so now that begins at the link.
- One run was to be enough. But a message's bytes are 745 or 785, perhaps as a comparison falls into the run, and one keyed run in 16 had 3.11 entries for 3.00. Slack that covered those would hide a real rise of 10%, so the check takes the least of three runs. It costs a minute of one core.
