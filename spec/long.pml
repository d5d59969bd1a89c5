/* A long action is released, accepted and reported on, through crashes, silence, checks, repeats, a ruling and a restore.
   Reports and the run's own word wait in an inbox, in any order, and may come twice. Each step is atomic. */
#include "bugs.h"

#define RELEASES 3
#ifndef CHOSEN
#define CHOSEN 0
#endif
#ifndef DEDUPLICATED
#define DEDUPLICATED 0
#endif

mtype = { WAITING, RELEASED, ACCEPTED, DOUBTED, FULFILLED, CANCELLED, WORKING, CLOSED };

typedef Record { mtype phase; byte release, key; bit repeated, accepted, ruled, echo, shown, keyFreed }
Record c, backup;

#define copy(to, from) \
	to.phase = from.phase; to.release = from.release; to.key = from.key; to.repeated = from.repeated; \
	to.accepted = from.accepted; to.ruled = from.ruled; to.shown = from.shown; to.keyFreed = from.keyFreed
#define settled (c.phase == FULFILLED || c.phase == CANCELLED)
#define settle(state) assert(!settled); c.phase = state
#define accept c.phase = ACCEPTED; c.accepted = 1; late = 0; notice = notice && BUG_STALE_SILENCE

/* Releases are numbered across both histories. */
byte releases, keyOf[RELEASES + 1];
bit armed[RELEASES + 1], reached[RELEASES + 1];
/* The outside system, by key. A failure may have done part of the work, or none. */
mtype work[RELEASES + 1];
bit touched[RELEASES + 1];
byte effects;
bit succeeded, late, notice, restored;

#define earlierCall(r) (DEDUPLICATED && c.repeated && r < c.release)
#define matches(r) (keyOf[r] == c.key && c.release && (r == c.release || earlierCall(r)))

inline hear(r, state) {
	if
	:: (matches(r) || BUG_KEY_IS_TOKEN && keyOf[r] == c.key || BUG_ID_IS_TOKEN && c.release) && (state != CANCELLED || !c.echo || CHOSEN || BUG_ECHO_FAILURE_CANCELS) ->
		if
		:: settled && !BUG_SETTLES_AGAIN -> c.shown = c.shown || state != WORKING && state != c.phase && (c.ruled || !BUG_ONLY_RULINGS_CONTRADICTED)
		:: !settled && state == WORKING -> accept
		:: (!settled || BUG_SETTLES_AGAIN) && state != WORKING ->
			assert(c.release);	/* only on a saved release */
			settle(state); c.keyFreed = state == CANCELLED && BUG_FAILURE_FREES_KEY
		:: else
		fi
	:: else -> c.shown = !BUG_STRAY_IS_DROPPED;
		if
		:: matches(r) && c.phase == ACCEPTED && !BUG_FAILED_ECHO_STAYS_OPEN -> c.phase = DOUBTED; notice = 0; late = 0
		:: else
		fi
	fi;
	assert(state == WORKING || c.phase == state || c.shown);
	assert(c.phase != ACCEPTED || state == WORKING || !matches(r))	/* work that has ended awaits no report */
}

#define CALL(r) \
	:: d_step { armed[r] && work[keyOf[r]] != CLOSED -> armed[r] = 0; reached[r] = 1; \
		assert(DEDUPLICATED || !work[keyOf[r]]); \
		work[keyOf[r]] = (work[keyOf[r]] -> work[keyOf[r]] : WORKING) } \
	:: d_step { reached[r] && c.release == r && !settled && !c.accepted -> accept }	/* the run's word */ \
	:: d_step { reached[r] -> hear(r, WORKING) } \
	:: d_step { reached[r] && work[keyOf[r]] == FULFILLED -> hear(r, FULFILLED) } \
	:: d_step { reached[r] && (work[keyOf[r]] == CANCELLED || work[keyOf[r]] == CLOSED) -> hear(r, CANCELLED) } \
	:: d_step { reached[r] && c.phase == FULFILLED -> hear(r, CANCELLED) }	/* it takes its word back */ \
	:: d_step { work[r] == WORKING && !touched[r] -> touched[r] = 1; effects++; assert(effects <= 1) } \
	:: d_step { work[r] == WORKING && touched[r] -> work[r] = FULFILLED; succeeded = 1 } \
	:: d_step { work[r] == WORKING -> work[r] = CANCELLED }

active proctype Site() {
	d_step { c.phase = WAITING; c.key = 1; copy(backup, c) }
end:	do
	:: d_step { releases < RELEASES && !c.echo && (c.phase == WAITING || DEDUPLICATED && c.phase == DOUBTED && (!c.accepted || BUG_ACCEPTED_REPEATS)) ->
		assert(!c.accepted);
		c.repeated = c.phase == DOUBTED; releases++; c.release = releases; keyOf[releases] = c.key; armed[releases] = 1; c.phase = RELEASED }
	CALL(1)
	CALL(2)
	CALL(3)

	/* Its run ends, or its time runs out. The shard's notice of that can be overtaken. */
	:: d_step { c.phase == RELEASED || c.phase == WAITING && c.echo || c.phase == ACCEPTED && (notice || BUG_CRASH_DOUBTS_ACCEPTED) ->
		assert(c.phase != ACCEPTED || late); c.phase = DOUBTED; notice = 0; late = 0 }
	:: d_step { c.phase == ACCEPTED -> late = 1; notice = 1 }

	/* A check closes only a key that had no effect. */
	:: d_step { c.phase == DOUBTED && c.release && work[c.key] == WORKING -> accept }
	:: d_step { c.phase == DOUBTED && work[c.key] == FULFILLED -> settle(FULFILLED) }
	:: d_step { c.phase == DOUBTED && (CHOSEN || !c.echo) && c.key < RELEASES && (work[c.key] != WORKING && !touched[c.key] || BUG_LATENESS_IS_PROOF && c.accepted) ->
		work[c.key] = CLOSED;
		if
		:: CHOSEN -> settle(CANCELLED)
		:: else -> c.key++; c.phase = WAITING; c.release = 0; c.repeated = 0; c.accepted = 0
		fi }
	:: d_step { c.phase == DOUBTED || c.phase == ACCEPTED -> settle(CANCELLED); c.ruled = 1 }	/* The shard may have shown a silence. */

	:: d_step { !restored -> copy(backup, c) }
	:: d_step { !restored -> restored = 1; copy(c, backup); c.echo = !settled; notice = 0 }

	:: assert(c.phase != CANCELLED || c.ruled || !succeeded)
	:: assert(c.phase != FULFILLED || succeeded)
	:: assert(!c.keyFreed || !effects)
	od
}
