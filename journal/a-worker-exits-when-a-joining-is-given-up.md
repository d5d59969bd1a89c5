# A worker exits when a joining is given up

This bug is open.

- **Found by** a model's test run on real processes.
- **How it showed.** A server joined while a founder was away. All but that founder were then abandoned. Once a second founder was back, a worker exited 1 with `this process's data is from another cluster`.
- **Cause.** The worker's map has the joining, so the survivors are strangers to it. A process that stores nothing fails when most founders are. It loses nothing by that, but the promise is that no worker ends because another process failed, and the message names the wrong cause.
- **Not tried.** The worker could drop its map and begin again. It was found too late to test that.
- **Test.** `node.TestAWorkerOutlastsAnAbandonmentThatGivesUpAJoining` is expected to fail.
