/* One change of members after another, through plain and joint memberships (internal/raft/multiraft/change.go and members.go).
 *
 * Servers 0 to 2 are the first voters, and server 0 leads term 1. The fourth server is always a learner. Each entry holds the membership
 * as of that entry, and a replica goes by the last that it knows to be committed. stranded.pml has restarts, and a single change. */

#ifndef CHANGES
#define CHANGES 3
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#define ENTRIES (CHANGES + ELECTIONS)

#include "bugs.h"

/* A membership has a bit for each voter. If it is joint, it has four more: those of the voter that leaves and of its replacement. */
typedef Replica {
	byte term, log[ENTRIES + 1], members[ENTRIES + 1], length, commit;
	bit leads;
	byte has	/* a bit for each follower that has flushed a leader's log */
}
Replica replica[4];

byte lastTerm = 1, changes, saved[ENTRIES + 1];

hidden byte i;

#define me replica[r]
#define it replica[p]
#define flag(s) (1 << s)
#define max(x, y) (x > y -> x : y)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define tip(x) (x.log[x.length] * (ENTRIES + 1) + x.length)
#define voters (me.members[me.commit] & 15)
#define pair (me.members[me.commit] >> 4)
/* A majority without the one of the pair and without the other is any three, or the two that stay. */
#define isQuorum(set) (2 * count((set) & voters) > count(voters) || pair && ((set) | pair) == 15)
#define mayChange (me.leads && changes < CHANGES && me.commit == me.length)

inline follow(x, seen) { x.term = seen; x.leads = 0; x.has = 0 }

inline append(next) { me.members[me.length + 1] = next; me.length++; me.log[me.length] = me.term; me.has = 0 }

proctype Commit(byte r) {
end:	do
	:: d_step { me.leads && me.commit < me.length && isQuorum(me.has | flag(r)) ->
		for (i : 1 .. me.length) {
			assert(saved[i] == 0 || saved[i] == me.log[i]);	/* a saved entry is never replaced */
			saved[i] = me.log[i]
		};
		me.commit = me.length; me.leads = (voters & flag(r)) > 0 }
	od
}

/* What leader r does to replica p. */
proctype Pair(byte r, p) {
end:	do
	:: d_step { me.leads && it.term <= me.term && (!(me.has & flag(p)) || it.commit < me.commit) ->
		follow(it, me.term);
		for (i : 1 .. ENTRIES) { it.log[i] = me.log[i]; it.members[i] = me.members[i] };
		it.length = me.length; it.commit = max(it.commit, me.commit); me.has = me.has | flag(p) }
	:: d_step { mayChange && voters != 15 && !(voters & flag(p)) -> changes++; append(15) }
	:: d_step { mayChange && voters != 15 && voters & flag(p) -> changes++; append(15 | (15 - voters | flag(p)) << 4) }
	/* A voter that was to stay goes only once the four are plain voters. */
	:: d_step { mayChange && voters == 15 ->
		changes++; append((pair && !(pair & flag(p)) && !BUG_JOINT_LEFT_AT_ONCE -> 15 : 15 - flag(p))) }
	od
}

#define grants(s) (!(set & flag(s)) || tip(me) >= tip(replica[s]))

/* A set of replicas elects replica r. */
proctype Elect(byte r, set) {
end:	do
	:: d_step { lastTerm <= ELECTIONS && voters & flag(r) && isQuorum(set) && grants(0) && grants(1) && grants(2) && grants(3) ->
		for (i : 1 .. ENTRIES) { assert(saved[i] == 0 || saved[i] == me.log[i]) };	/* a new leader has every saved entry */
		lastTerm++;
		for (i : 0 .. 3) {
			if
			:: set & flag(i) -> follow(replica[i], lastTerm)
			:: else
			fi
		};
		me.leads = 1; append(me.members[me.length]) }
	od
}

init {
	byte r, p;
	atomic {
		replica[0].leads = 1;
		for (r : 0 .. 3) {
			me.term = 1; me.members[0] = 7;
			run Commit(r);
			for (p : 0 .. 3) {
				if
				:: p != r -> run Pair(r, p)
				:: else
				fi
			};
			for (p : 3 .. 14) {
				if
				:: p & flag(r) && count(p) > 1 -> run Elect(r, p)
				:: else
				fi
			}
		}
	}
}
