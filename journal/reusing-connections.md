# Reusing connections to a target

## Problem

The built-in kind opened a connection for each call, which was 210 to 250 µs of a commitment's 513. It did so on purpose: if a server closes a kept
connection as a call is written, nobody can tell whether the call was read. Go's client hides that by resending, which an action must never do.

## What was built

A call writes its request and reads the reply on its own goroutine, with `net/http` only to parse. A `ClientConn` would have given each connection two more
goroutines, and the write would have been another's than the one that checks the lease.

A kept connection is used only if its last call succeeded under 250 ms ago, the newest first. After the lease's check, a peek at the socket looks for an end of
stream, a TLS alert or a 408. If there is one, nothing was sent, and the call takes another connection.

## Should it be the default?

The rule was: only if it adds no doubt in ten million calls. `BenchmarkDoubts` in `internal/host/builtin` has 1,024 callers for each server, which pause now and then
for about 250 ms or for the server's own limit. The servers were nginx 1.22, Go 1.26 and Node 20, with a keep-alive of 1 s, on another virtual machine than the callers.

| Calls in doubt | Calls to each | nginx | Go | Node |
| --- | --- | --- | --- | --- |
| Reused | 600,000 | 0 | 0 | 0 |
| Reused | 4,000,000 | 86 | 178 | 20 |
| Reused, again | 4,000,000 | 1,008 | 761 | 171 |
| A connection each | 300,000 | 0 | 0 | 0 |
| Reused, with a graceful reload every 2 s | 600,000 | 5,258 | 5,880 | |
| A connection each, with the same | 300,000 | 0 | 9,581 | |

We expected no doubt without a reload, and were wrong. In both long runs thousands of calls were also not sent, and in the second that was because the callers' machine
had run out of ports. In the first its load was 35, on 8 cores. So the likely cause is calls held up between the peek and the server for longer than its limit; that was not traced.
A connection each was not run for as long, and nor does it spare Go's server, whose shutdown also drops new connections.

The reload decides it anyway. nginx loses no call on a new connection, and about 500 for each reload on kept ones at this rate. So reuse is a setting.

## Not tried

A close whose last packet acknowledges none of the request shows that the server had not read it. That would clear many of these doubts, but it is
inference from TCP, through any proxy, and a wrong one would run an action twice.

## Trimming the call

net/http took 2.5 µs and ten objects to read a reply of three headers, and a parser of the usual head takes 0.3 µs and one (`sender.BenchmarkReadingAReply`).
It takes only a success of a stated length whose head has come whole, and leaves all else unread for net/http. A seeded test compares the two on 40,000 replies, half of them spoilt.
A kept connection also stays set to reset on close, which saves two of a call's eight system calls. Together they took a commitment by HTTP from 136 objects to 120, with the rig's server.

In a profile afterwards the call is a tenth of the servers' CPU, and nine tenths of that is the kernel: the write, the reads, the peek before and the check of delivery after. Each of the last two guards a promise.
The count of 2.35 entries in `test/cost` is the rig's. Its saves take as long as its calls, so 500 subjects rightly queue for 64 calls. On real processes a keyed commitment by HTTP took 2.10.
