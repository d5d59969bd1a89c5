# The Python client

## The problem

Planners work in Python, and had only `urllib`. The hard part of a client is not the call, but saying "refused" only when no attempt can have run, and dating a request so that a restored site can tell whether it may have lost it.

## Options

| Option | Result |
| --- | --- |
| Generate it from the protos | It needs grpcio and protobuf, and has no retries. |
| Generate it from the OpenAPI file | The same, with other dependencies. |
| `urllib` | It opens a connection for each call, follows redirects, obeys proxies, and does not say whether it had connected. |
| `http.client` whole | After one timeout its reader is of no use. A server that waits for settlements is silent, so the client must look up from its wait to ask `/healthz`, and go on. |
| **Its own sockets, with `http.client` to parse the answer** | Chosen. The rules of retrying are the TypeScript client's, and the same conformance cases judge both. |

There is no asyncio form, since that would write the rules a second time.

## Revocations with no library

A client must stop trusting a server that another says is revoked, but only on the authority's signature. The standard library cannot check a signature.

| Option | Result |
| --- | --- |
| Give the list to the connections' context | A forged list then fails every handshake, so a stolen server could cut the client off from all. |
| ECDSA in Python | Home-made cryptography. |
| Try it in a handshake with the bearer | The bearer chooses when that fails. |
| **A handshake in memory, of the credential with itself, with the list loaded** | OpenSSL checks the signature. Only then are the serials read. Chosen. |

`TestACallerLeavesAServerOnceASoundOneSaysThatItIsRevoked` has a forged list and a real one.

## What was found on the way

- Python refuses to parse an integer of over 4,300 digits, so one such event would have stopped a feed for good. Those come as `Decimal`, and so do fractions that a float would round.
- A list that was being fetched while the client closed put its connection back in the pool, and leaked it. `-W error` showed that.

## Figures

Against `tessel dev` on a busy machine, once, with uneven subjects:

| Work | Result |
| --- | --- |
| One send of 200 bytes at a time | 2.1 ms at the median, with 0.5 ms of the client's CPU |
| One of 500 KB | 28 ms, with 3.7 ms |
| 16 threads | 960 a second |
| A feed from the beginning | 33,000 entries a second |

## Every pair

It adds nothing to a site. `test_site.py` has TLS, a long action, labels, a trace, and each server killed in turn under four writers, a follower and a feed, with every event counted.
The conformance cases have a queue, a tractor's provisional and offline answers, and a restore, from a scripted site behind a real gateway. Once, by hand, it also called real tractors and servers of versions 6 and 7, in the middle of a roll.

## Next

It does not learn a site's other servers or its leaders, so most requests take one more hop. `raw` stands in for typed messages, timers and parked work.
