/* One commitment through several releases: proof, fresh keys, repeats, rulings and a restore
 * (internal/core/commitment).
 * The other models show that one holder writes at a time, so here a step is atomic. */

#ifndef RELEASES
#define RELEASES 3
#endif
#define NEVER 0
#define DEDUPLICATED 1
#define HARMLESS 2
#ifndef REPEAT
#define REPEAT NEVER
#endif
#ifndef CHOSEN
#define CHOSEN 0	/* the application chose the key */
#endif

#include "bugs.h"

mtype = {
	WAITING, RELEASED, IN_DOUBT, FULFILLED, CANCELLED,
	READY, STARTING, SENT, DONE, FAILED, UNKNOWN, UNSTARTED
}

/* The commitment. Keys count from 0, and releases from 1. */
mtype state = WAITING;
byte key, release, releases;
bit doubted, repeated, echo, cancelRequested, ruled;
bit ruling, wish;	/* in the inbox */

/* The same, in a backup. */
mtype oldState;
byte oldKey, oldRelease;
bit oldDoubted, oldRepeated;

/* Each release's one attempt. Its run may freeze at any point, and report any number of times. */
mtype attempt[RELEASES + 1], answer[RELEASES + 1];
byte keyOf[RELEASES + 1];
bit onTheWire[RELEASES + 1], mustConfirm[RELEASES + 1];

/* A check, from the question until a step takes its answer. */
bit asking, mayHaveClosed;
byte askedKey;
mtype found;

/* The outside system. */
bit acted[RELEASES + 1], closed[RELEASES + 1];
byte effects;

/* Kept only for the properties. */
bit refusedForGood, overruled[RELEASES + 1];

#define settled (state == FULFILLED || state == CANCELLED)
#define ended(i) (attempt[i] == DONE || attempt[i] == FAILED || attempt[i] == UNKNOWN || attempt[i] == UNSTARTED)
#define mayHaveRun (repeated && !BUG_REPEAT_HANDED_BACK || echo && !BUG_ECHO_GOES_ON)
#define mayRepeat (REPEAT == HARMLESS || REPEAT == DEDUPLICATED && (!echo || BUG_REPEAT_AFTER_RESTORE))

inline handBack() { state = WAITING; release = 0 }

inline freshKey() {
	if
	:: key < RELEASES - 1 -> key++; repeated = 0; mayHaveClosed = 0; handBack()
	:: else
	fi
}

inline doubt() { state = IN_DOUBT; doubted = 1 }

/* Draft.Report */
inline takeReport(i) {
	if
	:: attempt[i] == DONE -> state = FULFILLED
	:: attempt[i] == UNKNOWN -> doubt()
	:: attempt[i] == UNSTARTED ->
		if
		:: mayHaveRun -> doubt()
		:: !mayHaveRun && state == IN_DOUBT && mayHaveClosed && !CHOSEN && !BUG_ASKED_KEY_USED_AGAIN -> freshKey()
		:: else -> handBack()
		fi
	:: attempt[i] == FAILED ->
		if
		:: REPEAT == DEDUPLICATED && (repeated || echo) && !BUG_REFUSED_REPEAT_CANCELS -> doubt()
		:: else ->
			if
			:: echo && !CHOSEN && REPEAT == NEVER && !BUG_ECHO_REFUSAL_CANCELS -> doubt()
			:: !mayHaveRun && state == IN_DOUBT && mayHaveClosed && !CHOSEN && !BUG_CLOSED_KEY_REFUSAL_CANCELS -> freshKey()
			:: else -> state = CANCELLED
			fi
		fi
	fi
}

/* Draft.Evidence, for a closed key. */
inline takeClosedKey() {
	if
	:: CHOSEN -> state = CANCELLED
	:: !CHOSEN && echo && BUG_ECHO_CLOSED_KEY_CANCELS -> state = CANCELLED
	:: !CHOSEN && (!echo || BUG_ECHO_GOES_ON) ->
		if
		:: cancelRequested -> state = CANCELLED
		:: else -> freshKey()
		fi
	:: else
	fi
}

#define ATTEMPT(i) \
	:: d_step { attempt[i] == READY && (!mustConfirm[i] || state == RELEASED && release == i && !ruling && !wish && !cancelRequested) -> \
		assert(!overruled[i]);	/* a ruling or a cancel comes before a new release */ \
		attempt[i] = STARTING } \
	:: d_step { attempt[i] == READY || attempt[i] == STARTING -> attempt[i] = UNSTARTED } \
	:: d_step { attempt[i] == STARTING -> attempt[i] = SENT; onTheWire[i] = 1 } \
	:: d_step { onTheWire[i] && closed[keyOf[i]] -> onTheWire[i] = 0; answer[i] = FAILED } \
	:: d_step { onTheWire[i] && !closed[keyOf[i]] -> onTheWire[i] = 0; answer[i] = FAILED; refusedForGood = 1 } \
	:: d_step { onTheWire[i] -> onTheWire[i] = 0; answer[i] = UNSTARTED }	/* try later */ \
	:: d_step { onTheWire[i] && !closed[keyOf[i]] -> onTheWire[i] = 0; answer[i] = DONE; \
		effects = effects + (REPEAT != DEDUPLICATED || !acted[keyOf[i]]); acted[keyOf[i]] = 1; \
		assert(effects <= 1 || REPEAT == HARMLESS) }	/* at most once */ \
	:: d_step { attempt[i] == SENT -> attempt[i] = UNKNOWN } \
	:: d_step { attempt[i] == SENT && answer[i] -> attempt[i] = answer[i] } \
	:: d_step { ended(i) && (state == RELEASED || state == IN_DOUBT) && \
		(release == i || BUG_PROOF_COUNTS_AGAIN || attempt[i] == DONE && repeated || echo && (attempt[i] == DONE || attempt[i] == FAILED)) -> takeReport(i) }

active proctype World() {
end:	do
	ATTEMPT(1)
	ATTEMPT(2)
#if RELEASES > 2
	ATTEMPT(3)
#endif
	:: d_step { releases < RELEASES && !cancelRequested && (state == WAITING && (!echo || REPEAT == HARMLESS || BUG_ECHO_GOES_ON) || state == IN_DOUBT && mayRepeat) ->
		repeated = repeated || state == IN_DOUBT || echo;
		releases++; release = releases; state = RELEASED;
		attempt[release] = READY; keyOf[release] = key;
		mustConfirm[release] = doubted && !BUG_NO_CONFIRM_AFTER_DOUBT;
		overruled[release] = doubted && (ruling || wish) }
	:: d_step { state == RELEASED || state == WAITING && echo -> doubt() }	/* its run is fenced, or it was restored */
	:: d_step { state == IN_DOUBT && BUG_SILENCE_IS_PROOF -> handBack() }

	/* Checks. The question and its answer may each take any time, and the answer may be lost. */
	:: d_step { state == IN_DOUBT && !asking && !found -> asking = 1; askedKey = key; mayHaveClosed = 1 }
	:: d_step { asking -> asking = 0; closed[askedKey] = !acted[askedKey]; found = (acted[askedKey] -> DONE : FAILED) }
	:: d_step { found -> found = 0; askedKey = 0 }
	:: d_step { found && state == IN_DOUBT && (askedKey == key || BUG_CLOSED_KEY_COUNTS_AGAIN) ->
		if
		:: found == DONE -> state = FULFILLED
		:: else -> takeClosedKey()
		fi;
		found = 0; askedKey = 0 }

	/* An operator. What is posted waits in the inbox, where the holder may not have seen it. */
	:: d_step { state == IN_DOUBT -> ruling = 1 }
	:: d_step { ruling && !settled -> ruling = 0; ruled = 1; state = FULFILLED }
	:: d_step { !settled && !cancelRequested -> wish = 1 }
	:: d_step { wish -> wish = 0; cancelRequested = 1 }
	:: d_step { state == WAITING && cancelRequested && !echo -> state = CANCELLED }

	/* The earlier site runs on after its backup, and its tractors outlive it. */
	:: d_step { !oldState && !echo && !settled -> oldState = state; oldKey = key; oldRelease = release; oldDoubted = doubted; oldRepeated = repeated }
	/* Work that was pending in the backup may open the commitment anew, under a key of its own. */
	:: d_step { oldState == WAITING && !CHOSEN && oldKey == 0 -> oldKey = RELEASES }
	:: d_step { oldState ->
		state = oldState; key = oldKey; release = oldRelease; doubted = oldDoubted; repeated = oldRepeated;
		echo = 1; ruling = 0; wish = 0; ruled = 0; cancelRequested = 0; mayHaveClosed = 1;
		overruled[1] = 0; overruled[2] = 0; overruled[RELEASES] = 0;	/* what was posted since is lost */
		oldState = 0; oldKey = 0; oldRelease = 0; oldDoubted = 0; oldRepeated = 0 }

	:: assert(state != FULFILLED || ruled || effects > 0)
	:: assert(state != CANCELLED || effects == 0 || REPEAT == HARMLESS)
	/* Nothing is given up. */
	:: assert(state != CANCELLED || cancelRequested || refusedForGood || CHOSEN && closed[0] || REPEAT == HARMLESS)
	od
}
