/* One chosen key, whose rows leave live state for sealed files.
 * The log cuts the rows into generations, and later seals each, which drops it. Those from before the first cut are shed into a generation.
 * Applying reads no file: a leader reads them, and its finding goes with the claim or unclaim. That may be repeated, and come at any later time.
 * Every verdict must be that of a registry which seals nothing, as keys.pml has. */

#include "bugs.h"

#ifndef SEALS
#define SEALS 2
#endif
/* Copies of files that are lost or damaged. */
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef RESTORES
#define RESTORES 0
#endif

#define CLAIMS 2
#define NOBODY 0
/* An empty row, which hides the older ones. */
#define DELETED (CLAIMS + 1)
#define BIT(who) (1 << (who))

/* A generation has the last row of the key's owner in it, and the claims that it closed: those that lost, or were given up. */
typedef Rows { byte owner[SEALS + 1], closed[SEALS + 1], cuts, seals, uncutOwner, uncutClosed; bit begun };
/* What the first `through` files say. */
typedef Finding { bit made, ofLostHistory; byte through, owner, closed };

Rows rows;
Finding finding[CLAIMS + 1];
/* The registry that seals nothing. */
byte trueOwner, trueClosed;

/* How many of the three replicas have each file, and how many have said so. */
byte copies[SEALS], reported[SEALS], losses;

/* The backup, and the files that a server still has of the history which its restore gave up. */
Rows saved, lost;
byte savedOwner, savedClosed, savedFiles;

/* These are 0 between steps. */
byte g, owner, closed;
bit unreadable, peersAnswer, archiveAnswers;

inline tidy() { g = 0; owner = 0; closed = 0; unreadable = 0; peersAnswer = 0; archiveAnswers = 0 }

inline either(flag) { if :: flag = 0 :: flag = 1 fi }

inline copy(to, from) {
	for (g : 0 .. SEALS) { to.owner[g] = from.owner[g]; to.closed[g] = from.closed[g] }
	to.uncutOwner = from.uncutOwner; to.uncutClosed = from.uncutClosed; to.begun = from.begun;
	to.cuts = from.cuts; to.seals = from.seals; g = 0
}

/* Lays generation g over the older ones. */
inline overlay(from) {
	owner = (from.owner[g] == NOBODY || BUG_OLDEST_GRANT_WINS && owner != NOBODY -> owner : from.owner[g]);
	closed = closed | from.closed[g]
}

/* Any replica may lead, even one that has just been rebuilt and has no file yet. */
inline readFile() {
	if
	:: copies[g] > 0 -> overlay(rows)
	:: BUG_FILE_OMITS_DELETIONS && rows.owner[g] == DELETED -> closed = closed | rows.closed[g]
	:: BUG_FILE_KNOWN_BY_NUMBER && g < lost.seals -> overlay(lost)
	:: copies[g] < 3 ->
		if
		:: copies[g] > 0 && (BUG_ONLY_ARCHIVE_IS_ASKED -> archiveAnswers : peersAnswer) -> overlay(rows)
		:: else ->
			assert(copies[g] == 0 || !peersAnswer);
			unreadable = !BUG_MISSING_FILE_IS_EMPTY
		fi
	fi
}

/* The leader may be behind, or deposed. A claim waits if some file cannot be read. */
inline look(me) {
	either(peersAnswer); either(archiveAnswers);
	do
	:: g < rows.seals -> readFile(); g++
	:: break
	od;
	if
	:: !unreadable ->
		finding[me].made = 1; finding[me].ofLostHistory = 0; finding[me].owner = owner;
		finding[me].through = (BUG_SEALS_COUNTED_AFTER_LOOKING -> rows.seals : g);
		finding[me].closed = closed & (BUG_FINDING_OMITS_CLAIMANT -> 0 : BIT(me))
	:: else
	fi
}

#define CURRENT(f) (f.made && (f.through == rows.seals || BUG_OLD_FINDING_COUNTS) && (!f.ofLostHistory || BUG_FINDING_KNOWN_BY_NUMBER))

/* Lays the live rows over a finding. */
inline read(me) {
	owner = finding[me].owner; closed = finding[me].closed | rows.uncutClosed;
	owner = (rows.uncutOwner == NOBODY -> owner : rows.uncutOwner);
	for (g : rows.seals .. rows.cuts) {
		if
		:: BUG_DROPPED_ONCE_WRITTEN && g < rows.cuts && copies[g] > 0
		:: else -> overlay(rows)
		fi
	}
	owner = (BUG_FINDING_HIDES_LIVE_ROWS && finding[me].owner != NOBODY -> finding[me].owner : owner);
	owner = (owner == DELETED -> NOBODY : owner)
}

inline setOwner(who) {
	if
	:: !rows.begun -> rows.uncutOwner = (who == DELETED -> NOBODY : who)
	:: else -> rows.owner[rows.cuts] = who; rows.uncutOwner = (BUG_SHED_OVER_NEWER_ROW -> rows.uncutOwner : NOBODY)
	fi
}

inline close(me) {
	trueClosed = trueClosed | BIT(me);
	if
	:: !rows.begun -> rows.uncutClosed = rows.uncutClosed | BIT(me)
	:: else -> rows.closed[rows.cuts] = rows.closed[rows.cuts] | BIT(me)
	fi
}

/* A claim that meets a holder is closed only on that holder's word, which may not have come. */
inline applyClaim(me) {
	read(me);
	assert((closed & BIT(me)) == (trueClosed & BIT(me)));
	assert(owner == trueOwner);
	if
	:: !(closed & BIT(me)) && owner == NOBODY -> setOwner(me); trueOwner = me
	:: !(closed & BIT(me)) && owner != NOBODY && owner != me -> close(me)
	:: closed & BIT(me) || owner != NOBODY
	fi
}

inline applyUnclaim(me) {
	read(me);
	if
	:: owner == me && !(closed & BIT(me)) -> setOwner(DELETED)
	:: else
	fi;
	close(me); trueOwner = (trueOwner == me -> NOBODY : trueOwner)
}

active [CLAIMS] proctype claimant() {
	byte me = _pid + 1;
	do
	:: atomic { look(me); tidy() }
	:: atomic { CURRENT(finding[me]) -> applyClaim(me); tidy() }
	:: atomic { CURRENT(finding[me]) || BUG_UNCLAIM_NEEDS_NO_FINDING -> applyUnclaim(me); tidy() }
	od
}

#define NEXT rows.seals

/* One loss must never take a generation's last copy. More may, and then claims wait. */
inline checkKept() {
	for (g : 0 .. SEALS - 1) { assert(g >= rows.seals || copies[g] > 0 || losses > 1) }
	g = 0
}

active proctype sealer() {
	do
	:: atomic { !rows.begun -> rows.begun = 1 }
	:: atomic { rows.begun && rows.uncutClosed -> rows.closed[rows.cuts] = rows.closed[rows.cuts] | rows.uncutClosed; rows.uncutClosed = 0 }
	:: atomic { rows.begun && !rows.uncutClosed && rows.uncutOwner -> rows.owner[rows.cuts] = rows.uncutOwner; rows.uncutOwner = NOBODY }
	:: atomic { rows.begun && rows.cuts == rows.seals && rows.cuts < SEALS -> rows.cuts++ }
	:: atomic { NEXT < rows.cuts && reported[NEXT] < 2 && copies[NEXT] < 3 -> copies[NEXT]++; reported[NEXT]++ }
	:: atomic { NEXT < rows.cuts && reported[NEXT] >= 2 - BUG_SEALED_ON_ONE_COPY -> rows.seals++; checkKept() }
	od
}

active [SEALS] proctype file() {
	byte n = _pid - CLAIMS - 1;
	do
	:: atomic { losses < LOSSES && copies[n] > 0 -> copies[n]--; losses++; checkKept() }
	:: atomic { LOSSES > 0 && n < rows.seals && copies[n] > 0 && copies[n] < 3 -> copies[n]++ }
	od
}

/* A restore stands for an abandonment too: the shard goes back, and its later seals use their numbers again. */
active proctype restorer() {
	atomic { RESTORES > 0 -> savedFiles = (BUG_BACKUP_LISTS_FILES_FIRST -> rows.seals : 0) }
	atomic {
		copy(saved, rows); savedOwner = trueOwner; savedClosed = trueClosed;
		savedFiles = (BUG_BACKUP_LISTS_FILES_FIRST -> savedFiles : saved.seals)
	}
	atomic {
		if
		:: BUG_FILE_KNOWN_BY_NUMBER -> copy(lost, rows)
		:: else
		fi;
		copy(rows, saved); trueOwner = savedOwner; trueClosed = savedClosed;
		for (g : 0 .. SEALS - 1) { copies[g] = (g < savedFiles -> 2 : 0); reported[g] = copies[g] }
		for (g : 1 .. CLAIMS) { finding[g].ofLostHistory = finding[g].through > rows.seals }
		checkKept();
		/* Forgetting the backup makes for fewer states. */
		copy(saved, lost); savedOwner = 0; savedClosed = 0; savedFiles = 0
	}
}
