# What a stolen tractor and a web page can do

## The problem

A review of the first release found four ways round access control. A page that pointed its own name at loopback read a whole journal. A
tractor's steps could send any command to any subject. A tractor's links could hold any amount of a server's memory. A client trusted a
revoked server until its certificate expired.

## Host names

The check of `Host` ran only when `Origin` or `Sec-Fetch-Site` was present, and a browser sends neither with a same-origin read over plain
HTTP. It now always runs, with TLS too: a proxy that holds a client certificate and passes `Host` on would otherwise open the same hole.
An IP address is always accepted, since nobody can point one elsewhere. The probes are exempt, because load balancers send any name.

## Messages

| Option | Outcome |
| --- | --- |
| The shard rejects the step | Not built. A credential that is issued too narrowly would destroy all later offline work, since one rejection ends the chain. |
| The shard saves the step and holds the message | Not built. It needs the reach in the log, a new state of an outbox, and a command to release it. Forged messages would wait there for a careless release. |
| The relay refuses the upload without listing it | Chosen. Tractors already keep such steps and try again, so the first release's tractors need no change, and no shard rule changes. |

A refused upload holds up every later step, so the tractor also checks each decision against its own credential. Only steps that were
recorded under a wider credential can then wait. A server judges a link by the certificate of its handshake, so a tractor drops its links
when its reach changes.

The relay scans an entry's fields and does not decode it. A scan that fails refuses the upload, so the scanner and the shard's decoder
cannot be made to disagree about a message.

## Memory

One credential opened 24 links to a relay whose site never answered (`relay.TestOneTractorTakesABoundedPartOfAServersMemory`).

| Each link sends | Growth of the heap before, in MiB | After |
| --- | --- | --- |
| 16 MiB of a call that never ends | 461 | 76 |
| A whole call of 16 MiB, and closes | 461 | 96 |
| 200,000 empty reports, which are 400 KB encoded | 419 | 0 |
| 48 reads of a 1 MiB page, and reads no answer | 1,334 | 56 |

Before, each grew with the number of links. A limit of four links alone stops only the first: calls outlive their links, so they are
counted for the tractor until they are answered. With four links and no limit on unread bytes, the last row was 221 MiB.

## Revoked servers

Stapling the list to the TLS handshake was not tried. It would misuse the field for OCSP, which browsers parse, and would not reach
connections that are already open. The list is signed and numbered, so it travels on the send stream, from any server. A client that has just
started, and reaches only the stolen server, has heard nothing. So it also reads `revocations.pem` beside its credential.
