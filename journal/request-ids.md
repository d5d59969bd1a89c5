# Remembering request ids

## The problem

A retry must get the first result, across crashes and moves, and an id that the caller chose must be remembered
for 24 hours. At 50,000 steps a second that is 4.3 billion ids a day. A row for each would also cost every step a
lookup that almost always finds nothing, on the path that is already the bottleneck.

## What we measured

`BenchmarkApply` in `internal/storage/store`, which went with [the first layout](journal-layout.md) in f3d697d, applied 2 million steps with 200-byte events to 200,000 subjects in 24 shards,
in batches of 100 from one goroutine, with `GOMAXPROCS=4`. The machine was a shared 32-core AMD EPYC with a load
average of 40 to 60, so only large ratios mean anything. Each figure is one run.

| ids | a step reads | a step writes | first run | second run |
| --- | --- | --- | --- | --- |
| none | nothing | the entry | 4.0 µs | 7.0 µs |
| 4,096 lanes | nothing | the entry, and over its lane's row | 5.5 µs | 5.7 µs |
| a new random id each time | its id's row, which is absent | the entry, and a new row | 14.2 µs | 13.9 µs |

A row for each id makes a step about 2.5 times as dear as a lane does. The profile puts most of the difference in
the lookup. This understates it: the run held 2 million ids, all of one day, so each step looked in one generation
and not two. The cost of a lane over no id at all is within the noise.

## What we chose

There are two kinds of id, and the caller pays only for the one that it needs.

- A **lane** is a random name that carries one request at a time under a rising sequence. A shard keeps one row for
  each lane, so the rows grow with the requests in flight and not with time. An older sequence is refused as
  `superseded`, which is safe, since its client has had its answer or given up.
- An id that the **caller chose** has a row of its own, under its subject.

A row holds a digest of the request and the position of the entry that answered it. The reply is read back from the
journal, so it is stored once.

Rows are filed under the day of the shard's clock in which they were written. A lookup tries that day and the one
before, and older days go with one range deletion, so an id lives for 24 to 48 hours and expiry costs nothing for
each id. The shard's clock never runs faster than real time, so a jump of the wall clock forgets nothing.

The shard makes the check itself, in log order. A host's own lookup only saves it a wasted step.

## Two cases that the plain scheme gets wrong

- **A queued request outlives its lane.** `QUEUED` is an answer, so the lane moves on before there is an outcome. A
  queued request is therefore known by its inbox item for as long as it waits, however long that is, and gets a row
  of its own when it is handled. Handling it never moves the lane back.
- **A tractor cannot know** which ids reached the shard while it was offline, and its steps may not be refused for
  that. The shard accepts such a step and keeps the first result. So it is [the tractor](tractor-ids.md) that must not run an id twice. A copy that waits in the inbox [no longer does](review-findings.md#limits-that-turned-out-to-be-faults).

## Not tried

Ids that carry their age, and writing lanes back less often than once a step. A filter in memory in front of the chosen ids [came later](sorted-runs.md).

## One lane id on two subjects

The long run of the shard's model failed 14 of 3,000 seeds, with an honest step refused as "answered already". The first guess was that
the model's host had not learnt a newer rule: the inbox copy of a request that a tractor has run must leave unrun. That explained two
seeds. The other twelve were a fault. A tractor's step is never refused for its id, so one that reused a lane and sequence which was
queued for another subject overwrote the lane's row. The queued request then looked answered, by an entry of the wrong journal. The
lane now stays with the subject that had it. Only a client that gives one id to two requests could meet this. A review then found the same
through a second door: a request that waits in an inbox for longer than its lane is remembered. So a subject's own row or inbox now
outranks a lane's row for another subject.
