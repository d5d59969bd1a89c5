# Sealed history

## The problem

A shard's whole history was its unit of repair. An empty disk took 38 s at 1 GB and 213 s at 10 GB, a copy that outlasted the log started again for ever,
and a reboot of 40 s moved a server's data twice. The comparison of replicas read 4 GiB of a shard a day, while a shard grew by 11 GB.

## Who makes a segment

The leader could make the file and send it, or every replica could make its own. We chose the second. Followers need the code anyway, since a leader may log a
hash and then lose its disk. It costs the network nothing, and it compares every byte of history once, which let the comparison of replicas leave history out.
It costs the compression three times over, and that decided the codec.

The name is the hash of the file, not of its entries, so that an archive can check an object without reading the format. Another version of the compressor may
give other bytes. A follower then fetches the logged file, and takes it only if it holds the entries on its own tape.

## The codec

The first version used Zstandard at its fastest. In `BenchmarkLayout` sealing then took 3.2 µs an entry on each replica, where a whole step took about 20 µs on three.
Half of the compressor's time went on Huffman tables for random payloads. These are bytes and nanoseconds for each entry, in blocks of 8 KiB / 128 KiB:

| Codec | 200 random bytes (285 as an entry) | VDA 5050 state (1,132) | 200 bytes of JSON (285) |
| --- | --- | --- | --- |
| Zstandard, fastest | 233 / 230 B, 1,985 / 1,590 ns | 171 / 94 B, 2,858 / 1,860 ns | 68 / 61 B, 1,348 / 1,215 ns |
| The same without entropy coding | 233 / 230 B, 791 / 1,133 ns | 203 / 115 B, 1,454 / 1,721 ns | 81 / 73 B, 914 / 877 ns |
| S2 | 242 / 241 B, 245 / 294 ns | 230 / 157 B, 586 / 686 ns | 101 / 93 B, 369 / 267 ns |
| MinLZ, fastest | 238 / 236 B, 240 / 307 ns | 218 / 137 B, 479 / 556 ns | 93 / 85 B, 377 / 296 ns |
| MinLZ, balanced | 238 / 236 B, 570 / 821 ns | 206 / 132 B, 1,025 / 1,390 ns | 90 / 79 B, 668 / 540 ns |

With MinLZ, a reused buffer and one hash of the file in place of two, sealing took 1.3 to 1.5 µs. A vehicle's report went from 104 to 153 bytes, against 1,185 on the tape.
The Zstandard version is in the commit "Write and read compressed segments and their indexes".

Each entry's hash is 32 bytes that do not compress, so a run stores only its first. Blocks are short across subjects, since a load reads a few entries from each of many
segments, and long within one, where the table shows what that gains.

## Finding a subject's entries

We weighed three ways, and built the third.

- Rows in Pebble, from subject and position to segment. They grow with age, and a new replica would have to read every archived segment to get them.
- Pointers from each run to the subject's earlier runs. Each seal would rewrite all its subjects' heads, and one lost segment would cut the way to all before it.
- Index segments over eight of the level below. They are sealed, repaired and archived like any other, and a lost one can be made again.

The list of segments is what is left growing. Segments were first 24 MiB. When sites went to 48 shards, that left over half of a run of 7 million steps unsealed, and so in the live state.
A server's shards now share 384 MiB.

A feed wants entries in the order of their saving, which lie all over a segment. It unpacks the whole file for a window of them.

## Applying without old entries

Applying read old entries for a repeated step or upload, a snapshot's hash, and a repeated request's receipt. The first plan was a floor for each subject, below which those are
judged otherwise. But no verdict is right without the entry: a tractor may repeat an upload days later, and must not see it rejected. A floor also has to be the same on all
replicas, which means logging one for each subject in each seal.

So a command that lacks an entry says so, and its leader proposes it again with the entry in the batch. Commands that change nothing either way still read the entry if it is at hand, which
spares the repeats after a failover a round. That split has a trap, and it sprang within minutes: a repeated step came to extend its run's lease, which is a change. Such a step now never looks.

## Tails

A failover reads a subject's entries since its snapshot. Keeping those in the live state from the moment of sealing would have copied most entries into Pebble,
since a tail may be 256 entries and a segment has about seven for each subject. They are copied only when a segment is dropped for the archive, and an idle subject takes a snapshot as it leaves memory.
The price is that a new replica which is elected before its newest segments have come loads subjects through the other servers.

## Waiting for a reboot

A stand-in first waited with all history. The seeded simulation then lost a segment on one day in 700, by emptying both other disks while the absent server still had its own.
The segment was sealed after that server left, so it had two copies for the whole wait. Servers now say how far their segments go, and a stand-in waits only with those.

Reading that case showed another, which no test had met: a replica that took a copy gave up its tape, and with it one of perhaps two copies of those entries. It now fetches the segments that replace them first.

The simulation also lost an index. A leader had logged it after its followers had dropped the segments below, and then lost its disk. Repair now makes such an index again.

We first let a former holder go as soon as its stand-in lacked nothing. For a shard with no segments that was at once, so a returning server did not get that shard back, and balancing could give it one with history instead.

## Under an overload

Filling three small machines with 100 MB a second overloaded them, and sealing fell 8 GB behind in two minutes. It caught up in 65 s under 50,000 events a second, while the p99 was
110 to 185 ms where it was otherwise about 50. An empty disk in that time took 17 s to count, since what is unsealed is live state.

## Not solved

Settled commitments and claimed keys are still live state, so a site that keeps commitments has copies that grow with age. Their sorted runs never change once merged, but replicas
cut them at different places, so they have no name in the log.
