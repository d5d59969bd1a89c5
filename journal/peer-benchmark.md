# A fair comparison with PostgreSQL, NATS and etcd

A ratio to a badly driven peer means nothing. The first measurements gave 124,000 events/s for PostgreSQL, 71,000 for
NATS and 27,000 for etcd. Batching and brief tuning doubled or tripled each, so `bench/run` uses the faster forms.

## What each does

All get the same generator, pinned cores and checks, including a read-back of about 256 journals. All acknowledge
after two of three servers have flushed. A peer's client plays the subject's owner, on the load's cores: it checks
the condition, picks positions and batches, and the peer refuses a position that is taken. So a peer's answers are
checked mainly by the read-back. Tessel's servers do the owner's work themselves, and also run a handler, remember
request ids and chain hashes. No peer does those.

| | fence | batch | failover |
| --- | --- | --- | --- |
| postgres | primary key on subject and position | one statement, many subjects | none; standbys may lag in replay |
| postgres-heads | also a row with epoch and position | the same | none |
| nats | the subject's expected last sequence | one message, one subject's waiting events | default timers |
| etcd | the position's key is absent | one transaction, many subjects | default timers |

A key alone is a fence if a new owner starts by appending an entry. It does not refuse a gap.
In fault runs the clients give up on a try after 250 ms, and read back to learn what a lost answer was.

## Tuning

Single runs of 5 s on a quiet 32-core virtual machine: 200,000 subjects, 4 cores a server. The runs are short and were
not repeated, so small differences mean little. The chosen settings are bold.

| peer | setting | peak k/s, 16,384 in flight | 65,536 in flight | p99 ms at 50,000/s |
| --- | --- | --- | --- | --- |
| postgres-heads | 8 connections, batches of 500 | 185 | | 7.9 |
| postgres | 8, 500 | 263 | | 5.4 |
| | 8, 500, no spare log files | | | 19 |
| | 4, 2,000 | 321 | | 4.1 |
| | 8, 2,000 | | 335 | |
| | **16, 500** | 374 | | 4.6 |
| | 16, 2,000 | | 374 | |
| nats | 1 stream | 34 | | above its peak |
| | 3 | 83 | 111 | 1,057 |
| | **6** | 147 | | 256 |
| | 12 | | 151 | 446 |
| | 24 | | 122 | 136 |
| etcd | **4 transactions at once, of 2,000** | 85 | 72 | 20 |
| | 16, 500 | 84 | | 47 |
| | 64, 500 | 73 | | 78 |

- A new PostgreSQL stalls commits while it fills log files with zeros. One that has run for a while reuses them, so
  each server gets 1 GiB of spare ones. A long run uses them up.
- We expected more NATS streams to be slower, as they had been before. With their leaders spread, up to 6 were faster.
- NATS packs more events in a message the further it is behind, so an overload can show as long waits instead of a low rate.
- Not tried: NATS's atomic batches, and many subjects in one NATS message, which would give up its reads by subject.

## Bytes

The kernel's count of bytes written by a process gave 8,449 for each PostgreSQL event in a 1 s trial, probably because it
charges whole cached folios. The disk's own count is used instead, so it needs a quiet machine. Bytes on disk leave out
PostgreSQL's log, but include the others' preallocated files, which inflate a short run.

## The outbox

For commitments PostgreSQL must save the intent on two servers before the action, let only the owner start it, save the answer before the caller hears, and refuse
a chosen key that is taken. Each batch is two transactions. The action runs in the client, on the load's cores, whereas Tessel's servers run theirs.

Single runs of 8 s with 16,384 in flight, on PostgreSQL 18:

| Form | Connections, and batch | Thousands a second | With keys |
| --- | --- | --- | --- |
| A table of commitments, whose rows are updated | 16, 500 | 79 | |
| | 4, 2,000 | 48 | |
| | 8, 1,000 | 138 | 121 |
| The commitment in its event's row, and settlements appended | 16, 500 | 179 | |
| | 32, 500 | 180 | |
| | 4, 2,000 | 181 | |
| | **8, 1,000** | 207 | 184 |
| | 8, 2,000 | 207 | |

The faster form is kept; the other is in the commit "Compare commitments with a PostgreSQL outbox, in two forms". Neither has an index of what is open, as Tessel does,
so an owner would have to search for its doubts after a crash. That favours PostgreSQL.
