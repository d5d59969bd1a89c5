# Callers first

## Problem

With a million open commitments on one quiet 8-core machine, bystanders' p99 was 3.1 ms calm, 9.1 ms beside the backlog, 2,761 ms through a failover
and 171 ms while catching up. 100,000 timers that fell due together made them wait for over a second. Profiles showed four causes.

| Cause | Change |
| --- | --- |
| The leader's sweep woke 500 subjects a second in each shard for ever, and each wake read an inbox that was empty. | The sweep wakes only a subject that is vacant or has an inbox. Others get a reminder, which reads nothing if they are in memory. |
| A new leader, and a fence, woke every owing subject at once. The fence did so on the applier, with a disk read for each. | The fence only says that a run ended. The leader finds the subjects, and wakes them in slices. |
| Every batch fired 512 timers, however far behind the hosts were. | A batch says how many it may fire, and the leader fires them in slices too. |
| Catching up: a quarter of a server's CPU went to reading the machine's network adapters from `/sys`, once for each HTTP call. And a breaker's least window grew by one each second, so it soon yielded to nobody. | The adapters are read once. The least rate grows only while the queue is not shrinking. |

## The pace

Saves take longer when cores or disks are short, whatever the reason, so their time is the signal, as in LEDBAT. A backlog slows while recent saves
take a quarter longer than those without it. The leader also waits until three quarters of a slice have taken a step, since a worker's queue shows in no save.

- A limit on work under way was the first plan. By arithmetic, a window of 9 for each shard is already 22,000 timers a second at 5 ms a round, and would starve
  with flushes of 30 ms. A rate does not depend on the round trip.
- Pacing on the host would not have helped the applier, which fires timers on all three replicas. Pacing all wakes would have delayed messages, which callers' own steps pace already.
- A rate that only yields can starve. The least is 100 a second for each shard, and as much again for each second that the work has waited. So with no room at all, 100,000 take about 12 s.

## Disk reads

To place a subject that was not cached, a link's reader, a stream's reader or the applier read the disk. They now hand that to one of 32 queues, chosen by the subject.
A request waits behind its own subject's wake there. Otherwise it could pass a message that was saved before it was sent.
