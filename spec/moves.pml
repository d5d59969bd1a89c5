/* Founding, changes of membership, and disks that forget together (internal/raft/multiraft/consult.go, internal/cluster/topology/founding.go).
 *
 * Servers 0 to 2 found the site, and are the group's first voters. Without witnesses, server 3 then replaces server 2.
 * With them, servers 3 and 4 become the witnesses. restart.pml has the elections. Here a quorum that would elect a
 * replica saves an entry in one step, so a log is only a length, and to go on from a short one is the violation. */

#ifndef WITNESSES
#define WITNESSES 0
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef FORGETS
#define FORGETS 2	/* disks that are emptied or go back */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif
#ifndef POWER_CUTS
#define POWER_CUTS 1
#endif
#define SERVERS (4 + WITNESSES)

#include "bugs.h"

typedef Server {
	bit hasMap;
	bit unused;	/* the site's first map names this disk */
	bit hasLog, emptied;
	byte length;	/* on a witness, the position that it stores */

	bit running, joined, recovering;
	byte view, floor;
	/* A bit for each server, by its answer. */
	byte heard, restarted, blank, consulted, vouching
}
Server server[SERVERS];

byte saved, forgets, cuts;
bit wentBack, excused;

hidden byte i, n;

#define me server[r]
#define it server[p]
#define flag(s) (1 << s)
#define max(x, y) (x > y -> x : y)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define all(set, wanted) (((set) & (wanted)) == (wanted))

/* Entry 1 chooses the witnesses. Without them, entry 1 adds server 3, and entry 2 removes server 2. */
#define viewAt(at) (at > 2 - WITNESSES -> 2 - WITNESSES : at)
#define voters(v) (WITNESSES || v == 0 -> 7 : (v == 1 -> 15 : 11))
#define quorum(v) (voters(v) == 15 -> 3 : 2)
#define witnesses(v) (WITNESSES && v > 0 -> 24 : 0)
#define isWitness(s) (WITNESSES && s > 2)
#define others (voters(me.view) & ~flag(r))
#define outsiders ((flag(SERVERS) - 1) & ~voters(me.view) & ~flag(r))

inline forgetAnswers() { me.heard = 0; me.restarted = 0; me.blank = 0; me.consulted = 0; me.vouching = 0; me.floor = 0 }

inline stop() { me.running = 0; me.joined = 0; me.recovering = 0; me.view = 0; forgetAnswers() }

inline checkFloor(x) {
	if
	:: x.length >= x.floor -> x.recovering = 0; x.emptied = 0; x.floor = 0
	:: else
	fi
}

#define someoneHasMap (server[0].hasMap || server[1].hasMap || server[2].hasMap || server[3].hasMap || server[SERVERS - 1].hasMap)
#define together (me.restarted & others)
#define emptiedVoters ((me.blank & others) | (me.emptied << r))
#define vouched (witnesses(me.view) && count(emptiedVoters) < 3 && all((BUG_EMPTY_WITNESS_VOUCHES -> me.consulted : me.vouching), 24))
#define unvouched (me.emptied && count(emptiedVoters) >= quorum(me.view) && !vouched && !BUG_EMPTY_REPLICAS_VOUCH)
/* A replica that restarted alone may find the witnesses late. */
#define consultedEnough (!together || (witnesses(me.view) -> \
	all(me.consulted, 24) || BUG_FIRST_WITNESS && me.consulted : all(me.consulted, outsiders) || BUG_ASK_ONLY_VOTERS))
#define holds(s) (s < SERVERS && server[s % SERVERS].length == saved)

proctype Alone(byte r) {
end:	do
	:: d_step { !me.running && someoneHasMap && (r < 3 || saved && !WITNESSES) ->
		me.hasMap = 1;
		me.emptied = (me.hasLog -> me.emptied && !BUG_RESTART_HIDES_LOSS : !(r < 3 && (me.unused || BUG_EMPTY_DISK_FOUNDS)));
		me.hasLog = 1; me.unused = 0; me.running = 1; me.recovering = 1; me.view = viewAt(me.length) }
	:: d_step { me.running && !me.joined && all(me.heard, others) && consultedEnough && !unvouched ->
		/* A membership that is known to be saved shows that the log reached its entry. */
		n = (BUG_VIEW_SETS_NO_FLOOR -> me.floor : max(me.floor, me.view)); forgetAnswers(); me.floor = n; me.joined = 1; checkFloor(me) }

	:: d_step { me.running && cuts < POWER_CUTS -> cuts++; stop() }
	:: d_step { me.hasMap && saved && forgets < FORGETS ->
		forgets++; stop(); me.hasMap = 0; me.unused = 0; me.hasLog = 0; me.emptied = 0; me.length = 0 }
	:: d_step { OLD_DISKS && me.length > 0 && forgets < FORGETS -> forgets++; wentBack = 1; stop(); me.length = 0 }
	:: d_step { OLD_DISKS && me.length > 1 && forgets < FORGETS -> forgets++; wentBack = 1; stop(); me.length-- }

	/* The founders listen for long enough to hear any server that has the map. If none has, nothing is left. */
	:: d_step { r == 0 && !server[0].hasMap && !server[1].hasMap && !server[2].hasMap && (BUG_FOUND_AT_ONCE || !someoneHasMap) ->
		assert(!server[3].length && !server[SERVERS - 1].length);	/* a site is not founded beside its own data */
		saved = 0; me.hasMap = 1; server[0].unused = 1; server[1].unused = 1; server[2].unused = 1 }
	od
}

#define itsView (isWitness(p) -> viewAt(it.length) : max(it.view, viewAt(it.length)))

/* Voters answer in the order of their numbers, which keeps the states few. */
#define isNext(set) (((set) & (2 * flag(p) - 1)) == flag(p))

/* What server r has from server p. */
proctype Pair(byte r, p) {
end:	do
	:: d_step { me.running && !me.joined && it.running && isNext(others & ~me.heard) ->
		if
		:: itsView > me.view -> me.view = itsView; forgetAnswers()
		:: else ->
			me.heard = me.heard | flag(p); me.floor = max(me.floor, it.length);
			me.restarted = me.restarted | it.recovering << p; me.blank = me.blank | it.emptied << p
		fi }
	:: d_step { me.running && !me.joined && all(me.heard, others) && together && outsiders & ~me.consulted & flag(p) ->
		if
		:: itsView > me.view -> me.view = itsView; forgetAnswers()
		:: else ->
			me.consulted = me.consulted | flag(p);
			me.floor = (isWitness(p) -> max(me.floor, it.length) : me.floor);
			me.vouching = me.vouching | (it.length > 0) << p
		fi }
	:: d_step { me.joined && it.joined && me.length < it.length && voters(viewAt(it.length)) & flag(r) ->
		me.length = it.length; me.view = max(me.view, viewAt(me.length)); checkFloor(me) }
	od
}

#define follows(s) (!(set & flag(s)) || s < SERVERS && (isWitness(s) || server[s % SERVERS].joined && \
	server[s % SERVERS].length <= me.length && server[s % SERVERS].floor <= me.length))
#define ownView viewAt(me.length)
/* With witnesses, an entry is on a third server too. The one that chooses them is as well. */
#define enough (count(set & voters(ownView)) >= quorum(ownView) && (WITNESSES -> count(set) >= 3 : all(voters(ownView), set)))

/* Replica r leads, and saves an entry on a set of servers. */
proctype Lead(byte r, set) {
end:	do
	:: d_step { !excused && me.joined && !me.recovering && me.length < ENTRIES && voters(ownView) & flag(r) && enough &&
		follows(0) && follows(1) && follows(2) && follows(3) && follows(4) ->
		/* Old disks cannot show that every copy of an entry is gone. Empty ones must. */
		assert(me.length == saved || wentBack && !holds(0) && !holds(1) && !holds(2) && !holds(3) && !holds(4));
		if
		:: me.length < saved -> excused = 1
		:: else ->
			saved++;
			for (i : 0 .. SERVERS - 1) {
				if
				:: set & flag(i) ->
					server[i].length = saved; server[i].hasMap = 1;
					server[i].view = (isWitness(i) -> 0 : max(server[i].view, viewAt(saved))); checkFloor(server[i])
				:: else
				fi
			};
			skip
		fi }
	od
}

init {
	byte r, p;
	atomic {
		for (r : 0 .. SERVERS - 1) {
			run Alone(r);
			for (p : 0 .. SERVERS - 1) {
				if
				:: p != r -> run Pair(r, p)
				:: else
				fi
			};
			for (p : 3 .. flag(SERVERS) - 1) {
				if
				:: p & flag(r) && !isWitness(r) && count(p) > 1 && count(p) < 4 -> run Lead(r, p)
				:: else
				fi
			}
		}
	}
}
