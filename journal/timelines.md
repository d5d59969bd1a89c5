# Timelines: telling that every disk has gone back

## The problem

Images of all the disks that had a step look like a power cut. Only something outside the site knows better: its continuous backup, or another site. Three things were wrong.

| Fault | How it showed |
| --- | --- |
| The wait for the archive was 1 s | With an archive that answers in 3 s, old disks gave a crane a used key again, and answered a read with the old state. |
| The check compared counts of entries | A site that ran while its archive was away made up the count, and never halted. |
| Another site's word was not asked | The old sender's next message had a used position, and was dropped as a repeat. |

## What to compare

| Evidence | Why not |
| --- | --- |
| A count of entries, or an index of the log | New steps and elections make it up. |
| The hash of the entry with a number, as in a feed's cursor | The entry may be only in the archive, and will expire. A message that is taken into an inbox writes none. |
| The hash of the sender's journal in each parcel | 32 bytes for each message, and it says nothing of a receiver that has gone back. |
| The index at which the first leader after the start began | It is lost at the next election, which follows a power cut within seconds. |
| **A list of tenures, and a moment in one of them** | Chosen. Postgres's timelines and Couchbase's failover log are of this kind. |

A shard adds 32 bytes to one row at each new term: its forcings, the term, the wall clock of its first batch, and the shard's clock before that. Old disks use a term again, but never at the same time.
A *moment* is a tenure and a reading of the shard's clock. The shard has it if it lists the tenure, and the next began no earlier. That needs no entry and no new command, and holds however long the site has run since.

A cut of the backup has each shard's moment. A delivery between sites carries the sender's, and its receipt the receiver's. Each side keeps those of the other shard's last four tenures, so the new history does not displace the evidence.
Each leader that has such a row asks the other site once in a tenure, and judges for all shards, since old disks may not know which were in touch. Nothing waits for that: one site must run without another.

## How long to wait for the archive

A slow archive and a dead one look the same until one answers.

| Option | |
| --- | --- |
| Wait without end | A dead archive stops the site. |
| Save and answer, and hold only outside calls | The answers are wrong, and the steps are lost at the halt. |
| Wait 20 s at every start | A server that restarts beside a hung archive stalls each shard that it is handed. |
| **Wait up to 20 s, only where all replicas have restarted** | Chosen. A call to the archive counts as silent after 15 s. The stopwatch of the shard's clock already knew whether a leader had saved anything since the start. |

The leader begins no tenure meanwhile, so it answers no read either, and halts the site itself. Before, the halt waited for a listing and for every shard's leader.
A server notes each second that it runs. One that starts within 3 s of that, as after a crash, waits only 1 s: nobody images a site, lets it make a cut and puts it back in that time.

| After a power cut of a minute, the archive | First saved step |
| --- | --- |
| Is sound | Under 2 s, as before |
| Takes 4 s | Under 6 s |
| Hangs | Under 22 s, where it was under 3 |

## The operator's choice

The file `went-back` had the text of one piece of evidence, and overruled only that. With two sources the site would have halted for each in turn, for ever.
It now has the time of the halt, and overrules all that is older. Leaders also log that time, since another site keeps its moments long after the servers that have the file are gone.

## Cost

One row for each election. For each delivery between sites, about 40 bytes each way and one small row on either side. With a continuous backup, one flush of 8 bytes a second on each server.

## Left

- An archive that is away for over 20 s lets old disks act until it is back. So does one that refuses new versions of `latest-cut`, for the second or so until the keeper has listed it.
- Another site's word comes only after the start, and only for lost steps that came before some delivery. Disks from before two sites' first message find out at their next.
- A moment from before the last 128 tenures is not judged.

## Every pair

| Beside | Test, or why none |
| --- | --- |
| A failover, a restart | `backup.TestOneServerThatRestartsDoesNotWaitForAHungArchive`, `backup.TestNoPowerCutHaltsSitesThatExchangeMessages` |
| A restore | A restored site has a new id, and moments of the old one are passed over. Each test in `backup/messages_test.go` would halt otherwise. |
| An abandonment | `backup.TestNoPowerCutOrAbandonmentHaltsASiteThatIsNotBehindItsBackup`, `shard.TestATimelineTellsWhichMomentsAreLost` |
| Another site | `backup.TestASiteHaltsWhenAnotherHasSeenMoreOfIt` |
| An unfinished upgrade | No tenure is listed before format 7, and no moment goes to a site that has not finished. |
| Tractors, retiring, handlers, inboxes, history, TypeScript | None applies: a timeline reads only the shard's clock and terms. |
