# A state whose decoder or encoder ends the process

## The problem

On three real servers, one subject whose `UnmarshalJSON` exits cost 103 processes in 36 s after a restart, with no end. One whose `MarshalJSON` exits cost 26 before it was set aside,
and in another run 36 without that. A stack printed at each death showed four causes.

1. Every start decoded the same [stored standbys](standbys-on-disk.md).
2. A start cleared the file of [local trials](local-trials.md). So a death among standbys erased the blame that a death in a load had left, and no trial was ever saved.
3. The follower's mark names no subject, and a resting follower lowers it. So each death in a load bought another among standbys.
4. A blamed subject was still encoded outside a saved trial, if it had a standby or its request was no retry.

The first guess was that weighing in batches had caused the encoder's cost, since the build before it had lost one server. Run again, that build lost 19.

## Options

| Option | Verdict |
| --- | --- |
| Name every standby in a mark, always | Not built. A mark takes 3 µs, which is about what following a step costs. |
| Keep a follower resting across restarts | Not built. It still costs two deaths a server, and a site that is often killed would have no standbys. |
| Never encode a blamed state, and go on without snapshots | Not built. It saves four deaths, but a busy large state is the likeliest bystander of a kill, and its replay would grow without bound. |
| Delete the stored standbys whenever the follower's mark is found | Not built. Ordinary kills leave that mark too. |
| **A rule for each cause** | Chosen |

1. The file `standbys/restoring` exists while a start decodes. A start that finds it deletes the records.
2. Up to 32 blames stay on the disk until a process has run for a minute.
3. A process that finds the follower's mark names each standby on which it runs code, for its first 30 s.
4. For their first 30 s, hosts make and use no standby of a blamed state, and load it only on a saved trial. Older hosts do not ask, since a blame lasts as long as the process that reports it.

## Result

The decoder cost three processes in three runs of three, one for each server, and the subject went on. The encoder cost 8, 9, 9, 10 and 10: one for each server, since all weigh the state in the same second;
one to three to name it; and the four trials. A load that no mark has blamed still encodes nothing.

If such a decoder's state is stored again, the next restart again costs each server one start. A decoder that hangs is [left behind](bugs/a-hung-decoder-leaves-no-standbys.md).
