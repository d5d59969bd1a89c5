/* The restart rule for old and empty disks, and witnesses (internal/raft/multiraft: restart.go, seal.go, positions.go, witness.go, tail.go).
 *
 * Servers 0 to 2 are replicas, and 3 and 4 are witnesses. A request and its answer are one step, but the asker
 * keeps the answer and acts on it at any later time, which covers late messages and frozen servers. */

#ifndef SOLE_WITNESS
#define SOLE_WITNESS 0	/* server 4 is none, and server 3 may be dead for as long as it likes */
#endif
#ifndef WITNESSES
#define WITNESSES 1
#endif
#ifndef TAILS
#define TAILS 1	/* a leader may send witnesses its entries, and not only positions */
#endif
#ifndef RELAYS
#define RELAYS 0	/* a replica may take the later log of another that does not lead; stranded.pml says when it must */
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 1	/* restarts that lose only what was not flushed */
#endif
#ifndef FORGETFUL
#define FORGETFUL 1	/* servers at a time that have lost what they flushed; with 2, every position is on four servers */
#endif
#ifndef ENTRIES
#define ENTRIES 1	/* 1 or 2 */
#endif
#define LEAP (BUG_NO_LEAP -> 1 : ELECTIONS + 1)	/* more terms than two servers can use up unheard */

#include "bugs.h"

mtype = { FOLLOWER, CANDIDATE, LEADER, WAITING }

typedef Replica {
	mtype role = FOLLOWER;
	byte log[3];	/* each entry's term; log[0] is 0 */
	byte length, flushed;
	bit voted;		/* in its present term */
	bit granted;		/* a candidate has a vote */
	byte has[5];		/* a leader's record of what each server has flushed */
	byte early[5];		/* what a witness has flushed that is not trusted yet */
	bit trusts[5];		/* a replica has acknowledged something since this witness started */

	bit recovering;
	byte heard;		/* a bit for each server that has answered */
	byte sealed;		/* likewise, after flushing the seal */
	byte highest, seal;	/* terms */
	byte ends[3], witnessed	/* the answers */
}
Replica replica[3];
byte term[5];
byte position[5];	/* how far a witness says that the log went */
/* The entries that witnesses have kept: the first of term 1, and a bit for each term's second. They are never
 * taken out of this set, since a replica may be offered one long after it was read from a witness. */
bit keptFirst;
short keptSecond;
bit offered;	/* a replica has joined with a position from a witness */

byte elections, restarts;
byte forgetful;	/* a bit for each server that has lost what it flushed */

/* Kept only for the properties. */
bit everForgot;
byte saved[3], savedIn;
short led;		/* a bit for each term that has had a leader */

hidden byte i, n;

#define me replica[r]
#define it replica[p]
/* Logs compare by the last entry's term, and then by length. */
#define point(x, at) (x.log[at] * 4 + at)
#define tip(x) point(x, x.length)
#define max(x, y) (x > y -> x : y)
#define floor max(max(me.ends[0], me.ends[1]), max(me.ends[2], me.witnessed))
#define flag(s) (1 << s)
#define others (7 - flag(r))
#define bothWitnesses (BUG_ONE_WITNESS || SOLE_WITNESS -> 8 : 24)
#define all(set, wanted) ((set & wanted) == wanted)
#define holdsSaved(x) ((!saved[1] || x.log[1] == saved[1]) && (!saved[2] || x.log[2] == saved[2]))

inline stepDown(x) {
	x.role = (x.role == WAITING -> WAITING : FOLLOWER);
	x.granted = 0;
	for (i : 0 .. 4) { x.has[i] = 0; x.early[i] = 0; x.trusts[i] = 0 };
	skip
}

/* Replica p sees a term. */
inline observe(seen) {
	if
	:: seen > term[p] -> term[p] = seen; it.voted = 0; stepDown(it)
	:: else
	fi
}

inline cut(to) {
	for (i : to + 1 .. 2) { me.log[i] = 0 };
	me.length = to; me.flushed = to
}

inline forgetAnswers() {
	me.heard = 0; me.sealed = 0; me.highest = 0; me.seal = 0; me.witnessed = 0;
	me.ends[0] = 0; me.ends[1] = 0; me.ends[2] = 0
}

inline restart() {
	restarts++;
	stepDown(me); forgetAnswers();
	me.role = WAITING; me.recovering = 1; me.voted = 0
}

inline offer() { offered = offered || me.witnessed && (keptFirst || keptSecond) }

inline join() {
	me.voted = !BUG_VOTE_AGAIN;
	term[r] = max(term[r], me.highest);
	offer();
	me.role = FOLLOWER; me.highest = 0; me.seal = 0; me.sealed = 0
}

/* After the replicas, it asks the witnesses. One may be away, so it goes on with the lower answer.
 * With one forgetful server it must be safe even if none answers in time. */
inline askAWitness() {
	n = (position[3] < position[4] -> position[3] : position[4]);
	me.witnessed = (FORGETFUL == 2 && !BUG_NO_WITNESS_FLOOR -> max(me.witnessed, n) : me.witnessed);
	n = (term[3] < term[4] -> term[3] : term[4]);
	me.highest = (FORGETFUL == 2 && me.role == WAITING -> max(me.highest, n) : me.highest)
}

/* Replicas 1 and 2 are alike, and so are the witnesses, so the first fault may as well spare 2 and 4. */
#define mayRestart(s) (restarts < RESTARTS && (restarts || s != 2 && s != 4))
#define mayForget(s) (mayRestart(s) && (!forgetful || forgetful & flag(s) || FORGETFUL == 2 && !(forgetful & (forgetful - 1))))
#define copies(at) ((me.has[0] >= at) + (me.has[1] >= at) + (me.has[2] >= at) + (me.flushed >= at))
#define witnessedAt(at) ((me.has[3] >= at) + (me.has[4] >= at))
/* A leader counts an acknowledgement only after its own flush. */
#define onQuorum(at) (me.role == LEADER && me.log[at] == term[r] && copies(at) + (BUG_TAIL_COUNTS -> witnessedAt(at) : 0) >= 2 && (me.flushed >= at || BUG_COMMIT_UNFLUSHED))
/* A leader makes do with three while two servers are late, which it may believe at any time. */
#define secured(at) (!WITNESSES || BUG_NO_THIRD || copies(at) + witnessedAt(at) >= (FORGETFUL == 2 && !BUG_NO_FOURTH -> 4 : 3))

/* Entries are told apart by their terms alone, so nothing may be left of a term's earlier leader. */
#define knownTo(q) (replica[q].log[1] == term[r] || replica[q].log[2] == term[r] || replica[q].role == LEADER && term[q] == term[r])

inline commit(at) {
	for (i : 1 .. at) {
		assert(saved[i] == 0 || saved[i] == me.log[i]);	/* a saved entry is never replaced */
		saved[i] = me.log[i]
	};
	savedIn = max(savedIn, term[r])
}

/* What replica r does by itself. */
proctype Alone(byte r) {
end:	do
	:: d_step { me.role != WAITING && me.role != LEADER && !me.recovering && elections < ELECTIONS ->
		elections++; term[r]++; stepDown(me); me.role = CANDIDATE; me.voted = 1 }
	:: d_step { me.role == CANDIDATE && me.granted ->
		assert(!(led & flag(term[r])) || FORGETFUL == 2 && term[r] > savedIn && !knownTo(0) && !knownTo(1) && !knownTo(2) && !(keptSecond & flag(term[r])));	/* one leader in a term, unless all who knew have forgotten */
		assert(term[r] < savedIn || holdsSaved(me));	/* a new leader has every saved entry */
		led = led | flag(term[r]); me.role = LEADER; me.granted = 0 }
	:: d_step { me.role == LEADER && me.length < ENTRIES -> me.length++; me.log[me.length] = term[r] }
	:: d_step { me.flushed < me.length -> me.flushed = me.length }
	:: d_step { onQuorum(1) && secured(1) -> commit(1) }
	:: d_step { onQuorum(2) && secured(2) -> commit(2) }

	/* A witness's tail only ever continues a log that ends in the tail's own term. */
	:: d_step { offered && me.role != LEADER && me.role != WAITING && me.length == 0 && keptFirst -> stepDown(me); me.length = 1; me.log[1] = 1 }
	:: d_step { offered && me.role != LEADER && me.role != WAITING && me.length == 1 && keptSecond & flag(me.log[1]) -> stepDown(me); me.length = 2; me.log[2] = me.log[1] }

	/* A power cut, an empty disk, and a disk that lacks its last entry. */
	:: d_step { POWER_CUTS && mayRestart(r) -> n = me.flushed; cut(n); restart() }
	:: d_step { mayForget(r) -> forgetful = forgetful | flag(r); everForgot = 1; cut(0); term[r] = 0; restart() }
	:: d_step { mayForget(r) && me.flushed == 2 -> forgetful = forgetful | flag(r); everForgot = 1; cut(1); term[r] = me.log[1]; restart() }

	:: d_step { me.role == WAITING && all(me.heard, others) -> askAWitness(); join() }
	/* Without one replica: once the rest have answered it chooses a seal, and joins when they have all flushed it. */
	:: d_step { WITNESSES && me.role == WAITING && !me.seal && me.heard & others && all(me.heard, bothWitnesses) ->
		me.seal = max(me.highest, term[r]) + LEAP }
	:: d_step { me.role == WAITING && me.sealed & others -> me.highest = max(me.highest, me.seal); join() }
	:: d_step { me.role != WAITING && me.recovering && (point(me, me.flushed) >= floor || BUG_NO_FLOOR) ->
		me.recovering = 0; forgetAnswers();
		forgetful = forgetful & ~flag(r) }
	od
}

#define answer (BUG_ANSWER_FLUSHED -> point(it, it.flushed) : tip(it))

/* What replica r asks of replica p. */
proctype Pair(byte r, p) {
end:	do
	:: d_step { me.role == CANDIDATE && !me.granted && it.role != WAITING && (term[p] < term[r] || term[p] == term[r] && !it.voted) &&
		tip(me) >= tip(it) && tip(me) >= max(max(it.ends[0], it.ends[1]), max(it.ends[2], it.witnessed)) ->
		observe(term[r]); it.voted = 1; me.granted = 1 }
	:: d_step { me.role == LEADER && it.role != WAITING && term[p] <= term[r] && me.length > me.has[p] ->
		observe(term[r]); stepDown(it);
		if
		:: it.log[me.length] != me.log[me.length] -> it.log[1] = me.log[1]; it.log[2] = me.log[2]; it.length = me.length
		:: else
		fi;
		it.flushed = it.length; me.has[p] = me.length;
		for (i : 3 .. 4) { me.trusts[i] = WITNESSES; me.has[i] = max(me.has[i], me.early[i]); me.early[i] = 0 };
		skip }
	:: d_step { RELAYS && me.role != LEADER && me.role != WAITING && it.role != LEADER && it.role != WAITING &&
		(tip(me) > tip(it) || BUG_RELAY_EARLIER && tip(me) < tip(it) && me.length) ->
		observe(term[r]); stepDown(it);
		it.flushed = (it.log[1] != me.log[1] -> 0 : (it.flushed > 1 -> 1 : it.flushed));
		it.log[1] = me.log[1]; it.log[2] = me.log[2]; it.length = me.length }

	:: d_step { me.role == WAITING && !(me.heard & flag(p)) ->
		me.heard = me.heard | flag(p); me.highest = max(me.highest, term[p]); me.ends[p] = answer }
	/* It keeps asking, and uses the lowest answer. */
	:: d_step { me.recovering && me.role != WAITING && answer < me.ends[p] -> me.ends[p] = answer; askAWitness(); offer() }
	:: d_step { me.role == WAITING && me.heard & flag(p) && !(me.sealed & others) && all(me.sealed, bothWitnesses) ->
		if
		:: !BUG_REPLICA_UNSEALED -> observe(me.seal)
		:: else
		fi;
		me.sealed = me.sealed | flag(p); me.highest = max(me.highest, term[p]); me.ends[p] = answer }
	od
}

/* A position is noted only once two replicas have flushed it. */
#define noteAt (onQuorum(2) || BUG_NOTE_EARLY && me.role == LEADER && me.log[2] == term[r] -> 2 : \
	(onQuorum(1) || BUG_NOTE_EARLY && me.role == LEADER && me.log[1] == term[r] -> 1 : 0))
/* Entries are sent at once, but only in a term that has saved one. Term 1 is taken to have saved an entry 0. */
#define sendsTail (TAILS && me.role == LEADER && me.log[me.length] == term[r] && \
	(term[r] == 1 || me.length == 2 && saved[1] == term[r] && onQuorum(1)))
#define continued(x) (x.flushed == 1 && keptSecond & flag(x.log[1]) -> x.log[1] * 4 + 2 : \
	(x.flushed == 0 && keptFirst -> 5 + (keptSecond >> 1 & 1) : point(x, x.flushed)))
#define reaches(q) (continued(replica[q]) >= position[w])

/* What replica r asks of witness w. */
proctype Witness(byte r, w) {
end:	do
	:: d_step { noteAt > me.has[w] && term[w] <= term[r] ->
		n = noteAt; term[w] = term[r]; position[w] = max(position[w], point(me, n));
		me.has[w] = (me.trusts[w] || BUG_TRUST_NEW_WITNESS -> n : me.has[w]);
		/* Unless a disk forgot, any two replicas can reach a witness's position, if need be with its tail, so they do not wait in vain. */
		assert(everForgot || reaches(0) + reaches(1) + reaches(2) >= 2);
		if
		:: n == me.length && term[r] >= max(term[7 - w], max(term[0], max(term[1], term[2]))) -> forgetful = forgetful & ~flag(w)
		:: else
		fi }
	:: d_step { sendsTail && me.length > max(me.has[w], me.early[w]) && term[w] <= term[r] ->
		term[w] = term[r]; position[w] = (BUG_TAIL_SETS_NO_FLOOR -> position[w] : max(position[w], tip(me)));
		keptFirst = keptFirst || term[r] == 1; keptSecond = keptSecond | (me.length == 2 -> flag(term[r]) : 0);
		if
		:: me.trusts[w] -> me.has[w] = me.length
		:: else -> me.early[w] = me.length
		fi;
		assert(everForgot || reaches(0) + reaches(1) + reaches(2) >= 2) }
	:: d_step { me.role == WAITING && me.heard & others && !all(me.heard, others) && !(me.heard & flag(w)) && (w == 3 || me.heard & 8) ->
		me.heard = me.heard | flag(w); me.highest = max(me.highest, term[w]) }
	:: d_step { me.seal && !(me.sealed & flag(w)) && bothWitnesses & flag(w) ->
		term[w] = (BUG_WITNESS_UNSEALED -> term[w] : max(term[w], me.seal));
		me.sealed = me.sealed | flag(w); me.highest = max(me.highest, term[w]); me.witnessed = max(me.witnessed, position[w]) }
	:: d_step { r == 0 && mayForget(w) && term[w] ->
		restarts++; forgetful = forgetful | flag(w); everForgot = 1; term[w] = 0; position[w] = 0;
		replica[0].trusts[w] = 0; replica[1].trusts[w] = 0; replica[2].trusts[w] = 0 }
	od
}

init {
	byte r;
	atomic {
		replica[0].role = LEADER; led = flag(1); replica[0].trusts[3] = WITNESSES; replica[0].trusts[4] = WITNESSES;
		for (r : 0 .. 2) {
			term[r] = 1; me.voted = 1;
			run Alone(r); run Pair(r, (r + 1) % 3); run Pair(r, (r + 2) % 3);
			if
			:: WITNESSES && SOLE_WITNESS -> run Witness(r, 3)
			:: WITNESSES && !SOLE_WITNESS -> run Witness(r, 3); run Witness(r, 4)
			:: else
			fi
		}
	}
}
