# Long actions

## The problem

A drive of minutes had to hold its call open. Its release then belonged to a run, so each restart put it in doubt, a planned stop waited a minute and
then did the same, and a successor waited out the lease. Applications worked round that with a quick "order sent" action, and a second state machine for the real ending.

## The design

One more phase, *accepted*, and three more rows in the table of transitions: accept, settle by an outside report, and show a stray one.
In the shard's index of releases, accepted work is filed under run 0. Fences, takeovers, yields, drains and barriers all read that index, so nearly none of them needed a rule.
A report goes through the inbox as a run's report does. It so got ordering, waking, the tractor's spool and the salvage of rejected steps for nothing.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is the time stated? | In the promise; in each acceptance; with the release | The release. In the promise, a commitment opened before its target had the setting would take a 202 for success. In the acceptance, "still at work" could not come before it, and a reporter could settle actions that are not long. |
| Where does Go declare it? | On the performer; on the action | The performer was written first, beside `MaxCalls`. But `tesseltest` binds no performers, and two hosts could disagree. It is now beside `Deduplicated`. |
| Before the upgrade's finish | Refuse the request; call and record a doubt; hold the release | Hold it, and say so in the status. No work is lost or doubted. |
| A failure's basis | `REPORT`, with a test for an acceptance; a new one | A new one. A report can overtake the acceptance, and `REPORT` would then free a key whose work was half done. |
| "Still at work" | Only in the shard's row; a step | A step, since it must end a doubt, and a tractor must take it offline. It costs an entry each time. |
| Silence | The holder's timer; the shard's alarm, through the inbox | The alarm. The subject can leave memory, and a report that came in time is ahead of the notice. An on-board action is timed on board too. Any other is not, since its report may be waiting at the site. |
| A report on board | Into the mirror's inbox; a step with no item | A step. Only the shard numbers items. The change bears the token, so a rejected step still yields the report. |
| A secret token | A random number in each release | None. It would enlarge every release, and any reader could see it. The role decides. The token has a checksum, since a cut one could name another call. |

## What was wrong at first

- **A failure after a restore.** The lost steps may have closed the key and done the work under a fresh one. The model's `BUG_ECHO_FAILURE_CANCELS` has the trace. Such a report is only shown.
- **Word that waits for a tractor.** The inbox keeps one "still at work" for each call. A tractor that took it and went offline would upload an old time, and the work fell in doubt though
  the site had heard all along. The first fix noted the time only when a report was dropped, and its test still got a notice. The shard now always notes it, and its alarm takes the later time.
- **Tractors of version 4.** I took them to block the finish. They do not, and a late report on a settled commitment has no release, which such a tractor reads unchecked. A test that
  guards the inbox's messages caught it. Its pages of the inbox are now screened, for any newer field.
- **The size of a commitment.** Three fields took it from 288 bytes to the allocator's 320. Declaring the small fields together brought it back.
- **The console** failed on a journal with an acceptance, for want of an import. Only a real browser showed it.

Later faults, and two of the choices above that they reversed, are in [bugs/long-actions-beside-other-hosts.md](bugs/long-actions-beside-other-hosts.md).

## Evidence

On three server processes, 12,300 accepted actions of 1,230 subjects went through 20 kills and a rolling restart, in 17,629 epochs. 10,000 stayed accepted throughout, and 100 were reported on during each fault.
Each report was sent twice at once. None was doubted after its acceptance, and each was called once and settled once.

`spec/long.pml` holds in four settings, of up to 45,720 states, and finds its 11 planted bugs. Bugs were also planted in the code, one at a time, with four seeded days for each.

| Planted | Days that failed | The first breach |
| --- | --- | --- |
| A run's end doubts accepted work | 4 | Put in doubt, though its report is not late |
| A failure frees its key | 4 | Sent twice under one key |
| The key alone is the token | 4 | Settled by another report than the first with its token |
| A stray is dropped | 4 | Not shown |
| Only rulings are contradicted | 4 | Not shown |
| No alarm for silence | 4 | Not in doubt though late, once; never settled, three times |
| Silence sends it again | 4 | A sound report was refused; cancelled though started |
| A report counts only once accepted | 3 | Taken, and settled nothing |

The seeded days send every report to a server, repeat no long action, and have none open at a restore. Tests in packages `edge` and `commitment` have those.

A plain commitment pays a few comparisons with zero. These are before and after, in turn, on a machine with a load near 100, so only the allocations are exact.

| | Before | After |
| --- | --- | --- |
| `BenchmarkKeptCommitment`: allocations, and bytes | 32 to 33; 4,838 to 4,862 | 32 to 33; 4,821 to 4,862 |
| Its CPU in µs | 13.8, 18.0, 17.0, 13.7, 16.9 | 11.4, 16.8, 14.4, 15.5, 15.4 |
| `tessel bench --local --server-cores 1 --concurrency 4096 --action process`: CPU in µs | 68, 59, 81 | 76, 64, 76 |

## Left

Accepted work takes no slot, so `max_calls` does not bound it. Slots belong to a host, and accepted work to none, so a bound would need a count across shards.
