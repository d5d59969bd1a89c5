# A ruling that waits for a tractor of the first release

A ruling is accepted while a commitment is in doubt. Before it is applied, the holder may take the commitment out of doubt. Today's hosts still apply it,
and make a `Confirm` before they start the action. A tractor of the first release does neither, so work that was done by hand could run twice.

A test that writes that release's steps failed in four histories. After a fresh key and then a move or a crash, the tractor would start the action.
After a new release or a repeat and then a crash, it dropped the ruling, since the notice of the crash was behind it.

## Options

| Option | Outcome |
| --- | --- |
| Put the move behind the ruling. | It covers no takeover or crash. |
| Keep the subject from the tractor until the ruling is applied. | The subject is pinned to that tractor, so no server could apply it. |
| Refuse a step that leaves doubt while a ruling waits. | Today's tractors write such steps offline, and cannot be refused. |
| Tell the tractor that the commitment is still in doubt. | Chosen. It then releases nothing and applies the ruling, in a step that the shard accepts already. |

Only the last was built. It changes one answer to a query, and no rule or row. The answer cannot be stale: a ruling is accepted only on what shows as in doubt,
and any step after the answer makes the tractor's first one fail.

Two details keep the tractor's steps from being rejected.

- It would check a commitment in doubt, and the shard takes no lookup of an open one. Neither release checks or repeats what awaits its key, so the copy says that too.
- If the notice that the run ended is ahead of the ruling, the tractor must record the doubt itself, so it is told the truth.

The test's tractor is a model, written from that release's source. The released program was not driven into this race.
