# Two live copies of one server

## Problem

The mesh refuses a second process while it hears the first. That leaves the case where the first is frozen or cut off. The clone
catches up under the restart rule, and helps to save steps. The original then returns without having restarted, so it runs no restart rule,
and with a lagging replica it makes a majority that never heard of those steps.

## Choice

A server believes one lifetime of each other server. Once it has seen a lifetime replaced it drops that one's Raft traffic and tells
the site, and the replaced process restarts itself. A needless restart costs time and no right answer, so every doubt ends in one.

Keeping this on disk was rejected: it would put a flush on another server's disk in the way of every restart, and that disk may be old too.
That was [a mistake](bugs/a-restarted-witness-forgot-a-clone.md).

## What failed

The first version took the lifetime that was heard later for the later one. A test restarted the two other servers while each could reach
only one copy, and then cut them apart. One server had heard only the clone, lost it, heard the long-running original, and took that for a
restart. Afterwards one replica could never catch up: it had committed entry 14 of a log, and refused what the leader sent after it.

So a lifetime was taken as a successor only if it was under a second old, held the lock of the same data folder, or another server saw the
succession. The first is a clock, and a test beat it: a copy joined and was cut off, the site restarted and saved a step, and the copy was heard
again within its first second. It and a lagging replica then gave that step's position to another.

Now the order is causal. Nobody believes a lifetime until it has *introduced* itself, once, by naming the lifetimes of its server that others
already knew. It succeeds only those, and those whose folder's lock it holds. If a server meets one that does not name the last, both are replaced.
The same goes, after two seconds, when two servers know different lifetimes. They tell each other the latest that they know, and not only
those that they hear, so one that restarts and forgets learns of a rival that is cut off. A start waits 100 ms only if nobody knows the server.

A review found a stale read on sites with witnesses. The original and one replica were cut off together, and the twin and the other
replica shut that one out. The original could save nothing, but its quorum still confirmed reads. The first fix confirmed reads by an entry
while a voter was silent, which an original that was frozen as well does not notice at once. So every read now asks the witnesses for their
term too, in the same round and with no flush. If neither answers in 20 ms, an empty entry confirms it.

## Not covered

This is tested in six scenarios and is not in a model. A copy counts as a disk that forgot, so the limits on those apply to it.
