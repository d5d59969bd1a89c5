# The commitment protocol

## Problem

An outside action must run at most once, and every commitment must end settled or visibly in doubt.
A crash just before a call and a crash just after it leave the same journal, so no protocol can both
always send and never repeat. What can be chosen is how little ends up in doubt, and what that costs.

## Options

These were compared on paper. Only the last was built.

| Option | Entries for one action | Why not |
| --- | --- | --- |
| Outbox: save the intent, and send until it is acknowledged | 2 | It sends at least once. A crane that does not check keys lifts twice. |
| Save the intent, send once, and doubt everything open after a crash | 2 | A commitment that waits for a key, a retry or a host is doubted although nothing was sent. |
| Save the intent, then an "attempt started" entry, then send | 3 | It puts a second flush before every action, and a tractor that is offline cannot save that entry. |
| Save a release that names one run, in the same entry as the intent when the action can start at once | 2 | Chosen. |

A release is the "attempt started" record, written early. Only what is released to a run that ended is in doubt.

## How the host keeps it

- **Only a result starts an action.** The step that writes a release makes one attempt in memory, and the
  shard's acceptance of that step launches it. An image of the subject never does, so a reload, an eviction
  or a stale read cannot start it again. The subject stays in memory until the outcome is on its way.
- **One atomic flag decides between starting and withdrawing.** A hand-over, a fence and a cancel all withdraw by
  setting it first. Whoever sets it knows that the other side never will.
- **A release takes its slot first.** Each action of each kind has 1,024 slots on a host, and a subject may use
  256. The rest wait unreleased. Queueing released actions behind a semaphore is simpler, but a crash would put
  the whole queue in doubt. A quick action has since been let [earn more](cost-of-a-commitment.md).
- **An action that was not sent is handed back while it waits.** That costs two entries a try, so tries are spaced from
  250 ms up to 30 s. The test of a five-minute outage allows 14 to 18 tries.
- **An outcome goes by a step while its epoch lasts, and by a report afterwards.**

## Traps

**A refused step can still be saved.** Senders repeat commands, so a late copy of a step that was refused for a full
outbox can be accepted once there is room. Two rules follow. A request whose step was ever submitted is refused only by
a journal entry, and otherwise ends as unknown. And a host can find a release to its own run for which it has no attempt.

**Such a release must not be reported as unstarted.** The obvious way to clear it is to treat it as a withdrawn attempt.
But a stale image shows the same thing for an action that ran long ago, and the shard believes a run's report. So it is
handed back only by a step, which the shard rejects if the image was stale. `TestAStaleImageRepeatsNoAction` fails with the
obvious way put in.

**A wrong guess about "unstarted" reports.** The host first cancelled a commitment if the notice that its run had ended stood
behind the report in the inbox, expecting the shard to refuse a hand-back. A test written to show that refusal found
that the shard honours a report that came before the fence. The look-ahead only cancelled work that could still be done, so it was removed.

## Evidence

`TestPromisesHoldUnderRandomFaults` runs eight callers against three hosts and a real shard, with fences, takeovers,
hand-overs, held and repeated commands, evictions and stale images. It compares the outside system's own record with the
journal: one call for each fulfilled commitment, and none for a cancelled one. No host dies in it; other tests cover that.
