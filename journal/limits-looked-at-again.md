# Limits, looked at again

Each of these had been called a limit that no design avoids. A model that wrote none of the arguments read them, and looked for a fix, or for a way to turn the wrong answer into a refusal or a doubt.
A cost in speed or availability was no reason against one. A new feature was. The options were reasoned about and not built, except where a fix is named.

## Arguments that had a hole

**A call goes out after its lease or latest start.** This was said to take a frozen host. A cut could do it too, since the system went on sending a call that had been given up. That is [fixed](bugs/a-call-that-was-given-up-went-out-later.md).
The freeze remains. A second check only moves the gap, a watchdog freezes with its machine, and the network may hold the call after any check. Only the target can refuse it.

**Founders on loopback begin anew when the folder above is lost too.** They also did when it was only read-only, and that much can be known at the first start. They [now ask for the word](bugs/founders-on-loopback-began-anew-unasked.md).
With both folders lost, the disks are those of a first start. A mark elsewhere on the machine goes with a container too, and would stop whoever deletes a trial site and uses its path again.
Asking for the word always would close it, as it does for every site that spans machines, but then no first start that the manual describes would work.

## Closed only by giving up another promise

**A retry under the caller's undated id runs again after a restore or an abandonment.** This can be closed: ids are promised for 24 hours, so the site could refuse or doubt every unknown, undated id for that long.
But a new request has the same bytes. Every caller with ids like the manual's `lift-1` would have all its new work refused or in doubt for a day, on a site that promises to start new work.
It was not built. A caller that sends `first_sent_unix_ms` gets both. A date from a fast clock looks like a later request's, and a margin only moves the line.

**Two sites each run an action under one chosen key.** The target sees two idempotency keys, and each runs once. One owner for each key in the cluster would make a site's actions depend on another site.
It would also cancel sound work wherever two terminals number their moves alike. Sending the key without its site has that fault too, and would change the keys of calls that are in doubt.

**Disks that all go back save steps at used positions.** They are the disks of a power cut. An operator's word after every power cut ends the promise that a site comes back by itself, and the operator can see no more than the servers.
A continuous backup could tell, if it has a cut from after the old disks' last step. That would be a new duty for the archive, which many sites lack.

**Abandoned servers that hear no survivor save steps that are lost, and survivors that do not hear each other can each be forced.** The [argument](bugs/abandoned-servers-went-on-by-themselves.md#what-no-system-could-avoid) holds.
The abandoned side hears just what a site hears when a minority dies. A lease from every server would stop a site at any one death, and a lease from elsewhere is one more voter, which can be lost too.

## Closed only by a new feature

**A lookup says `Closed` of a key that a subject of another site used.** The finding is true of the asker's site's key. `Ask` is not told whose commitment is meant, so the fix is a new argument, and a rule that keeps such lookups from older hosts.

| Without that | Why not |
| --- | --- |
| Ask under every site's name | It closes other sites' unrelated keys, and takes their work for this one's. |
| Doubt the finding if another site has a claim on the key | An offline tractor claims it only later. Sites that name keys alike would doubt every lookup. |
| Refuse lookups by a subject that has written to another site | An offer can go through a third subject, and most such messages are no offers. |

Neither `Ask` nor the page on hand-offs stated the limit. Both now do.

**A `report` credential can settle any long action.** Signed tokens would stop forgery, but need a secret that tractors hold offline, and would void the tokens of work under way. Scopes on the credential are the fix.

**A tractor's API has no authentication.** It refuses to listen beyond loopback unless told that the network is insecure. Anything more is TLS or a token on board.

**Roles are for the whole cluster and have no quotas, the authority cannot be replaced in service, and backups are unsigned.** Each is a missing feature, and none gives a wrong answer.
A stolen tractor's steps bear a valid credential. A server cannot decide them again, since the thief also chooses the requests.

**Deadly code kills several servers, and code that kills only at times is never stopped.** Fewer trials would set sound subjects aside after ordinary kills, which is a known issue already. A rare death among many subjects blames none.
Only [another process](local-trials.md) contains it. Workers are that, for a site whose servers have no kinds.

## Nothing is left to go by

| What goes wrong | Considered, and why it fails |
| --- | --- |
| A restore or an abandonment loses what only lost disks held. A lost tractor's disk takes its provisional steps, unlisted. | No copy exists. More copies before each answer only change how many disks must be lost, and an offline tractor has one. Its receipts say `PROVISIONAL`. |
| A key that only lost steps claimed is claimed again. | Keys are held for ever, so no time of doubt is long enough. A check before each first call would close the key. The target gets the same key again, and can refuse it. |
| Both other replicas are rebuilt from a wrong one. | Checksums find rows that changed after they were written. Rows that were written wrongly have no witness. Refusing the copy leaves the same replica answering alone. |
| An offline tractor says `SAVED` of steps that the site has since lost. | It was true when the site said it. Any receipt can be overtaken so, even one that the site gave a moment ago. |
| An offline tractor reports an older head than a server did. | A plain read is refused offline, and so is a cursor that the spool lacks. The head is never below the reader's cursor. A reader that asks for provisional entries and names none has told the tractor nothing. |
| A client with no current revocations trusts a revoked server. | The thief can replay the day before. Only time tells them apart, and a credential's lifetime already bounds that. |
| Clocks that are wrong after a power cut, or wrong alike, move expiries and timers. | A clock that is behind the log's last stamp is provably wrong, but does not say how long the power was off. Expiring all that waits is then early, and holding it until the clock catches up runs it later still. |
| A request runs after its time to live, or after `not_found`. | The TypeScript client now [resets](bugs/a-call-that-was-given-up-went-out-later.md) an attempt that it gives up, but other callers may not. A check after the handler only moves the gap. A lookup that closed the id would also refuse the retry that it invites. A connection's idle time bounds a single call's age, but would refuse every call that follows a pause. |

## Refusals and doubts already

| What happens | Considered, and why it fails |
| --- | --- |
| A site of three stops if one server is dead and another restarts. After a power cut, four wait for all, and five for four. | The restarted disk may be an old one, and the absent server has the only proof. Going on would lose saved steps. The status names whom it waits for. |
| One faulty replica stops its shard if the third is dead or newly copied. | Two that differ have no majority. Choosing one answers wrongly half the time. |
| A request that is sent just after a site is lost ends `UNKNOWN`, though it never ran. | That is true to what anyone knows. Sending it as new could run it twice. |
| Nine callers, or three with the largest requests, fill an inbox's room for requests. | The next is refused with a reason, and nothing that was accepted is dropped. Any bound can be filled. |
