/* A group whose latest log is on a replica that cannot lead (internal/raft/multiraft/relay.go).
 *
 * Server 0 leads term 1, and proposes to make server 3 a voter, or to remove it. A replica goes by that change once it knows that it
 * is committed. Each later leader adds one entry. Terms are never used twice: restart.pml has that, and the witnesses' own rules.
 * At any time the faults may end, and every leader with them. The group must then come to elect another. */

#ifndef REMOVAL
#define REMOVAL 0
#endif
#ifndef WITNESSES
#define WITNESSES 0	/* a restart can do without one voter, and one may stay dead */
#endif
#ifndef ELECTIONS
#define ELECTIONS 1	/* 1 or 2 */
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef FORGETS
#define FORGETS 1	/* 0 or 1 of those restarts are on an empty disk */
#endif
#define NOBODY 4
#ifndef PARTNER
#define PARTNER NOBODY	/* it and server 3 replace each other, so the four voters are a joint membership */
#endif

#include "bugs.h"

typedef Replica {
	byte term, log[4], length, flushed, commit;
	bit leads, waiting, recovering;
	bit view;	/* it has heard that the change is committed */
	byte has;	/* a bit for each follower that has flushed a leader's log */
	byte ends[4], witnessed	/* the answers that set its floor */
}
Replica replica[4];

byte lastTerm = 1, sealTerm, elections, restarts, forgets;
byte position;	/* what the witnesses know */
byte saved[4];
bit calm, elected;
byte dead = NOBODY;

hidden byte i, n;

#define me replica[r]
#define it replica[p]
#define flag(s) (1 << s)
#define max(x, y) (x > y -> x : y)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define point(x, at) (x.log[at] * 4 + at)
#define tip(x) point(x, x.length)
#define floor(x) max(max(max(x.ends[0], x.ends[1]), max(x.ends[2], x.ends[3])), x.witnessed)
#define holdsChange(x) (x.log[1] == 1)
#define applied(x) (holdsChange(x) && x.commit > 0)
#define voters(changed) ((changed) != REMOVAL -> 15 : 7)
#define isJointQuorum(set) ((count((set) & 7) > 1 || BUG_HALF_A_JOINT_QUORUM) && count((set) & 15 & ~flag(PARTNER)) > 1)
#define isQuorum(set, changed) (PARTNER != NOBODY && voters(changed) == 15 -> isJointQuorum(set) : 2 * count((set) & voters(changed)) > count(voters(changed)))
#define takesPart(s) (s != dead && !replica[s].waiting && !elected)
#define agree(x, y, through) ((through < 1 || x.log[1] == y.log[1]) && (through < 2 || x.log[2] == y.log[2]) && (through < 3 || x.log[3] == y.log[3]))

inline follow(x, seen) { x.term = max(x.term, seen); x.leads = 0; x.has = 0 }

inline forgetAnswers(x) { x.ends[0] = 0; x.ends[1] = 0; x.ends[2] = 0; x.ends[3] = 0; x.witnessed = 0 }

/* Replica p takes the log of replica r, and its commit index. */
inline copyLog() {
	it.log[1] = me.log[1]; it.log[2] = me.log[2]; it.log[3] = me.log[3];
	it.length = me.length; it.flushed = me.length; it.commit = max(it.commit, me.commit); it.view = it.view || applied(it)
}

inline restart(length_) {
	restarts++; follow(me, 0); forgetAnswers(me);
	for (i : length_ + 1 .. 3) { me.log[i] = 0 };
	/* A commit index is stored only with a later entry. */
	me.length = length_; me.flushed = me.length; me.commit = (me.commit && me.commit >= me.length -> max(me.length, 1) - 1 : me.commit);
	me.view = applied(me); me.waiting = 1; me.recovering = 1
}

#define endBut(s, t) (s == t || !(voters(me.view) & flag(s)) -> 0 : me.ends[s])
#define highestBut(t) max(max(endBut(0, t), endBut(1, t)), max(endBut(2, t), endBut(3, t)))
#define saves (me.has | flag(r))
/* While a change is under way, an entry is on three servers of both memberships. Witnesses make up for replicas. */
#define copies count(saves & (applied(me) -> voters(1) : 7))

proctype Alone(byte r) {
end:	do
	:: d_step { me.flushed < me.length -> me.flushed = me.length }
	/* Sealed witnesses no longer stand in for a third replica. */
	:: d_step { me.leads && me.commit < me.length && me.flushed == me.length && isQuorum(saves, applied(me)) && (me.term >= sealTerm || copies > 2) ->
		for (i : 1 .. me.length) {
			assert(saved[i] == 0 || saved[i] == me.log[i]);	/* a saved entry is never replaced */
			saved[i] = me.log[i]
		};
		position = (WITNESSES && copies < 3 -> max(position, tip(me)) : position);
		me.commit = me.length; me.view = me.view || applied(me) }
	:: d_step { !calm && restarts < RESTARTS -> n = me.flushed; restart(n) }
	:: d_step { !calm && restarts < RESTARTS && forgets < FORGETS -> forgets++; me.term = 0; me.commit = 0; restart(0) }
	:: d_step { takesPart(r) && me.recovering && point(me, me.flushed) >= floor(me) -> me.recovering = 0; forgetAnswers(me) }
	/* It asks again if the one that set its floor has died since. */
	:: d_step { !BUG_ASKS_ONCE && takesPart(r) && dead != NOBODY && me.ends[dead] > max(tip(me), highestBut(dead)) -> forgetAnswers(me); me.waiting = 1 }
	od
}

#define answers (15 & ~flag(r) & ~flag(absent))
/* Without one voter, a learner whose log goes on after its promotion may have counted as a voter, unknown to all who answer. */
#define vouches(s) (voters(me.view) & flag(s) || \
	absent != NOBODY && !me.view && holdsChange(replica[s]) && replica[s].length > 1)

/* Replica r has the answers of all but one, or of all. */
proctype Join(byte r, absent) {
end:	do
	:: d_step { me.waiting && r != dead && !elected && (absent == dead || !calm) ->
		if
		:: absent != NOBODY -> lastTerm++; sealTerm = lastTerm; me.witnessed = position
		:: else
		fi;
		for (i : 0 .. 3) { me.view = me.view || answers & flag(i) && replica[i].view };
		for (i : 0 .. 3) {
			if
			:: answers & flag(i) && absent != NOBODY -> follow(replica[i], sealTerm)
			:: else
			fi;
			replica[i].view = replica[i].view || answers & flag(i) && me.view;
			me.term = (answers & flag(i) -> max(me.term, replica[i].term) : me.term);
			me.ends[i] = (answers & flag(i) && vouches(i) -> tip(replica[i]) : 0)
		};
		me.waiting = 0 }
	od
}

#define stranded (holdsChange(me) && !applied(me) || REMOVAL && r == 3 && applied(me))
#define outlived(by) (REMOVAL && r == 3 && by.view && !applied(me))

/* What replica r does to replica p. */
proctype Pair(byte r, p) {
end:	do
	:: d_step { me.leads && takesPart(p) && it.term <= me.term && (!outlived(it) || BUG_OUTLIVED_LEADER_SAVES) && (!(me.has & flag(p)) || it.commit < me.commit) && (p < 3 || !REMOVAL || !applied(me)) ->
		assert(agree(me, it, it.commit));	/* Raft acknowledges what it has committed without a look */
		follow(it, me.term); copyLog(); me.has = me.has | flag(p) }
	/* A recovering replica keeps asking, and uses the lowest answer. */
	:: d_step { r != dead && takesPart(p) && it.recovering && (tip(me) < it.ends[r] || me.view && !it.view) ->
		it.ends[r] = (tip(me) < it.ends[r] -> tip(me) : it.ends[r]); it.view = it.view || me.view }
	/* The relay. It is taken only where the logs agree on all that either has committed. */
	:: d_step { !BUG_NO_RELAY && takesPart(r) && takesPart(p) && !me.leads && !it.leads && stranded && tip(me) > tip(it) && agree(me, it, max(me.commit, it.commit)) ->
		follow(it, me.term); copyLog() }
	od
}

#define grants(s) (!(set & flag(s)) || takesPart(s) && tip(me) >= tip(replica[s]) && tip(me) >= floor(replica[s]) && !outlived(replica[s]))
#define holdsSaved ((!saved[1] || me.log[1] == saved[1]) && (!saved[2] || me.log[2] == saved[2]) && (!saved[3] || me.log[3] == saved[3]))

/* A set of replicas elects replica r. */
proctype Elect(byte r, set) {
end:	do
	:: d_step { (calm || elections < ELECTIONS) && !me.leads && !me.recovering && voters(applied(me)) & flag(r) && isQuorum(set, applied(me)) &&
		grants(0) && grants(1) && grants(2) && grants(3) ->
		assert(holdsSaved);	/* a new leader has every saved entry */
		if
		:: calm -> elected = 1
		:: else ->
			elections++; lastTerm++;
			for (i : 0 .. 3) {
				if
				:: set & flag(i) -> follow(replica[i], lastTerm)
				:: else
				fi
			};
			me.leads = 1; me.length++; me.log[me.length] = lastTerm
		fi }
	od
}

init {
	byte r, p;
	atomic {
		replica[0].leads = 1; replica[0].length = 1; replica[0].log[1] = 1;
		for (r : 0 .. 3) {
			me.term = 1;
			run Alone(r); run Join(r, NOBODY);
			for (p : 0 .. 3) {
				if
				:: p != r && WITNESSES -> run Pair(r, p); run Join(r, p)
				:: p != r && !WITNESSES -> run Pair(r, p)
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
	};
	atomic {
		if
		:: WITNESSES && !forgets -> select (p : 0 .. 3); dead = p
		:: skip
		fi;
		calm = 1;
		for (r : 0 .. 3) { follow(me, 0) }
	};
	timeout;
	assert(elected)
}
