# Stopping and returning

## Problem

`SIGTERM` drained a server: one hand-over entry for each subject that it had ever held, at 20,000 a second at best. That took 8 to 13 s
with 200,000 subjects in a site. With 2 million it ran out of its minute, and the stop became a crash.

## Options

| Option | Verdict |
| --- | --- |
| The host lets its actions end, and then fences its own run as stopped. | Chosen. A fence costs the same for any number of subjects, and needs no new rule in the shard. |
| A new kind of fence, which frees the subjects but leaves the run's releases open for its reports. | Not built. It would cost one entry even beside slow actions, but adds a state between live and ended to every rule about runs. |
| Hand over only the subjects in memory, and fence the rest. | Not built. That is still tens of thousands of entries. |

A fence has three harms, and each has its own answer.

- It puts open releases in doubt. So the host starts no more actions, and waits until its own count and the shard's are both zero.
- That wait would hold up every other subject's actions behind one slow call. So after 50 ms the busy subjects leave by planned moves.
- It ends pins. The shard has no index of pins, and listing all held subjects is what was too slow. So the host remembers the pins that it has seen,
  in an image or in the result of an epoch's first step, and checks each with the shard before it moves the subject.

The fence waits for the shard's leadership to move. A leader that is draining would scatter the subjects by hash, and half of them would then move again.

## Measurements

`BenchmarkStopAndReturn` in test/: three processes and their client on 8 cores, 5,000 requests a second, of which a tenth open a commitment.
**The machine was very busy with other work**, with a load average of 36 to 194 on 32 cores, and the calm p99 ranged from 3.5 to 85 ms.
Trust the counts and the times to exit, and the waits only as hints. Entries are scaled up from 4,000 journals. In every run no request failed,
each commitment ran once, and none was left in doubt.

| Build | Exit at 200,000 subjects, s | At 2 million | Hand-over entries of the stop |
| --- | --- | --- | --- |
| The first release | 4.5 | Not run again | 77,550, with any that followed a leader meanwhile |
| Just before this change | 4.7 | Not run | 106,250, with all that followed a leader since the run began |
| The fence | 1.18, 0.92, 0.63 | 1.64 | 0 |
| And the last checkpoint begun 300 ms earlier | 0.69 | Not run | 0 |
| The fence, with no last checkpoint | 0.41 | Not run | 0 |
| That, and the choice of leaders below | 0.38 to 0.51, in seven runs | 0.56 | 0 |

The run that took 0.92 s counted 26,750 hand-overs in the 10 s after the signal. The count did not yet tell a stop's from those that follow a leader, so their cause is not known.

Time stamps split the 0.63 s into 43 ms for leaders, actions and fences, 300 ms for callers to finish, and 270 ms for the store's last checkpoint. At 2 million the first
part took 42 ms, and closing took 1.2 s. I expected the checkpoint to hide behind the 300 ms, but closing still took 267 ms. The log already holds
those steps, so a stop now skips it, and closing takes 43 ms. The price is a replay at the next start.

In the nine runs with no last checkpoint, the worst p99 of the stop was 0.5 to 1.7 times the worst calm one. In the five with the fence and a checkpoint, it was 0.8 to 9.6 times.

## Returning

Two faults were reproduced on fake time, and are fixed.

- A server whose largest shard needed 24 s to copy led another after 10 s. Its 10 s of good health now count only while all its replicas have recovered and
  keep up with applying. No test covers the second condition.
- A stop gave all its shards to the first other replica, so that of two servers one led twice as many. They now go to whichever leads the fewest.

**A p99 of at most twice the calm one is not shown for a return.** Those nine runs gave 0.7 to 6.2 times, and five were over twice. It tends to rise in two places.

| When | p99, ms | Likely cause |
| --- | --- | --- |
| The first 5 s, against the next 5 | Some runs with the last checkpoint: 31 and 13, 35 and 14, 80 and 85. Some without: 182 and 15, 44 and 51, 93 and 40, 65 and 13. The first release: 19 and 12. | Replay and catching up. With two cores set aside for the returning server it was still 30 and 12, so shared cores are not all of it. |
| While subjects follow their leader | 41 against a calm 10, in that same run | Each costs two entries and two loads, whether or not it is in use. |

Following at 500 subjects a second in place of 2,000 showed no difference above the noise, in two runs each, so the rate stays.

The next thing to try is to follow by a fence too, one shard at a time, since a stop moves four shards that way at little cost. It needs a fence that keeps
pins: a host that stays can be given a new pin at any moment, so the check that a stop makes is not enough.

That was built later, together with the second option above. See [yielding.md](yielding.md).
