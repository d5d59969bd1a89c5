# Placement that no step waits for

## The problem

A site must grow, shrink, drain and repair itself, and some one must decide. Other systems show what goes wrong when that decider is
also on the path of a request or a failover: every join or crash then stalls subjects that had nothing to do with it.

## What was chosen

Two kinds of knowledge are kept apart.

**Presence** is hearsay: each process tells the others which shards it leads, in which term, which kinds it runs and whom it hears.
Routing and failover use nothing else. It may be wrong, because the shard checks every write anyway.

**The site map** is decided by one Raft group. Each log entry is a whole map, adopted only if its version is above the current one, so
the state machine is a comparison and the planner is a pure function that can be tested by property. A map of 20 servers is about a
kilobyte. Commands that each edit the map were considered and not built: they would put the planner's rules into the stored format.

The map says what is wanted, never which step comes next. Each shard's leader compares its Raft members with the map and makes the one
next change. A move therefore has no coordinator whose crash could strand it, and a newcomer that dies half-way is handled by the same
rule as any lost server. A server erases a replica only when the map stops naming it, which is after the leader has reported the
group complete without it.

## Founding

The first design derived the first placement from the config alone. That is wrong for a founder that returns with an empty disk: it
would start replicas that have long since moved, and could not tell its site from another of the same name. Now no replica starts
without a map. The first founder makes one, with a random site id, only when it hears every founder say that it has none. Every Raft
frame carries the id. The price is that all founders must be up once, at the same time.

## Status was too hopeful

Status was first built from the asked server's view alone, which needs no messages. The forgetful-majority test restarted a server,
saw "all is well" and cut off another, and the shard stopped: the restarted replica still needed that one's answer. The view was 10 ms
old and did not yet show the restart. An operator's rolling restart would have made the same mistake. Status now follows a roll call,
and each server says itself whether it has recovered. The test did not change.

## Balance

Replicas move by a greedy search over single moves, ranked by racks, then by evenness, then by how many shards already use the
resulting set of three. Few sets mean that two crashes rarely share a shard. Leaders are weighted by commands a second, and move only
if the gap between two servers exceeds 1.3 times the shard's weight, so noise cannot move one back. The 30 s before a repair, and the
10 s before a returning server leads again, are judgements and were not tuned.

## A removal that was refused by chance

The test that shrinks a site from 20 servers once had a removal refused, because a shard had no leader. Earlier removals were moving leaders, so
the shard was probably only being handed over. Such a refusal now waits up to 2 s for the leaders, with later commands behind it to keep their order.
Retrying in the gateway was not built: it cannot tell this refusal from the others, and would delay them all. A new test fails without the wait.
The shrinking test's limits did not change, and it then passed four runs of four.
