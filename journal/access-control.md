# Access control

## The problem

Anyone who could reach a port could read, write and rule, and a ruling was journaled under whatever name its caller typed. Tractors are the
hard part: there are thousands, each can be stolen, and each sends commands straight to a shard.

## One file, with the role in the certificate

A credential is one PEM file with the certificate, its key and the authority's certificate, and the role is a URI in the certificate. That was
chosen so that replacing a credential is one atomic rename. curl and grpcurl both took the file as it is.

## Where TLS sits

The first version was an `env.Network` that wrapped every connection, and whose remote address said who the caller was. It was dropped before
it was wired in, on reading the code that would use it:

- A relay would have ended TLS and dialled on under its own credential, so the far end could not check the name in the hello. Now the relay
  dials on in plain, and the two ends start TLS again inside the tunnel.
- A caller with no TLS or a revoked credential would have got only a broken connection. Now the handshake completes with any certificate
  or none, the chain is checked beside it, and the call is refused with the reason.
- Clients and tractors count any byte as a sign of life. Above TLS they would see only whole records.
- Both ports shared one limit on handshakes, so a crowd at the API could have kept servers from linking.

The mesh first had a list of channels closed to workers. Three channels were added while that was being written, one of which forces a shard's
recovery, so it now lists the open ones. The API's table was closed by default from the start, and on a rebase it refused the new `ListSubjects`.

## Confining a tractor

The relay can check a command's subject, but not whose run an entry, report or fence names: only the shard knows. The danger is not only in
`Fence`. A rejected upload ends the runs that wrote it, and an entry under the server's run id is accepted as the server's. So the relay writes
the proved name into the command, and the shard checks each run against it. A step from a server or worker passes through none of this.

A worker is a smaller case of the same. With the roster's check taken out, a process with a worker's credential that announced itself as a
server was added to the site map and given four replicas.

Looking for the names in the journal showed that two decisions left none. A takeover's reason was saved only in the doubt of an unsettled
release, and a wish to cancel a released commitment was saved without its author. Each now has a field.

## Bounding slow callers

Each body was bounded, and their sum was not: 768 HTTP bodies that stopped at 1 MiB took 876 MiB of heap. grpc-go buffers a window for each
stream, reads a unary request before any interceptor runs, and reports neither.

| Option | Outcome |
| --- | --- |
| Reserve a window for each open stream | Not built. 1,600 tractor links would reserve over 6 GiB. |
| Bytes read, less bytes decoded | Not built. Headers and pings make it drift, until honest connections look slow. |
| Follow HTTP/2's frame headers as they are read, and count unfinished messages | Chosen. |

Past 256 MiB the connection that has held most for longest is closed, since refusing newcomers would let the slow shut everyone out. With
768 MiB offered, the test's heap was 296 MiB for HTTP bodies, 255 MiB for gRPC requests, and 233 to 393 MiB for three kinds of unread answer.

A 2 MiB batch could also hold 1,048,575 empty requests, and all were decoded before they were counted. A large batch is now counted first.

## Fuzzing

Thirteen fuzz tests ran for 10 to 12 s each on two workers, which is little: from 8,000 to 170,000 inputs. One failed. A record of the Raft
log with the index 0, under a sound checksum, wrapped the log's base round to 2^64 - 1. It is now refused.

## Cost

`tessel bench --local --rate 20000 --subjects 20000 --duration 6s`, with one thread a process, gave 101 and 89 µs of CPU an event without TLS,
and 98 and 95 with it. The machine was several times overloaded, so that shows only that the cost is within the noise there.
