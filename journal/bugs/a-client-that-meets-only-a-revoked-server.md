# A client that meets only a revoked server

**Found by** a model's reading. A client with no current list of revocations, which reaches only a stolen server, trusts it.

**No fix exists** while the authority is a folder that is kept offline. Revoking changes nothing that the client or the thief holds. So the thief can say exactly what the server
said the day before, when the client had to accept it. Only word from a third party, or the passing of time, tells the two days apart.

| Option | Why not |
| --- | --- |
| Lists that expire within hours | The authority's key must then be online. If it fails to sign, every client and tractor stops, and the thief still has those hours. |
| Wait to hear a majority of the site | The client learns the site's members from the thief, and a client with one address is allowed. |

The client already takes the list from any sound server, and from the file beside its credential: `node.TestClientsLearnOfARevokedServer`. `--days` bounds how long a stolen credential lasts.

## The flush after a revocation

It was right, but had no test. `atomicfile.TestARevocationOutlastsAPowerCutInEveryCopyOfTheList` keeps only what was flushed, and fails without the flush of either the file or its folder.
