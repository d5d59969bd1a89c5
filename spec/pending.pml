/* One piece of pending work, through abandonments (internal/shard/abandoned.go).
 *
 * A subject has an item, which stands for a timer, a message or a queued request. Its handler opens a commitment, or tells another
 * subject to. A tractor or a server holds it. An abandonment takes the shard back to any earlier state, and leaves the tractor as it is.
 * The tractor's lease never runs out, and nobody rules on a doubt. */

#ifndef ABANDONMENTS
#define ABANDONMENTS 2
#endif
#ifndef TELLS
#define TELLS 0	/* the handler sends a message, and opens no commitment */
#endif
#ifndef ENTRIES
#define ENTRIES 4
#endif

#include "bugs.h"

mtype = { NONE, OPEN, RELEASED, TAKE, RELEASE, REBOOT, BEGIN, TRACTOR, SERVER };

typedef Shard {
	mtype holder = TRACTOR;
	mtype owed = NONE;
	bool item = true;
	bool itemEcho, owedEcho, parcel, parcelEcho;
	byte chain, position;	/* of the tractor's last entry */
	byte marks;		/* counts the abandonments that may have lost steps */
	byte toMark;		/* the tables that are left */
	byte begunUnder;	/* marks, as of the last epoch that began from the shard's own state */
	byte staleChains	/* the chains before this one began earlier */
}

#define copy(to, from) \
	to.holder = from.holder; to.owed = from.owed; to.item = from.item; to.itemEcho = from.itemEcho; to.owedEcho = from.owedEcho; \
	to.parcel = from.parcel; to.parcelEcho = from.parcelEcho; to.chain = from.chain; to.position = from.position; to.marks = from.marks; \
	to.toMark = from.toMark; to.begunUnder = from.begunUnder; to.staleChains = from.staleChains

Shard s, survivor;
bool behind;		/* the survivor lacks something */
byte abandonments, lifts;

/* The tractor. Its entries up to saved have their verdicts. */
mtype entry[ENTRIES + 1];
byte chain, head, saved, releasedAt, baseMarks;
bool holds = true, hasItem = true;
bool itemEcho, owedEcho, quiet;
mtype owed = NONE;

#define serving (s.toMark == 0 || BUG_SERVES_WHILE_MARKING)
#define stale (s.begunUnder < s.marks)
#define next entry[saved + 1]
#define repeated (s.chain > chain || s.chain == chain && saved < s.position)
#define extends (s.holder == TRACTOR && (next == BEGIN || s.chain == chain && s.position == saved))

inline lift() { lifts++; assert(lifts <= 1) }

inline handle(echo) {
	s.item = false;
	if
	:: TELLS -> s.parcel = true; s.parcelEcho = echo || stale && !BUG_STALE_MESSAGE_IS_NEW
	:: else -> s.owed = OPEN; s.owedEcho = echo
	fi
}

/* A tractor's commitments are judged as it has them, and marked only when its chain is over. */
inline beginEpoch() {
	if
	:: stale -> s.owedEcho = s.owedEcho || s.owed != NONE && !BUG_STALE_COMMITMENT_IS_NEW; s.begunUnder = s.marks; s.staleChains = s.chain + 1
	:: else
	fi
}

inline record(what) { head++; entry[head] = what }
inline loseChain() { holds = false; head = 0; saved = 0; releasedAt = 0 }

active proctype Site() {
end:	do
	:: d_step { behind && abandonments < ABANDONMENTS -> copy(survivor, s); behind = false }
	:: d_step { abandonments < ABANDONMENTS ->
		abandonments++;
		copy(s, survivor);
		if
		:: !BUG_PENDING_WORK_IS_NEW -> s.marks = abandonments; s.toMark = 3
		:: else
		fi;
		behind = true }
	/* The survivors prove that nothing was lost, or the operator knows it. */
	:: d_step { abandonments < ABANDONMENTS && !behind -> abandonments++; s.toMark = (BUG_PROOF_ENDS_MARKING -> 0 : s.toMark) }
	:: d_step { s.toMark > 0 ->
		if
		:: s.toMark == 3 -> s.itemEcho = s.item
		:: s.toMark == 2 -> s.owedEcho = s.owedEcho || s.owed != NONE && s.holder != TRACTOR
		:: s.toMark == 1 -> s.parcelEcho = s.parcel
		fi;
		s.toMark--; behind = true }
	:: d_step { serving && (s.holder == TRACTOR || stale) -> s.holder = SERVER; beginEpoch(); behind = true }
	:: d_step { serving && s.holder == SERVER && !stale && s.item -> handle(s.itemEcho); behind = true }
	:: d_step { serving && s.holder == SERVER && !stale && s.owed == OPEN && !s.owedEcho -> s.owed = RELEASED; lift(); behind = true }
	/* The receiver may take it for another message, or be forced too, and have forgotten it. */
	:: d_step { serving && s.parcel ->
		if
		:: !s.parcelEcho -> lift()
		:: else
		fi;
		s.parcel = false; s.parcelEcho = false; behind = true }
	od
}

inline upload(heard) {
	if
	:: repeated
	:: !repeated && extends && next == BEGIN && baseMarks == s.marks -> beginEpoch(); s.chain = chain; s.position = 1
	:: !repeated && extends && next != BEGIN ->
		if
		:: next == TAKE -> handle(itemEcho)
		:: next == RELEASE -> s.owed = RELEASED
		:: next == REBOOT && BUG_REBOOT_IS_A_NEW_CHAIN -> beginEpoch(); s.staleChains = 0
		:: else
		fi;
		s.position++
	:: else ->
		/* Steps that extend the journal of a subject which their tractor holds are never rejected. */
		assert(!extends || next == BEGIN);
		loseChain()
	fi;
	behind = true;
	if
	:: holds && heard -> saved++; quiet = quiet || (stale || chain < s.staleChains && !BUG_LATE_VERDICT_LETS_START) && !BUG_STALE_RELEASE_STARTS
	:: else
	fi
}

active proctype Tractor() {
end:	do
	:: d_step { holds && head < ENTRIES && (chain == 0 || saved > 0) && hasItem ->
		record(TAKE); hasItem = false; owed = (TELLS -> NONE : OPEN); owedEcho = itemEcho }
	:: d_step { holds && head < ENTRIES && (chain == 0 || saved > 0) && owed == OPEN && !owedEcho -> record(RELEASE); owed = RELEASED; releasedAt = head }
	:: d_step { holds && head < ENTRIES && (chain == 0 || saved > 0) -> record(REBOOT); releasedAt = 0; quiet = false }
	:: d_step { holds && releasedAt > 0 && releasedAt <= saved && !quiet -> releasedAt = 0; lift() }
	:: d_step { holds && saved < head && serving -> upload(true) }
	:: d_step { holds && saved < head && serving -> upload(false) }
	:: d_step { holds && saved == head && serving && stale -> loseChain() }
	/* A base shows the commitment as the first entry will leave it. */
	:: d_step { !holds && chain < 2 && serving && s.holder == TRACTOR ->
		chain++; holds = true; quiet = false; baseMarks = s.marks; record(BEGIN);
		hasItem = s.item; itemEcho = s.itemEcho; owed = s.owed;
		owedEcho = s.owedEcho || stale && !BUG_STALE_COMMITMENT_IS_NEW }
	od
}
