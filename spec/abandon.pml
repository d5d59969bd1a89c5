/* Whom a replica must hear if another is away or has restarted too, since it may have been abandoned (internal/raft/multiraft/consult.go).
 *
 * Any servers of a site are given up, and the rest go on. Servers then stop, start and lose their disks in any order, while
 * replica 0 collects answers. restart.pml has what it does with them. Here only their number matters. */

#ifndef SERVERS
#define SERVERS 5
#endif

#include "bugs.h"

#define flag(s) (1 << s)
#define site (flag(SERVERS) - 1)
#define has(set, s) (set >> s & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))

/* A bit for each server. */
byte removed;	/* it holds no replica, but the group may still have it as a witness */
byte survivors, running, emptied;
byte heard, withDisk;

#define awaited (site & ~heard & (BUG_WAIT_FOR_REMOVED -> site : ~removed))
#define enough (count((BUG_EMPTY_DISK_COUNTS -> heard : withDisk)) >= (BUG_THREE_SUFFICE -> 3 : 4) || !awaited)

proctype Server(byte s) {
end:	do
	:: d_step { !has(removed, s) -> running = running ^ flag(s) }
	:: d_step { !has(running, s) && !has(survivors, s) -> emptied = emptied | flag(s) }
	:: d_step { has(running, s) ->
		heard = heard | flag(s);
		withDisk = (has(emptied, s) -> withDisk & ~flag(s) : withDisk | flag(s));
		/* Only four with their disks go on unknown to the survivors. */
		assert(!enough || !survivors || heard & survivors || count(heard & ~emptied | withDisk) >= 4);
		/* A site whose servers have all answered waits for nobody. */
		assert(enough || (heard | removed) != site) }
	od
}

init {
	byte s;
	atomic {
		for (s : 1 .. SERVERS - 1) {
			if
			:: survivors = survivors | flag(s)
			:: s >= 3 -> removed = removed | flag(s)
			:: skip
			fi
		};
		for (s : 0 .. SERVERS - 1) { run Server(s) }
	}
}
