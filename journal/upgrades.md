# Upgrading Tessel and its applications

## Problem

Every handshake and format was checked for equality, a leader wrote its own newest format, and a replica refused a command that it did not know and went on.
The first change of a verdict would have stopped old followers, or parted them from new ones. An application fared no better: a server recorded version 2
of an event and handed the subject back to a tractor that read version 1, where it stopped while status said that all was well.

## Tessel's own versions

One number covers links and rules. A leader writes the newest format that every server of the site announces, and never one below what its shard has applied.
Keeping the agreed number in the site map was the alternative. It would have put the control group between an upgrade and every shard, and a shard needs
its own record anyway, to refuse a copy from a later version. With only version 2 able to link today, that choice is tested as a pure function, and has never raised a real site.

Halting on an unknown command hands every sender a way to stop a site, so the leader first walks a command's top-level tags. The existing test
of damaged commands found the halt at once, and now screens as a leader does.

The folder's format is raised before anything else is written. That one file keeps the first release out, so the store and the log kept their formats and nothing is migrated.

## Evidence from the release itself

Disks from real processes hold only what a short run happens to do. So the release's own tests of the shard were tapped as well: each log, with its verdicts and
a sum of all rows after every batch. Three logs were too large to keep. Comparing whole results failed at first, on a field that results had gained, so only the release's own fields are compared.

A larger recording, with 500 random histories and the damaged commands, was replayed once and not kept. Only four logs differed, all of damaged commands: a flipped byte had made
a field number that was unknown then, and now has another type. No sender writes those, so the decoder was not made to depend on the format.

The release's real tractor found a loss that the shard's tests had missed. Parked items were held back while such a tractor had the subject, but a hand-over
puts their retries in the inbox just before it begins, and it used them up. They are now shelved again by its first entry.

## What a subject needs

| Option | Why not |
| --- | --- |
| A release number on each kind | Safe only for those who remember to raise it. |
| Try to load, and decline on failure | A snapshot hides the events before it, and a tractor would be handed the subject just to give it back. |
| The shard lists every event of a kind | One new event anywhere would keep every older tractor from its own subject. |
| The shard looks up each step's events | A row read on the path of every step. |

The writer knows the list from its load, and marks an entry that adds to it. Placement asks for the list only while a kind's hosts differ.
Actions count only while unsettled, or removing one from the code would strand every subject that ever used it. They steer placement and never stop a load, since a failed handler is retried anyway.

There is no switch that activates a version. `ReadAhead` takes two deploys, but needs no shared state, and works for a tractor that is offline.

## What failed

- Narrowing a view to the readers left out the shard's leader, and following that leader crashed the holder. The first test with a canary found it.
- A tractor told its code once for each session. A session moves to the leader's link without ending, so that server never learned it, and the subject was not given back.
  The seeded simulation found it. The first guess was a lost report; printing each arrival showed that the code was never sent. It is now told once for each link.

## A deploy called a tractor offline

At a load average near 100, the deploy test lost one order, sent on board a docked tractor: "this tractor is offline". The Go client does not retry
`offline`, since it may last for hours. But the tractor gave that answer for any moment without a session, and a deploy makes such moments.

The words had no "and does not hold", which points to one path: the request was given a session, and that ended before the request was sent, as it does when its server stops.
That is from reading the code. Twelve runs, six at a time, did not hit it again. A test that ends the session at that point gets the same words.
The wider case failed on fake time too: a request just after a docked tractor's restart, or during a short cut.

| Option | Verdict |
| --- | --- |
| The client retries `offline` | No. Callers would wait out their deadlines for a tractor that is really away. |
| Say `unavailable` during a short gap | No. Every caller without the Go client would still see an error in each deploy. |
| Take the next session, and wait for one until the gap is 2.4 s old | Chosen. It outlasts the longest pause before a redial, and a tractor that has been away for longer still refuses at once. |

Reads that the spool can answer do not wait. Nor does a request for a new tractor's subject, which could otherwise create the subject on a server.
That is a precaution: with it removed, the tractor still won the race in the one seed that was tried.

Five of those twelve runs failed for another reason: `host versions` said that tractors had not said what they read. A tractor's code was reported to the other servers
every 10 s, so a restarted server lacked it for that long, and as a leader would not have given those tractors their subjects.
It is now also reported whenever a server is newly heard. With both changes, twelve runs of twelve passed, and the slowest order took 320 ms.
