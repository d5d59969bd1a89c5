# A server's first trial is local

**Problem.** After any kill, each retried request waited a round for a [trial's note](deadly-handlers.md), and on a young host each rebuild waited for another while it held a loader.
The next kill found hundreds of notes open, and their sound subjects then paused for a death. Nearly all of that was spent on failures that no handler had caused.

| Option | Cost of a suspected input | Rules | Verdict |
| --- | --- | --- | --- |
| Save a note, as before | A round: 7 ms in a calm failover, and 25 to 290 in a bad one | | Kept for workers, and for the accused |
| No first trial | None | Fewer | It never finds a deadly input. |
| Trials only after two deaths close together | None | A window, and a second rule for slow killers | Not built. An outcome handler that kills every 11 s passes for ordinary kills. |
| Mark every call in a mapped file | A store, on every step | Those of the chosen one | Not built. A page fault on a stalled disk would stop the collector with it, and a failed or full one gives SIGBUS. The simulated disk has no mapping either. |
| Try the input in a child process | 35 to 42 µs for a small state, 27 to 28 ms for one of 1 MiB, and 26 to 28 ms to start a child | See below | Built as far as these figures: "Try suspected inputs in a child process". |
| **Write a mark to a local file where the note was saved** | 2.8 to 3.8 µs, and nothing on other steps | Three | Chosen |

The child promised to replace trials altogether, with one death for a deadly input. But it needs each state encoded, which is the largest cost of a failover with large states, and the encoder is
itself a suspect. Kinds are closures, so the child must be the application's own program, and would run whatever its `main` does first. Performers would have to run there
for real, with their connections and leases. Running out of memory may end the parent instead, so deaths would still need counting. It adds rules and removes few.

## The three rules

Who is suspected has not changed. A first trial is a mark in the file `suspects`, and a server that starts names the marks that it finds in its presence. The note is saved instead if:

1. some server names that subject and sort of input;
2. two servers have died lately and are not back with their folders, so their marks cannot be read; or
3. this server came back empty within the hour, and may do so again.

It is also saved if the file is full or cannot be written. Presence was chosen over having the returning server save notes, since it arrives before the election that the server's return allows.

**Cost.** The successor dies before any mark has come back. On real processes a timer that overflows the stack cost six servers in two runs of two, against five.
Counting the marked death afterwards was rejected by reading: a presence lasts as long as its process, so a bystander would be charged again at each takeover.

**Gain.** One round for each retry. [The takeover's entry](one-entry-takeover.md) has the times.

## Slow requests

After a kill during a saved trial, requests whose handlers took over a millisecond each had a trial of their own, so their subject ran one for each save. The reason was that a turn of slow handlers is cut short,
and a trial ended with its turn. A trial with company now goes on into the next turn, for a second at most, and the special case is gone.
`host.TestASubjectWithSlowerRequestsKeepsUpAfterAKillDuringItsTrial` passes unchanged.
