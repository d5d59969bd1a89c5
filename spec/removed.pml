/* A site has gone on with later servers, and may have removed its founders. Those begin a second history, which must end
 * (internal/raft/multiraft/consult.go, internal/cluster/topology).
 *
 * Servers 0 to 2 are the founders. Each may come back empty, or with its disk from before the later servers joined. On those
 * disks the group has one, two or three voters: fewer than three if an abandonment had forced it. Server 3 stands for the
 * later servers. Any link may be cut. Nobody abandons a server again, since that would be to choose the second history. */

#ifndef FAULTS
#define FAULTS 6
#endif

#include "bugs.h"

#define LATER 3
#define flag(s) (1 << s)
#define has(set, s) ((set) >> s & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define founders 7
#define pair(s, t) (s + t - 1 + (s == LATER || t == LATER))
#define linked(s, t) (s != t && has(running, s) && has(running, t) && !has(cut, pair(s, t)))

/* A bit for each server. A founder that is not old, empty or forked has the site's own history. */
byte voters, removed;
byte running = flag(LATER), old, emptied, forked, halted;
/* The founders that run in the second history, and need ask nobody until they restart. */
byte serving;
/* Those that were told what halted another. */
byte told;
/* A bit for each pair of servers. */
byte cut;
byte faults;

#define current(s) (!has(old | emptied | forked, s))
#define quorum (count(voters) / 2 + 1)
/* An old disk knows only the founders. */
#define dials(s, t) (t != LATER && (!current(s) || !has(removed, t) || !BUG_REMOVED_NOT_DIALLED) || t == LATER && current(s))
#define hearsBetter(s, t) (linked(s, t) && current(t) && (dials(s, t) || dials(t, s)))
#define knowsBetter(s) (has(told, s) || hearsBetter(s, 0) || hearsBetter(s, 1) || hearsBetter(s, 2) || hearsBetter(s, LATER))
#define mustHalt(s) (has(forked & running, s) && knowsBetter(s))
#define saves(s, t) (has(serving, s) && has(serving, t) && linked(s, t))
#define nearLater(s) (has(forked, s) && linked(s, LATER))

inline stop(s) {
	running = running & ~flag(s);
	serving = serving & ~flag(s);
	told = told & ~flag(s)
}

proctype Founder(byte s) {
	byte t;
end:	do
	:: d_step { has(running, s) && faults < FAULTS -> faults++; stop(s) }
	:: d_step { !has(running | halted, s) -> running = running | flag(s) }
	:: d_step { !has(running, s) && faults < FAULTS -> faults++; old = old | flag(s); emptied = emptied & ~flag(s); forked = forked & ~flag(s); halted = halted & ~flag(s) }
	:: d_step { !has(running, s) && faults < FAULTS -> faults++; emptied = emptied | flag(s); old = old & ~flag(s); forked = forked & ~flag(s); halted = halted & ~flag(s) }
	/* It takes the later map. */
	:: d_step { has(running & (old | emptied), s) && hearsBetter(s, LATER) -> old = old & ~flag(s); emptied = emptied & ~flag(s) }
	/* The restart rule: every founder has answered, and those that are empty are no quorum. */
	:: d_step { (old | emptied) == founders && has(voters & old, s) && (s == 0 || linked(s, 0)) && (s == 1 || linked(s, 1)) && (s == 2 || linked(s, 2)) &&
	    count(voters & emptied) < quorum && (count(voters) == 3 || BUG_SURVIVORS_RESUME) ->
		/* One old disk never begins a second history, however many are empty. */
		assert(count(old) >= 2);
		forked = founders; serving = founders; old = 0; emptied = 0 }
	:: d_step { mustHalt(s) ->
		for (t : 0 .. 2) { told = (linked(s, t) && !BUG_HALTS_IN_SILENCE -> told | flag(t) : told) };
		/* No server that it heard is left to go on with the history. */
		for (t : 0 .. 2) { assert(!saves(s, t) || mustHalt(t)) };
		t = 0;
		stop(s);
		halted = halted | flag(s) }
	/* The history cannot last within reach of the site, even on servers that were all removed. */
	:: d_step { nearLater(s) -> assert(has(running & forked, s) && knowsBetter(s)) }
	od
}

init {
	byte s;
	atomic {
		if :: voters = 1 :: voters = 3 :: voters = founders fi;
		select (removed : 0 .. founders);
		select (cut : 0 .. 63);
		for (s : 0 .. 2) { run Founder(s) }
	};
end:	do
	:: atomic { faults < FAULTS -> faults++; select (s : 0 .. 5); cut = cut ^ flag(s); s = 0 }
	od
}
