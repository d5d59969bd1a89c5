# A tie between replicas stops their shard

## Problem

A replica went wrong while another was rebuilt, and the new one was a copy of it. [The first fix](bugs/a-copy-voted-with-its-source.md) kept the sound store, but the two that
agreed went on answering. The copy was not even needed: with the third replica away, two that differed each led after 2 s, "all the same".

So the fault was not the copying. It was that **a known difference with no majority did not stop anything**.

## Options

| Option | Verdict |
| --- | --- |
| No copy votes until the third replica has checked it | With that server dead, nothing could be repaired, and a sole survivor could never grow. It buys nothing either: the copy is as right as its source, which already answers. |
| Check the source before it is copied, and no more | It cannot help when the third is away, or when the fault is a row that changed after it was written, which is in no trail. It is kept as one part. |
| Count a copy as a voice once its trail has agreed with both others | I meant to do this, to shorten the time in which a tie can arise. But a changed row that was copied makes source and copy write the same wrong thing later, and the two would outvote the sound one on trails. |
| Digest the whole state at the copy's index | The third replica is never at that index, and replicas store the same rows in different forms. Slices in the log solve both. |
| **Stop on a tie, and make ties rare** | Chosen. |

## The rule

- A copy is no voice until a whole lap has been unanimous, as before. It saves and may lead meanwhile, once the others that are heard have the same trail.
- Replicas that differ with no two voices on one side are in dispute, all of them. None leads.
- The dispute is saved with its slice and its rivals. Only that slice decides it, since the next one covers other rows and would agree. Whoever Raft elects proposes it again.
- Digests carry the dispute. Otherwise a fresh copy of the wrong side would find all trails equal, and answer.
- A leader compares trails before it gives a copy. With two sound followers it is then outvoted and rebuilt with no operator. Without this, one move turned that into a tie.
- While a copy waits for its lap and all agree, slices follow each other at up to ten a second for each server, in place of one in 10 s for each shard.

## Repair with one server dead

It goes on as before, and is as safe as the site was without it. With two replicas left, the source is compared with the other first. With one left, there is nothing to compare with, and the
copy adds no wrong answer that the source would not have given. What it must not do is count as evidence later, and it does not: when the third returns and differs, the shard stops.

## What it costs

One faulty replica now stops a shard if the third is dead, or if another took a copy within the last lap. Before, the shard went on, and answered wrongly about half the time.
The hurried lap makes the second window a twelfth as long where a server leads eight shards that all have copies, and a hundredth for one.

A difference ends the leader's tenure at once, even if the third digest is a millisecond behind. A term has only one tenure, so a faulty follower can cost one hand-over.

A disputed server no longer drains, since all three would. So that case is gone from its trouble, and so are the rules that a disputed replica gives no copy and stays
disputed until a file is deleted by hand.
An abandonment still refuses to pair a disputed replica with another. I meant to drop that rule, but the other may be a copy of the wrong side that has yet to hear of the dispute.

## Left

If both other replicas are rebuilt from a wrong one before any comparison, nothing can show it. A third replica that returns behind the trimmed log takes a copy, and so cannot decide.
A changed row is answered from until the lap reaches it, with or without a copy.

## Tests

`internal/node/dispute_test.go` has whole sites, and `consistency.TestVerdicts` each case. The tests of replicas that all differ used to demand that the shard go on.
They now demand that it stops, and that every step is there once an operator has kept the sound one.
