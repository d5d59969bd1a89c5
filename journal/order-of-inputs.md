# The order of a subject's inputs

## Problem

Outcomes, inbox items, findings, chores, alarms and requests were separate queues with fixed priorities, and each overtaking had its own patch.
Test runs on real processes found twelve more bugs of two kinds. Something that cannot be undone passed an item that was already saved, or one queue shut out another.

## Options

Only the kept design was built. The others were rejected by reading.

| Option | Verdict |
| --- | --- |
| One queue, in order of arrival | Every outcome would wait in memory behind a backlog, where a crash turns it into a doubt. A tractor's halt would wait too. |
| Send an outcome that must wait through the inbox | It would be saved, and in order. But a load takes a release with no attempt in memory for one that never started, and hands it back. The action would run twice. |
| Hold the whole inbox in memory | Up to 16 MiB for each subject with a backlog, in place of 1. |
| Have the shard say where its inbox ends, and refuse what overtakes | It needs a new format, so every bug would stay until an upgrade's finish. Each refusal costs a load. It is kept only as [the last word on reports](bugs/an-acknowledged-report-was-overtaken.md). |
| Survey the inbox, and rotate the queues | Kept. |

## Design

- **A place.** A request, an outcome or a finding notes how many wakes came before it. When its subject has more than a turn's work in its inbox, the host reads on to the end. It keeps only the last sequence, and which commitments have a cancel, a ruling or a report.
- **Who waits.** A request follows all earlier items. A finding, and a long action's outcome, follow those on their own commitment. So do checks and releases. A step that retires its subject [follows all](bugs/a-retiring-outcome-stranded-earlier-mail.md).
- **Turns.** An input that waits holds up no other sort. The sort that had the most of a full turn goes last in the next. A turn is 128 steps or a second, and on a tractor 10 ms.

## What went wrong

The fixed priorities had kept a finding ahead of any release, though nothing said so. The first version let a repeat pass a finding that waited for the inbox, and so sent a closed key again.
A second reading found that, and an older fault of the same kind: a call's refusal passed a `FAILED` that was given on board. Releases, checks and a long action's outcome now follow their commitment's findings too.
The tests are `host.TestNoRepeatPassesAFindingThatWaitsForTheInbox` and `host.TestACallsAnswerFollowsAReportThatWasGivenOnBoard`.

## Cost

- A backlog's items may be read twice.
- Beside a backlog, outcomes wait for up to one turn, and get at least every other one.
- On a tractor, a due timer passes earlier messages after one turn. So a message that would have cancelled it may come too late.

The host's own benchmarks ran three times each, in turn, with four threads on an idle machine. The later commit has some unrelated fixes too. Every range overlaps.

| µs for each | Before | After |
| --- | --- | --- |
| A request, one subject | 4.6, 4.2, 4.7 | 4.5, 4.9, 4.8 |
| A request, 200,000 subjects | 1.8, 1.7, 2.0 | 1.7, 1.9, 1.9 |
| A commitment | 17.5, 14.9, 16.1 | 14.8, 15.2, 16.8 |

## Test

`host.TestABacklogOfEverySortChangesNoSettlementAndShutsNothingOut` plays seeded stories on one subject, alone and then beside endless messages, outcomes and failing handlers.
With 4 s of messages always waiting, each input must be taken within 16 s, and each commitment must end the same way, after as many calls. All four seeds failed before.
