# Links only to the last release

**Problem.** Version 6 linked to versions 4 and 5, and ran sites at formats 4, 5 and 6. Of 666 recorded bugs, 36 came from mixed versions. Each new feature had to remember three formats, and four known issues existed only beside an old program.

**Decision.** Version 7 links only to 6, and writes only formats 6 and 7. What a release stored still opens, and the shard keeps every old rule, since old logs, backups and spools replay through them. The gates in hosts, the gateway, the relay and recovery went.

## A site that is still at format 4 or 5

| Option | Why not, or why |
| --- | --- |
| Open its folder and write format 6, as version 4 did with those of 3 | An operator who rolls one server finds out too late: that folder is closed to the release that the other servers may still run. |
| Keep running at the site's format | That is the code that was to go. |
| **Exit, and change nothing; `tessel upgrade folder` is the operator's word that the whole site has stopped** | Chosen. The step only raises the format in the folder's identity, so a power cut leaves it done or not. |

The folder's check is a courtesy, and not the guard. An empty server, a worker and a guest from another site have no folder to check. So the handshake refuses a version 6 server whose presence names a site below format 6. Such a server may have linked while it was empty, so its map is ignored too.

A map that names an earlier format reads as 6, and the control group then saves that, so that a version 6 server which joins later agrees.

## Tractors

A version 7 tractor writes format 6 from its first step, after it has replayed its spool under the spool's own format. A version 6 server cannot be taught to refuse it, and an unfinished site would reject those steps for their newer fields. So on a link that speaks 6, the tractor asks for the site's format before it uploads or goes online. That costs one round trip for each such link, and none between two programs of version 7.

In the middle of a roll, a version 6 leader takes an old tractor that only reaches upgraded servers for lost. Upgraded servers renew its lease until the finish, as they did beside version 4.

## Wrong guesses

- Raising the oldest version looked like a matter for links alone. But the shard requeues the inbox items that an older tractor was not given, and that rule read the same constant, so logs of formats 5 and 6 would have got other rows. Two of the shard's tests showed it. The screens now begin at a constant of their own, 4.
- The test of the keys' recheck founded a site at format 5, which no longer exists. It now has leaders write that format, stops the site, and finishes straight after the restart. That also shows that going to 7 at once does not skip the recheck.
