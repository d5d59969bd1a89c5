# Work that was pending at an abandonment runs again

This is a limit of `server abandon --yes`, and is left as it is.

- **Found by** a reading of the code, and then shown on three real servers.
- **How it shows.** All three had a timer. It fired while one was down, and the crane lifted. The other two were abandoned, the timer fired again, and the crane lifted again under another key.
- **Cause.** Every record of the first lift was on the lost disks. What is left is the same as if the timer had never fired.
- **It breaks no promise.** All of them assume that nobody has run that command, "which can lose saved steps and so repeat their actions". The command says so before it acts.

## Why a restore's rule was not taken over

This is from a reading of the code, and was not built. A restore cannot tell either, so it makes an echo of all that is pending. That is safe since it also ends every run, and rejects every tractor's unsynced steps.

- A tractor has its own copies of its inbox items, timers and commitments. If the shard marked those, it would refuse the next step for lacking the echo, and reject all after it. Today an abandonment rejects nothing of a tractor whose synced steps survive. So that trades a possible repeat for a certain loss.
- A survivor often has every step, and cannot know it. Each timer of each forced shard would then start nothing until an operator had ended its echo, and each waiting commitment would need a ruling.
- It would not restore the promise. A retried request, and a chosen key that only lost steps claimed, would still run again.

An operator who prefers doubts to repeats can restore the continuous backup instead of abandoning servers.
