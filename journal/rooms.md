# Losing a server room

## Problem

A fire in a terminal's one room lost every step since the last backup. Labelling rooms as racks came close in an in-memory trial, but a rack is only a preference. With 8 of 12 servers in one place, a minute after another place died,
repair had put two replicas of every shard there. Cut off, it then acknowledged 18 of 18 steps that no other place had. Servers 40 ms away were also called slow, and given leaders.

## Options

| Option | Why, or why not |
| --- | --- |
| A standby site, copied to in the background | It loses saved steps by design. Shards lag separately, so a timer can fire again and repeat an action. |
| A small log in a second room, with no state | A new protocol, and a promotion that must fence the old site. |
| Three terminals as equals | Every save pays a round trip, and a terminal that is cut off saves nothing. |
| The same Raft groups over two near rooms and a far one (kept) | No new protocol. A lost room is a minority, and its loss is an ordinary failover. |

## Figures

Seven servers in rooms of 3, 3 and 1, at 8,300 steps a second with 2% commitments and 40 tractors. Real processes on one quiet 32-core EPYC, with the delay added by the simulator; three runs each, in turn. Every promise held.
The calm runs are 8 s of `scenarios/site/rooms.yaml` without its faults.

| Calm | Median, ms | p99, ms |
| --- | --- | --- |
| No rooms | 3.97, 3.16, 3.80 | 10.7, 6.7, 8.3 |
| Three near rooms | 3.46, 3.15, 3.38 | 7.3, 6.9, 7.2 |
| The third 40 ms away | 3.64, 3.41, 3.49 | 7.9, 7.7, 8.0 |

So a far room costs the median 1.03 to 1.08 times that of three near ones.

| Fault | Time away, ms |
| --- | --- |
| A near room is killed | 397, 397, 417 |
| The other freezes | 486, 486, 491 |
| The far room is killed, or cut off | No subject moved |

No step of a run waited over 512 ms. A single server's failover takes under 100 ms. Here the pre-vote, the vote and each entry cross to the far room, and a group that loses a replica and a witness together
waits 100 to 200 ms for a fourth server. That is from reading the code; I did not time the parts.

## Decisions

**Rooms are taken up all at once.** If each label counted as it came, the first three labelled servers of twenty would be given every replica. After that the map remembers, so one server with a lost setting cannot switch the rule off.

**The rule is that no move adds a clash**, and not that there is none. So a site of two rooms, or one that is being labelled, still repairs itself.

**The map alone does not keep the rule.** A repair can redirect a move, which leaves two unwanted voters. Removing the wrong one first leaves two of three in one room, though every map was right. The leader removes the one beside the newcomer.

| Witnesses | Why, or why not |
| --- | --- |
| Anywhere | Safe, since two replicas span two rooms anyway. But three of five in one room stop the group with that room, and a far witness makes every save wait. |
| Never a third server in a room | With a room gone for days, any restart in the others would stop its shards until it is back. |
| A third only in place of one that is silent (kept) | The group would not have survived that room with the silent one either. A drained or slow witness serves on. A site that cannot seat two has none. |

**Abandoning two silent rooms needs its own flag.** From inside a room that is cut off, the other two look dead while they go on saving.

**Even work.** Spreading by work assumed one share for all servers, which a far room of two breaks. With that turned off for rooms, mean work over the most was 0.77, 0.69 and 0.69 on 18, 20 and 24 near servers.
With a share for each room it is 0.92, 0.83 and 1. These are computed, for shards of equal load.

## A room that dies during a move

With three rooms every move is within one, so for a moment it has two of four voters. If it dies then, nothing is lost but the shard waits. Joint consensus would close that gap, since the other two rooms are a quorum of both memberships.
It would also change the restart rule and its models, so I narrowed the gap instead. In memory, I removed a server and killed its room at offsets 10 ms apart.

| Build | Offsets at which a shard was left waiting |
| --- | --- |
| Plain moves | 6 |
| The leader goes before the promotion, and the removal before any change of witnesses | 5 |
| The newcomer also stops being a witness first | 5, so this was dropped |
| The leader hears anew from the newcomer and the near voters before it promotes (kept) | 1 |

I had guessed twice at what made the gap 50 ms. A trace showed four voters for only 2 ms. **The room had died before the promotion.** A dead learner passes for caught up until it is silent, and the other two rooms saved its promotion.
Killing either other room, at 50 offsets each, left no shard waiting. A move within the far room has a longer gap, which I did not measure.
[A joint membership](bugs/a-room-that-died-during-a-move-stopped-a-shard.md) later closed the gap.

## Two rooms lose power, and one returns

The manual said that the site then saves again. On real processes it saved nothing, with rooms of 2, 2 and 1 or of 3, 3 and 1. The manual was wrong, and the wait is the [restart rule](forgetful-disks.md) at work.

A shard has the replicas A, B and F, and the witnesses a and b beside the first two. While F and b are late, A, B and a save a step. Both near rooms then go, and B returns on an old disk.
Now B, b and F all know nothing of the step, though only one disk has forgotten. They see just what they would after a clean power cut.

| Option | Why, or why not |
| --- | --- |
| Go on with the three that are there | One old disk then loses a saved step unnoticed, and its action may run twice. |
| Have every save reach the far room | Its word would then be enough, but a calm save would take 40 ms in place of 3.5. |
| Wait, and name the room (kept) | It costs time, and only after two rooms have failed. An operator can abandon the missing servers. |

I reasoned about the first two, and built neither. A room that was only cut off has forgotten nothing, so it waits for no other.

A second model checked this, and found the second option unsafe too unless the terminal stops whenever the far room is away. Any site that survives each room saves with the far one cut off.
Cut it off, copy B's room, save a step, and cut the near rooms' power. If the copies return, they and the far room hold just what they would had the power gone at the moment of the cut.
So no design both survives every room and goes on here, unless it trusts that no disk is old. The wait is now among the manual's limits, and not its known issues.
