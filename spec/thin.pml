/* A step is saved while two of a group's five servers are late, and then disks go back (internal/raft/multiraft/thin.go).
 *
 * Servers 0 to 2 are replicas, 3 and 4 are witnesses, and the rest are spares. A restarted replica counts the answers
 * that it has. With GIVES_UP the group has given up its spares, by an entry of its own. Terms and seals are in restart.pml. */

#ifndef SERVERS
#define SERVERS 5
#endif
#ifndef GIVES_UP
#define GIVES_UP 0
#endif
#define SPARED (SERVERS > 5)

#include "bugs.h"

/* Each has a bit for each server. */
byte knows;	/* it has flushed the step or its position */
byte restarted;	/* since the step */
byte answered, said;	/* to the restarted replica, and that it knows of the step */
byte ranOn;	/* it answered that it has kept running */
byte knowsEnd, saidEnd;	/* likewise for the entry that gives up the spares */
byte oldDisks;
bit saved;

#define flag(s) (1 << s)
#define VOTERS 7
#define GROUP 31
#define SITE (flag(SERVERS) - 1)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1) + ((set) >> 6 & 1))

/* A leader may take two servers for late at any time. */
#define secured (count(knows & VOTERS) >= 2 && (count(knows & GROUP) >= 4 || \
	count(knows & GROUP) == 3 && (!SPARED || GIVES_UP || BUG_NO_SPARE || knows & ~GROUP)))

#define away (GROUP & ~answered)
#define unsure (GROUP & ~ranOn)
#define couldSave (count(unsure) >= 3 && count(unsure & VOTERS) >= 2)
#define powerCut (!(ranOn & GROUP))
#define allButOne (count(SITE & ~answered) <= 1 || BUG_SPARES_UNASKED)
#define mayGoOn (count(away) <= 1 && (!away || !couldSave || powerCut && (SPARED && !saidEnd -> allButOne : BUG_FOUR_OF_FIVE)))

proctype Server(byte s) {
end:	do
	:: d_step { !saved && !(knows & flag(s)) -> knows = knows | flag(s) }
	:: d_step { saved && !(restarted & flag(s)) && !answered -> restarted = restarted | flag(s) }
	:: d_step { saved && !answered && oldDisks < 2 && (knows | knowsEnd) & flag(s) ->
		oldDisks++; restarted = restarted | flag(s); knows = knows & ~flag(s); knowsEnd = knowsEnd & ~flag(s) }
	:: d_step { restarted & VOTERS && !(answered & flag(s)) ->
		answered = answered | flag(s); said = said | knows & flag(s); saidEnd = saidEnd || knowsEnd & flag(s); ranOn = ranOn | ~restarted & flag(s) }
	od
}

init {
	byte s;
	if	/* up to symmetry, the least sets of four servers that save an entry */
	:: GIVES_UP && !BUG_SPARES_BY_MAP -> if :: knowsEnd = 15 :: knowsEnd = 27 :: knowsEnd = 39 :: knowsEnd = 43 fi
	:: else
	fi;
	atomic { for (s : 0 .. SERVERS - 1) { run Server(s) } };
	d_step { secured -> saved = 1 };
	d_step { answered & restarted & VOTERS && mayGoOn -> assert(said) }	/* its floor covers the step */
}
