# A warm successor

## The problem

With [suspicion](quick-failover.md) in place, a freeze still cost 87 to 145 ms on one machine, and a median of 326 ms apart. The aims are 80 and 150 ms. Nothing had timed
the next action, or subjects with a large state.

`bench/failover` now does: one load meets many faults, and each gets the longest wait of the requests that were due around it. It also prints the course of that wait, a tenth of a
second at a time. A wait that falls by 100 ms with each tenth is one stall, and one that stays up is a survivor that cannot keep up. That told the two apart in every run below.

In a profile of the second after a freeze, apart, loads were 25% of the survivors' CPU. Looking up who held each subject was 6% more, and reading the ended run's row for each
first step was 2%. Over half of a load was its tail, and a fifth was a scan for trials that found none.

## Options

| Option | What it costs | Outcome |
| --- | --- | --- |
| Quick loads: decode only the events, and keep ended runs and a count of trials in memory | Nothing in calm times | Built. By itself it is far from enough. |
| More snapshots, so that tails are short | A command and a row on three replicas for every few steps of a slow subject; by arithmetic a tenth more commands | Not built. Even a short tail is old, and lies in segments. |
| The holder names its costly subjects, and an heir reads them now and then | A load for each hint | Not built. Most of a failover's loads are of slow subjects, for which that is a load for each step. |
| Followers apply the events of the steps that they save | 4 to 7% of a server's CPU at 50,000 steps a second with the built-in kind, and by its sizes about 300 bytes for each subject | Chosen, together with quick loads. |

Both followers stand by, since whichever has the longer log wins the election. A standby is believed only if the shard finds its hash at its position. So nothing has to keep it
right through a forced recovery, a lost entry or a step that was never saved, and a host can keep the states of a fenced run without knowing which of its last steps landed.

With a standby that is up to date, the shard answers the successor from the applier's caches. It runs the ordinary query on tables that refuse every read, and falls back to
the disk at the first refusal. So each rule is still written once.

Three servers apart, each on four cores of a machine of eight, with six freezes 12 s apart. The two builds ran side by side, and the second's machines lost up to a tenth of their time to their host.

| Build | Longest wait in each freeze, ms |
| --- | --- |
| Quick loads and standbys | 82, 71, 130, 209, 185, 128 |
| Quick loads alone | 236, 851, 2,277, 1,231, 2,708, 3,526 |

Quick loads alone got worse as the site aged, because tails had by then been sealed into segments.

## The stages

From the servers' debug logs, in two freezes on one busy machine whose rounds took 5 to 10 ms:

| Stage | Took | Floor | Change |
| --- | --- | --- | --- |
| Until the first suspicion | 31 and 40 ms | The stalls of healthy machines | None |
| Until the second, and a pre-vote that is granted | 1 to 16 ms | One trip | The first to suspect always asked too early, and waited for its next poll. The voter now keeps that request, and answers it when it suspects too. |
| The vote | 2 to 12 ms | Two flushes | None |
| The leader's first entry | 2 to 20 ms | One round | None |
| The fence | One round | It overlaps the callers' resending | It is proposed before the routes change. A request waits for it, where it had backed off for 5 ms and more. |
| The first step | One round, and one more for a trial after a kill | One round | No read of the disk |

Putting the fence in the leader's first entry would now save only what its round takes beyond the callers' round trip, about 3 ms apart. It was not built.

## Workers and tractors

A worker's links were never brisk, since only Raft's frames counted, so its failure took the 350 ms of silence. Now a worker that sends steadily promises a frame at each tick, to every server.
Nobody dials a worker, so its broken link counts as a gap too.

A tractor waits 300 to 600 ms for an answer, and must, on a radio link. So the server at the end of its spare link tells it whom the site suspects, by name, since a proxy may hide the address.
The first test of that got a provisional answer: a change of links gave up on every step that was waiting to be saved. It no longer does.

## The lease

A successor waited 500 ms from the fence. Now a step grants 100 ms, and asks in its own command for three times the slowest recent save if that is more. The alternative was a standing length for each run,
changed by a command. That needs sequence numbers, since a late copy of a command that shortens it must do nothing. A length of 50 ms would have met the aim by more, but the lease is also the
margin between a host's last check and its packet.

## What went wrong

- **Three machines of four cores cannot show this.** They spend over a core each on their network, and were 65 to 80% busy before any fault, with either release. Their host then stops them for 100 ms and more,
  so the detector is rightly patient, and two of them cannot carry the load. Medians were 400 to 2,200 ms, against 1,700 for the first release. Rounds 4 ms apart, 12 shards, fewer commitments and data
  off the loop device were each tried, and none mended it. Four spare cores for the network did.
- **A server that has restarted is cold**, and the next failover gave it half of the shards. With a kill every 12 s the waits grew to 8 s. Half of a small read from a segment was opening the file, under one lock
  for the whole server. Files now stay open for a second, an idle server loads standbys at full speed, and a server that has just started leaves an election to one that has not. The same seven kills then gave 90 to 1,816 ms,
  and without the last change 110 to 6,854 ms on worse machines; the medians were alike. A site in which no server has run for a minute is still slow to fail over.
- **A standby met damage that nobody needed**, and restarted its server. Both followers would meet the same damage, and stop a shard that its leader served. A standby's read now fails by itself.
- **Typed kinds pay to decode each event twice more.** With JSON events of 800 bytes that cut a busy site's rate by a third, well below the limit on commands a second. Following now also pauses once it takes over a third of a core.
- **Code that kills only when it restores** now runs on followers, where no trial is open. A trial there would have counted a follower's unrelated death against a subject that was well. So a server keeps one byte on its disk
  while it follows, and after two such deaths in a row it keeps no standbys for an hour.
- **A server's start or return raised false alarms**, which kept the detector patient for the faults that came next. It now forgets those soon. The median freeze of three apart went from 242 to 107 ms, in runs 40 minutes apart.

## Where it stands

[The figures](earlier-figures.md#time-away) meet the aims at the median for freezes apart, and for actions after a freeze or a partition. They miss 80 ms on one machine, and most worst cases miss.

Repeated kills and power losses miss by far, and three of the five comparisons apart are worse than the first release in the median. Start there, with a profile of a survivor that restarted
seconds before. The guesses, none of them tested: cold loads from segments, the loading of standbys competing with them, and elections left to the few warm servers. With 20 servers the first seven
kills cost 90 to 354 ms, and then the waits jumped.

The last guess has some evidence. With a kill every 5 s on one machine, the victim led all 24 shards in 7 of 21 kills, and those include the slowest of each run.
In the first release no victim led more than 12 shards. [Repeated kills](repeated-kills.md) has the later runs with and without that rule.

Many open commitments and states of 1 MiB miss too. A standby holds a subject's state but not what it owes, so each subject that owes still costs a scan.

## Not built

A worker stands by only for subjects that it held itself. A server that follows more than 100,000 commands a second keeps no standby current, so a failover at a site's peak is a cold one.
