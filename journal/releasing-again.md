# Releasing again

## Problem

A commitment in doubt could only be settled. So one that had never run was cancelled, whether its run said so or a check did. With a
target that refused connections, one kill and one freeze cancelled up to 3,242 of 100,000. After a minute of 503s, all 128,431 were cancelled unrun.

Letting it go on breaks an assumption that several rules rested on: that a commitment's release and key are its last.
The rules were written as [a model](../spec/again.pml) first. Each trap below but the last is a planted bug there.

## Traps

| Trap | Rule |
| --- | --- |
| A report or a check's answer comes late, and is taken for the next release. | A report names its release, and a finding its key. |
| A ruling waits in the inbox behind the proof. The holder releases again, and the work that was done by hand is done twice. | See below. |
| A check's answer is lost, and the run then says that it never started. The same key is used again, is refused as closed, and the commitment is cancelled. | If any check may have been made, it goes on under a fresh key. |
| A frozen run sends late under a closed key, and reports the refusal before the check's answer is saved. | The same. A real refusal is then simply given again, and cancels. |
| A backup has the first key. The earlier site closed it and ran the action under the second. A check on the restored site says "closed". | Nothing but a ruling cancels a restored commitment whose key the runtime made. That covers a tractor's report of a refusal too. |
| A repeat is not sent, or is refused, and is taken for the whole commitment. It is cancelled, and its key freed, though the first call ran. | A repeat is released straight from doubt, and goes back there. It never looks like a commitment that waits. |
| A tractor of the first release does not know that rule. | The shard turns such a report into "unknown" before it reaches the inbox. |

## Rulings come first

| Option | Why not |
| --- | --- |
| The holder looks ahead in its inbox | It reads a page at a time, and a ruling can arrive after the read. |
| The shard refuses the step while a ruling waits | A tractor's steps cannot be refused: it would lose all that it recorded after that one. |
| The shard accepts the step, and the action starts only after a `Confirm` that finds no ruling or cancel | Chosen. It is one rule for every host, and costs a round only after a doubt. |

A ruling is accepted only while its commitment is in doubt, so it is in the inbox by the time that the `Confirm` is judged.
An operator may also look into one key, and rule when the commitment is in doubt under the next. So a ruling can name its key, and those from the console and from lists do.

## No check while the call is under way

A needless fence or a takeover leaves a live host in the middle of a call, and a check could close its key. Having that host write
"still at work" was rejected on paper: it learns of the fence only when it next writes, which is when the call ends. So the successor asks
it directly, and checks only if it says no or is not heard.

## What the model showed

It failed at first on a ruling that a restore had lost, which was a fault in the property and not in the rules.
One planted bug, repeating a deduplicated call after a restore, was not found: under the same key that repeat is safe.
It is unsafe only when pending work opens the commitment anew under another key, so the model now has that too.
With three releases and a key that the runtime made, it has 6.0 million states.
