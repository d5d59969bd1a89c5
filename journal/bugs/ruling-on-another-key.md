# A ruling on a closed key cancelled the fresh one

**Found by** a model's test run on real processes.

**How it showed.** An operator found that key `K` never reached the crane, and wrote a row that cancels it. Before the file was run, a check closed `K`. The commitment went on under `K.1`, ran, and
came into doubt again. `resolve-many` cancelled it for good. The console's Resolve did the same.

**Cause.** The shard compares a ruling's key with the commitment's, but only if it is given one. The command sent the key that the commitment had by then, and the console sent none.
Any caller that named no key had no guard either.

**Fix.** A ruling always names a key: none stands for the commitment's first. `shard.CheckRuledKey` decides for the gateway and for the dry run, and the gateway posts the key that it saw, so the
shard checks it again. The command sends the row's key, and the console the one that it showed.

**Cost.** A script that rules by id alone is refused once the commitment has a fresh key, and must name it.

**Test.** `TestARulingLandsOnlyOnTheKeyThatItWasMadeOn`.

A commitment that has a ruling passes the check. An offline tractor can take a fresh key while an accepted ruling waits for it, and a retry of that ruling must still succeed.
