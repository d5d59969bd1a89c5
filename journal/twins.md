# Two live copies of one server

## Problem

The mesh refuses a second process while it hears the first. That leaves the case where the first is frozen or cut off. The clone
catches up under the restart rule, and helps to save steps. The original then returns without having restarted, so it runs no restart rule,
and with a lagging replica it makes a majority that never heard of those steps.

## Choice

A server believes one lifetime of each other server. Once it has seen a lifetime replaced it drops that one's Raft traffic and tells
the site, and the replaced process restarts itself. A needless restart costs time and no right answer, so every doubt ends in one.

Keeping this on disk was rejected: it would put a flush on another server's disk in the way of every restart, and that disk may be old too.

## What failed

The first version took the lifetime that was heard later for the later one. A test restarted the two other servers while each could reach
only one copy, and then cut them apart. One server had heard only the clone, lost it, heard the long-running original, and took that for a
restart. Afterwards one replica could never catch up: it had committed entry 14 of a log, and refused what the leader sent after it.

So a lifetime is taken as a successor only if it is under a second old, holds the lock of the same data folder, or another server saw the
succession. Otherwise neither is believed, and after two seconds both are replaced. The same goes when two servers hear different lifetimes.

A review found a stale read on sites with witnesses. The original and one replica were cut off together, and the twin and the other
replica shut that one out. The original could save nothing, but its quorum still confirmed reads. While a voter is silent, a read is now
confirmed by an empty entry, which needs a third server.

## Not covered

That rests on noticing the silence. An original that was frozen as well can still serve stale reads for a moment after it thaws.

This is tested in three scenarios and is not in a model. A server that restarts forgets what it knew until it hears the others. Two
copies that start within a second of each other, while another server restarts as well, could still be taken in the wrong order.
