# A restore replaced a site that still ran

`restore --replace` took the operator's word and looked no further, and the manual suggested it for a drill with actions. In a trial both sites then saved steps and called the crane.

It now looks for two signs of life, and the manual no longer suggests it.

| Sign | How | Why that way |
| --- | --- | --- |
| A server leads a shard | A hello to each peer address in the backup and in the settings. The answer has the server's presence. | The API would need an operator's credential, and a restore has a server's. A peer answers even a hello that it refuses, in every version. This one names no cluster, so nobody takes it for a copy of a server. |
| The continuous backup advances | The newest point and the latest cut, read twice 7 s apart. | It works across a cut network. The backup's age would be quicker, but compares two machines' clocks. |

The second reading comes after the folder is filled, so only a restore of under 7 s is slower. A refusal then empties the folder.
At first a survivor barred a restore that came just after the loss, since it had yet to step down. A leader is now asked again after 3 s.
A silent address costs 2 s, for all of them together.

A server of the backup whose certificate is not trusted bars the restore, though it may be unable to save. That is just what a drill's credentials with `--replace` look like, and whoever can reach a server can mostly stop it.
There is no flag to override the refusal: the way past it is to stop the site.

**Left.** A site that is cut off from the new machine, with no archive in common, shows nothing. A backup of version 6 lists no addresses, so only the settings' are asked. One of a drill lists none either, since a drill that runs on does no harm.

**Tests.** `backup.TestNoRestoreReplacesASiteThatLeadsShards` and the others in `earlier_test.go`.
