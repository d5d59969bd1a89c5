# Reading a subject's state

## The problem

Only Go could read a state, with `Kind.Load`, and only in a program that had the kind's code. From any other language the way was a command
that replied with the state: a write, which also created the subject. A shard runs no user code, so it cannot answer alone.

## Options

Only the last was built. The others were ruled out on paper.

| Option | For | Against |
| --- | --- | --- |
| Ask the holder for the state in its memory | One encoding, no replay | A holder decides ahead of what is saved, and may have been fenced. It would have to encode in the subject's turn, wait for that step to land, and then ask a quorum whether it still holds. A sleeping subject has no holder, and waking it begins an epoch. A tractor's is often out of reach. |
| Give the newest snapshot | No user code | Up to 256 entries behind, and often there is none |
| Use the standbys | Warm | Only busy subjects, and only on servers |
| Build a copy from the shard's snapshot and tail, on any host with the kind | One path for sleeping, busy and offline subjects. It inherits the journal's promises, since it is one strict read of the shard. It never takes a subject's turn. | A replay for each read: usually up to 256 entries, and up to 20,000 for a large state with small events |

A reader that wants every change should read once and follow the journal from the position and hash that it got. A cache of copies by hash would spare
the replay, at the price of another user of memory. It is left out until someone polls.

## What needed care

- A guest from another site hears no workers, so it asks the shard's leader, which chooses the host.
- A read runs user code, so one subject's hanging `apply` could have taken every turn: the console alone asks every 3 s. A read that is slow gives its turn back,
  and [goes on without its readers](bugs/a-retired-state-could-not-be-read.md).
- A client takes a read from server to server, and would carry a deadly `apply` along. A read is refused if the subject is set aside for its journal, or was just blamed for a death.
  A death that only a read caused was at first not counted, since that is a write. [That was a mistake](bugs/a-state-read-killed-servers-for-ever.md).
- A tractor's mirror has steps that are not yet flushed. The provisional read waits for the flush of its position, so that a power cut takes back nothing that was shown.
- The readable form of a state was first an optional method of the state. A tractor with a credential wraps each state, which hid that method, so it gave raw snapshots.
  It is now a function of the hosted kind, which no wrapper touches.
