# A refused claim wrote a row

A claim may come with the word that the key's holder has given it up. The key's shard applied that unclaim first. If the word named someone who never held the key,
it wrote a denial for them, met the real holder, and refused the command. No honest courier sends that, but a refused command must change nothing.

`TestDamagedCommandsNeverStopTheMachine` found it, once batches of claims had changed what its seeds draw. From format 5 the word counts only if it names the present holder.
