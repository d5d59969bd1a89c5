/* A virtual machine is rolled back with its memory (internal/cluster/transport/{tally,uptime,vouch}.go, internal/raft/multiraft/rollback.go).
 *
 * Server 0 is the one. It keeps its lifetime, so it runs the restart rule only if it finds out. A rollback breaks its links, and each
 * begins again with a hello. The restart rule is one step here: restart.pml has its parts. */

#ifndef ELECTIONS
#define ELECTIONS 3
#endif
#ifndef RESTARTS
#define RESTARTS 0	/* of the other servers, which then remember nothing of server 0 */
#endif

#include "bugs.h"

mtype = { FOLLOWER, CANDIDATE, LEADER, WAITING }

typedef Server {
	mtype role = FOLLOWER;
	byte term = 1;
	bit voted = 1, led;	/* in its present term */
	byte terms[3], values[3];	/* of each entry; 0 is none */
	byte length, commit;
	byte floor
}
Server server[4];	/* the last is the snapshot */

bit snapped, rolledBack;
bit unaware;	/* server 0 was rolled back, and has not restarted since */
bit fresh;	/* server 0 has had no link since it restarted */
bit linked[4];	/* with server 0 */
bit knowsUptime[3], heardSince[4];	/* a server has had server 0's uptime, and a frame from after the snapshot */
byte elections, restarts, written;

/* Kept only for the properties. */
byte saved[3], savedIn;

hidden byte i, n;

#define me server[r]
#define it server[p]
#define tip(x) (x.terms[x.length] * 4 + x.length)
#define max(x, y) (x > y -> x : y)
#define reach(x, y) (x != 0 && y != 0 || linked[x + y])
#define holdsSaved(x) ((!saved[1] || x.values[1] == saved[1]) && (!saved[2] || x.values[2] == saved[2]))
/* Raft tells entries apart by their terms alone. */
#define matches(at) (it.length >= at && it.terms[at] == me.terms[at])

inline copy(to, from) {
	to.role = from.role; to.term = from.term; to.voted = from.voted; to.led = from.led;
	to.length = from.length; to.commit = from.commit; to.floor = from.floor;
	for (i : 1 .. 2) { to.terms[i] = from.terms[i]; to.values[i] = from.values[i] };
	skip
}

inline cut(x, to) {
	for (i : to + 1 .. 2) { x.terms[i] = 0; x.values[i] = 0 };
	x.length = to
}

inline observe(x, seen) {
	if
	:: seen > x.term -> x.term = seen; x.voted = 0; x.led = 0; x.role = FOLLOWER
	:: else
	fi
}

inline spoke() { heardSince[r + p] = heardSince[r + p] || snapped && !rolledBack && (r == 0 || p == 0) }

/* What it appended as leader and never committed may have the term and index of other entries, which it has forgotten. */
inline wentBack() {
	if
	:: server[0].led && !BUG_KEEPS_OWN_TAIL ->
		n = server[0].commit;
		for (i : 1 .. 2) { n = (i > n && i <= server[0].length && server[0].terms[i] != server[0].term -> i : n) };
		cut(server[0], n)
	:: else
	fi;
	unaware = 0; fresh = 1; server[0].role = WAITING; server[0].led = 0; linked[1] = 0; linked[2] = 0
}

proctype Alone(byte r) {
end:	do
	:: d_step { (me.role == FOLLOWER || me.role == CANDIDATE) && tip(me) >= me.floor && elections < ELECTIONS ->
		elections++; me.term++; me.role = CANDIDATE; me.voted = 1; me.led = 0 }
	:: d_step { me.role == LEADER && me.length < 2 && written < 4 ->
		me.length++; written++; me.terms[me.length] = me.term; me.values[me.length] = written }
	:: d_step { r != 0 && restarts < RESTARTS && me.role != WAITING ->
		restarts++; me.role = WAITING; me.led = 0; linked[r] = 0; knowsUptime[r] = 0; heardSince[r] = 0 }

	/* The hello. */
	:: d_step { r != 0 && !linked[r] ->
		if
		:: unaware && (heardSince[r] || knowsUptime[r] && !BUG_FRAMES_ONLY) -> wentBack()
		:: !knowsUptime[r] && !heardSince[r] && !fresh && !linked[3 - r] && !BUG_STRANGER_VOUCHES -> wentBack()
		:: else -> linked[r] = 1; fresh = 0; knowsUptime[r] = !rolledBack
		fi }

	:: d_step { me.role == WAITING && (r == 0 -> linked[1] && linked[2] : linked[r]) ->
		me.term = max(server[0].term, max(server[1].term, server[2].term)); me.voted = 1; me.role = FOLLOWER;
		me.floor = max(tip(server[0]), max(tip(server[1]), tip(server[2])));
		heardSince[r] = heardSince[r] || snapped && !rolledBack }

	:: d_step { r == 0 && !snapped -> snapped = 1; copy(server[3], server[0]) }
	:: d_step { r == 0 && snapped && !rolledBack -> rolledBack = 1; unaware = 1; fresh = 0; linked[1] = 0; linked[2] = 0; copy(server[0], server[3]) }
	/* A machine whose clock stood still looks the same, though it forgot nothing. */
	:: d_step { r == 0 && !snapped && !rolledBack -> snapped = 1; rolledBack = 1; wentBack() }
	od
}

proctype Pair(byte r, p) {
end:	do
	:: d_step { me.role == CANDIDATE && reach(r, p) && it.role != WAITING && (it.term < me.term || it.term == me.term && !it.voted) &&
		tip(me) >= tip(it) && tip(me) >= it.floor ->
		observe(it, me.term); it.voted = 1; spoke();
		assert(me.term < savedIn || holdsSaved(me));	/* a new leader has every saved entry */
		me.role = LEADER; me.led = 1 }
	:: d_step { me.role == LEADER && reach(r, p) && it.role != WAITING && it.term <= me.term && me.length > 0 ->
		observe(it, me.term); it.role = FOLLOWER; spoke();
		for (n : 1 .. me.length) {
			if
			:: !matches(n) -> cut(it, n - 1); it.length = n; it.terms[n] = me.terms[n]; it.values[n] = me.values[n]
			:: else -> assert(it.values[n] == me.values[n])	/* entries of one term and index are the same */
			fi
		};
		if
		:: me.terms[me.length] == me.term ->
			for (i : 1 .. me.length) {
				assert(saved[i] == 0 || saved[i] == me.values[i]);	/* a saved entry is never replaced */
				saved[i] = me.values[i]
			};
			me.commit = me.length; savedIn = max(savedIn, me.term)
		:: else
		fi }
	od
}

init {
	byte r;
	atomic {
		server[0].role = LEADER; server[0].led = 1;
		for (r : 0 .. 2) { linked[r] = r != 0; knowsUptime[r] = r != 0; run Alone(r); run Pair(r, (r + 1) % 3); run Pair(r, (r + 2) % 3) }
	}
}
