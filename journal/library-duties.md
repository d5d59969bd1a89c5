# What the libraries ask of their users

The code was read against the source of etcd/raft 3.7.0, Pebble 2.1.7, grpc-go 1.86.0 and Go 1.26's `net/http`. Each fault has a
test that failed before its fix. The duties that were met were checked by reading, unless a test is named.

## Faults

| fault | cause | fix | test |
| --- | --- | --- | --- |
| After a failed flush and a restart, a power cut left a hole in the log or the spool. | Linux marks the pages clean when their write-back fails. Recovery read the last batch from the cache and flushed again, which wrote nothing. Later batches were then acknowledged on top of it. | Recovery writes the last batch again before it flushes. | `wal.TestABatchWhoseFlushFailedIsWrittenAgainBeforeItCounts`, and the same in `spool` |
| A failed store could not be opened again. | Pebble expects `Logger.Fatalf` to end the process. Ours returns, so `Ingest` went on to delete tables that the flushed manifest named. A failed flush already stopped deletes, but a failure to write the manifest's seal did not. | Pebble may delete nothing once the store has failed. | `store.TestAFailedStoreKeepsTheTablesThatItsManifestMayName` |
| A tractor's whole data folder could vanish in a power cut. | Its parent was flushed only if Tessel had made the folder, not if an operator just had. Only a server's log flushed every parent. | `env.MakeDir` does so for both. | `datadir.TestAFolderThatSomeoneHasJustMadeSurvivesAPowerCut` |
| A final refusal with a long reason reached a gRPC client as a reset stream. | The status held the reason three times in the details and once in the message. The test's client takes 8 KiB of trailers, which grpc-go names as its next default. | Only the `Refusal` keeps the whole reason. | `apiwire.TestTheLargestRefusalReachesAStockClient` |
| A stream that a proxy reset was reported as `too_large`, which is final. | gRPC gives `RESOURCE_EXHAUSTED` for both. | Only its message about size counts. | `apiwire.TestOnlyAMessageOverTheLimitIsTakenForTooLarge` |

The failed flush is modelled by `fault.PageCache`. It was not reproduced on a real device.

## etcd/raft

| duty | where it is met, in `internal/raft/multiraft` |
| --- | --- |
| `MsgStorageAppend` is done in order, and flushed before its responses are delivered. | `save` appends to the one log; `releaseFlushed` delivers in order, up to the flushed position. Votes and acknowledgements are such responses. |
| A snapshot, then the hard state, then entries. | `save`. All three go in one batch of the log, which survives whole or not at all. |
| `MsgStorageApply` is done in order, and answered afterwards. | One `applier` for each group; `onApplied`. |
| `Storage` holds an entry before Raft is told that it is stable. | `store.append` indexes it at once, and `wal.Read` serves it unflushed. |
| `Applied` is not past the commit index, nor before the log's start. | `alignLog` |
| Other messages may go before the flush. | They do, but for requests for votes, which the restart rule holds. |
| `ApplyConfChange` is called as each change is applied. One is pending at a time, or Raft turns it into an empty entry without a word. | `switchMembers`; `writable` waits for the last, and `serveChange` compares the membership again before it answers. |
| Without joint consensus, one voter changes at a time, and the saved commit index is at most one change behind. | `AddLearner`, `Promote` and `Remove`; `writeEntry` saves the commit index with each entry. |
| `ReadIndex` may be lost, and a sole voter answers it before its own term has an entry. | `serveBarriers` waits until the leader has applied its own term. Later heartbeats carry a pending read, and a loss of leadership fails it. |
| A read waits until its index is applied. | `finishBarriers` |
| Each `MsgSnap` is followed by `ReportSnapshot`, or the follower stays paused. | `startCopy`, on success and on failure. |
| A snapshot's state is durable before the log is dropped. Raft may ignore a snapshot. | `takeCopy` imports first. If Raft then ignores it, the applier skips what the machine has. |
| The log is trimmed only as far as the machine is durable. | `Group.trim` |
| A proposal may be dropped, or replaced by a later leader's. | `stopLeading` abandons every waiter before the successor's entries are applied. |
| Raft trusts its input, and an id's disk never forgets. | `parseRaft`; the [restart rule](forgetful-disks.md) and [twins](twins.md). |

## Pebble, with its log off

| duty | where it is met, in `internal/storage/store` |
| --- | --- |
| What goes through a memtable is lost in a crash. | Nothing does. Every change is an ingest or an excise. |
| An ingest that overlaps a memtable is queued behind it, and is durable only by the log. | The memtable is always empty, so each goes straight to the manifest. |
| The caller flushes the tables. Pebble links them, and flushes its folder and then the manifest. | `draft.endTable`: the writer's `Close` flushes. |
| The tables of one ingest do not overlap. Only shared and external files must also lie within its excise. | `draft` takes keys in order; `intake.follows`. All our tables are local, so a filing may excise only a shard's heads, and bring other rows too. |
| Some failures reach only the logger. | `ingest`, `Drop` and `recover` also ask `Store.failure`. |
| A damaged manifest passes for a torn one. | `disk.GuardManifest` |
| A closed database panics. | `Store.enter` |

Pebble panics if the flush of its folder fails while it changes manifests. That ends the process, as any failed flush may.

## Files and folders

| duty | where it is met |
| --- | --- |
| A new file's name is flushed before anything relies on it. | `wal.prepare`, `spool.beginSegment`, `tape.Writer.write` |
| A replacement is flushed, renamed, and then its folder is flushed. | `folder.Write`, `durable.Replace` |
| Deletes may be undone, in any order. | The log and the spool delete the oldest file and flush the folder, one at a time. Tapes and drafts are swept at each start. |
| `sync_file_range` makes nothing durable, but may be the call that gets the error. | `tape.Writer` keeps its error, and ends with `fdatasync`. |
| A failed flush is not repeated. | The log, the spool and the store stop; `disk.FS` refuses all later changes. A tape is written again from its checkpoint. |
| What refers to data is written after that data is flushed. | A checkpoint closes its tape before it ingests. A tractor saves its checkpoint before it trims. |

## gRPC

| duty | where it is met |
| --- | --- |
| It repeats a call by itself only if no server took it. No retry policy is set. | The client's own retries carry a request id. |
| A broken call may have run, whatever its code. | `tour.failed` counts any status without a `Refusal` as unanswered. |
| A client takes 4 MiB in a message unless told otherwise. | The Go client takes 64 MiB. [The page of limits](../docs/reference/limits.md#a-request) tells others to. |
| A server closes a connection that pings more than it allows, by default every 5 minutes. | The gateway allows one a second, with no stream. The Go client sends none, and has heartbeats of its own. |

## net/http

| duty | where it is met, in `internal/host/builtin` |
| --- | --- |
| `Transport` resends a request that has an `Idempotency-Key` if a reused connection breaks. | Each call has a `ClientConn` of its own, whose `RoundTrip` has no loop. `TestNoResendWhenAConnectionBreaksAfterAGoodCall` |
| HTTP/2 resends on `GOAWAY` and refused streams. | It is off. `TestTLSNeverNegotiatesHTTP2` |
| `Client` follows redirects, and a proxy may resend. | There is neither. `TestStatusDecidesTheEndingAndNoRedirectIsFollowed`, `TestTransportHasNoProxy` |
| `ServeMux` redirects a path with `//` or `..`, and grpc-gateway takes a form's `POST` for a `GET`. | The gateway has no `ServeMux`, and turns that fallback off. |
