# Erasing personal data

## The problem

A driver's name in one event and one commitment reaches eight sorts of file. A search for a name sent in the clear found it in each server's Raft log, tape, tables and segments,
the tractor's spool, the archive's segments, the continuous backup and a backup file, besides feeds and exports. The chain hashes an entry's bytes, the log names a segment by its hash,
and a backup may be on a shelf. So the name cannot be taken out, and must never go in: the caller encrypts it, and erasing destroys a key.

Encrypting on the server would have been easier to use. But a request is digested, queued and spooled before any handler sees it, an offline tractor would need everyone's keys,
and a failover would wait for the key store. As built, no server changed, and `tessel` does not link Vault's client. That is why `tessel-erase` is a program of its own.

## The key store

Only the chosen one was built. The others were judged by their designs.

| Option | For | Against |
| --- | --- | --- |
| **Vault's key-value engine** | Check-and-set makes a key once. Destroying leaves a record, in one call. A policy can allow making keys and forbid replacing them. | The key reaches callers. 14 more modules in go.mod. |
| Vault's transit engine | The key never leaves Vault. | No encrypting offline. A deleted key looks like one that never was, and encrypting can make it again. |
| PostgreSQL | CI has it. | A deleted row stays in the clear in dead tuples and archived logs, which is the problem again. |

OpenBao has the same API, but neither Debian's nor conda-forge's packages had it, so it is untested.

**Absence is not erasure.** Vault's Go client gives the same "not found" for an unknown person, a mistyped mount and an engine of version 1. Were that "erased", one wrong setting would
cancel every commitment that carries a name, and an operator's typo would be reported as a completed erasure. Only the `destroyed` flag counts. `vault kv delete` can be undone, so it is an error of its own.
A key is always read as version 1, so a stray write does not replace it.

## Retries

A retry with other bytes is refused as `id_conflict`, and a caller that restarts has only the id and the plain text.

| Nonce | Result |
| --- | --- |
| Random | That retry is refused, though its first attempt was saved. Tried: the test on real processes fails so. |
| From the text | Equal texts show as equal, for ever. A field with two values is then hardly erased. |
| From the request id | Two fields of one request share a nonce, which breaks GCM. |
| **An HMAC of both** | A retry is the same, and other requests look unrelated. |

AES-SIV is the standard form of this, but Go's and Node's own libraries lack it, and each further language would need a package. A 96-bit nonce allows about 2^32 values for one person.
The vectors come from a third implementation, in Python.

## Cached keys

A cache with a lifetime makes "erased" mean "soon, if every reader's clock ran". So nothing that decrypts keeps a key. With Vault on loopback, on four cores of a busy machine,
decrypting took 0.89, 0.90 and 0.97 ms, and encrypting 3.0 to 3.3 µs. That suits a performer or a screen. A report over a million values takes a quarter of an hour on one goroutine;
it can wrap the `Store` in a cache, and then owns that delay.

Encrypting does keep the key, which an offline tractor needs. That is safe after an erasure because an id never gets a second key: what a stale caller encrypts, nobody can read.
The price is that a tractor cannot show a name offline, nor encrypt after a restart with no link. A key on its disk would be a copy that no erasure reaches.

## The search

`TestNoFileHasAnErasedPersonsName` must find a control name in each sort of file, after undoing MinLZ, Zstandard, Pebble's tables and base64.
The first control was 26 random letters. Every compressor left it whole, so a plain search found it too, and it said little about the decompressing. A name now repeats itself three times,
and in segments and backups is found only once they are decompressed.

A wrong guess: that restoring the backup file would unpack its segments and check their chains. With an archive the file leaves them there, so the test verifies the archive's backup, and reads the restored journals.
